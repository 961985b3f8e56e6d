// Finds out whether the file that is the launcher's standard input was written before rank 0 began to read it. The two
// share the file's offset, which shows that the rank has read. The kernel's events show the order.
//
// A write from another machine gives no event, and a rank that maps or reopens the file leaves the offset alone.
#pragma once

#include "launcher/loop.h"

namespace halyard::launcher {

class FirstRead {
 public:
  // `on_changed_file` runs at most once: when the input has left `offset`, if it was written before that and not since.
  FirstRead(Loop& loop, off_t offset, Loop::Handler on_changed_file);

  void review();
  // So that they are not taken for the rank's. No process of rank 0 may run meanwhile.
  void review_own_reads();
  // Some other process read the file before a write. It may have been the rank, which then has seen both contents.
  bool were_old_bytes_read() const { return were_old_bytes_read_; }

 private:
  void take_events();

  const off_t offset_;
  const Loop::Handler on_changed_file_;
  const Fd events_;
  int subscription_ = -1;
  std::optional<FdWatch> watch_;
  bool was_read_ = false;  // by any process, since the offset was last seen unmoved
  bool was_ever_read_by_another_ = false;
  bool were_old_bytes_read_ = false;
  bool was_written_before_ = false;
  bool was_written_after_ = false;
};

}  // namespace halyard::launcher
