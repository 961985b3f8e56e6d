// Rank 0's standard input. A pipe is handed over as it is. A terminal is relayed, because a rank leads a process group
// of its own, and only the launcher's may read there. A file is read from the same place again by each replacement. So
// that this also works on another machine, every launcher gets a copy of the file, if it is small.
#pragma once

#include "launcher/launch.h"
#include "launcher/loop.h"
#include "launcher/pipes.h"

namespace halyard::launcher {

class Input {
 public:
  Input(Loop& loop, const JobOptions& options);

  // The descriptor for a process of rank 0 that is about to start. It stays the launcher's.
  int open_for_rank_0();

  // On host 0: the rest of the file, or nothing if the input is no file, is too large, or will never be needed again.
  Bytes make_copy();
  // On the other hosts, the copy then stands in for this launcher's own input.
  void keep_copy(ByteView bytes) { copy_.assign(bytes.begin(), bytes.end()); }
  const Bytes& copy() const { return copy_; }

 private:
  void relay(Fd& pipe);

  Loop& loop_;
  const JobOptions& options_;
  std::optional<off_t> file_offset_;  // where the input stood at the start, if it is a file
  bool is_original_ = false;
  Bytes copy_;
  Fd copy_file_;
  std::optional<Pipe> relay_;
  std::optional<FdWatch> watch_;
  Timer pause_;
};

}  // namespace halyard::launcher
