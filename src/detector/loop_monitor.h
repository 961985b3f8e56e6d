// Finds out whether the threads that answer this process's peers have ceased to run, though the detector's has not.
// To a peer that waits for them, that is a pause like any other.
#pragma once

#include <utility>

#include "base/lock_hold.h"
#include "base/proc.h"
#include "detector/thresholds.h"

namespace halyard {

class LoopMonitor {
 public:
  // Called at each turn of the detector. A thread that holds the loop up with its lock, and runs, is only busy.
  void look(uint64_t turns, LockHold hold, Time now) {
    if (std::exchange(turns_, turns) != turns || turns == 0) moved_at_ = now;
    if (hold.thread == 0 || now < moved_at_ + thresholds::kLongestLoopSleep) return;
    const std::optional<ThreadTimes> times = times_of(hold.thread);
    if (!times || std::exchange(holder_ran_, times->ran) != times->ran) holder_ran_at_ = now;
  }

  // It is not in the past unless the loop is overdue.
  Time still_since() const { return std::max(moved_at_ + thresholds::kLongestLoopSleep, holder_ran_at_); }

 private:
  uint64_t turns_ = 0;
  Time moved_at_ = kLongAgo;
  Duration holder_ran_{};
  Time holder_ran_at_ = kLongAgo;
};

}  // namespace halyard
