// With a rank for every core, the kernel often leaves two on one core while another is idle, and a job in lock-step
// goes at their pace. So each rank has a core of its own, and returns there when it has time to spare. It is not
// pinned. A job that has cores left over stays where the kernel puts it, since other jobs may be using the rest.
#pragma once

#include <cstddef>
#include <optional>
#include <thread>

#include "base/time.h"

namespace halyard {

// Only the thread that made it ever moves.
class PreferredCore {
 public:
  // This rank is number `index` of `ranks` on its host.
  PreferredCore(size_t index, size_t ranks) : index_(index), ranks_(ranks) {}

  // Returns the core that this thread has moved to, if it has.
  std::optional<int> seek(Time now);
  // A stranger that keeps the core for a whole time slice at each yield is far worse company than another rank. The
  // more often that happens at home, the longer this rank stays away.
  void after_yield(Time began, Time ended);

 private:
  std::optional<int> go() const;

  size_t index_;
  size_t ranks_;
  std::thread::id resident_ = std::this_thread::get_id();
  std::optional<int> core_;
  Time next_try_{};
  Time stalled_at_{};
  Duration exile_{};
};

}  // namespace halyard
