// What can be known of the program's other threads, before a save flushes a buffer that they may use with no lock.
#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>

#include "base/time.h"

namespace halyard::checkpoint {

// There are none, or only the caller could wake them. So none writes until it does.
bool do_other_threads_rest();
// The same, but it gives them a moment, as OpenMP's need, unless that has lately been in vain.
bool do_other_threads_come_to_rest();

// Those that may be half-way through a write, although the buffer has stood still since this object was made.
class PossibleWriters {
 public:
  // The buffers are those of `descriptors`, or of any if none is given.
  explicit PossibleWriters(std::set<int> descriptors = {});
  bool are_ruled_out();
  // Whether any such look has found one of them blocked in a write from it.
  bool is_being_written(const void* buffer) const {
    return being_written_.contains(reinterpret_cast<uintptr_t>(buffer));
  }
  // Whether any has finished a write, to whatever file.
  bool has_any_written() const;

 private:
  bool is_ruled_out(pid_t thread, Duration ran_before);

  std::set<int> descriptors_;
  std::map<pid_t, std::string> written_at_first_;
  std::set<uintptr_t> being_written_;
  std::map<pid_t, Duration> ran_at_first_;
};

}  // namespace halyard::checkpoint
