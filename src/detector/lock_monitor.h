// Finds out whether the thread that holds the agent's lock is blocked, as in a page fault on a file whose server has
// gone, or spins, as in a signal handler. A holder that only lacks processor time is not: it is runnable, and will go
// on.
#pragma once

#include <utility>

#include "base/lock_hold.h"
#include "base/proc.h"
#include "detector/thresholds.h"

namespace halyard {

class LockMonitor {
 public:
  // Called at each turn of the detector. A hold that is new is examined only if `lock_is_needed`, to spare the reading.
  void look(LockHold hold, bool lock_is_needed, Time now) {
    const bool is_same = std::exchange(hold_, hold) == hold;
    const bool blocked = hold.thread != 0 && (is_same || lock_is_needed) && is_asleep(hold.thread);
    blocked_since_ = !blocked ? kNever : is_same ? std::min(blocked_since_, now) : now;
    if (!is_same) ran_before_.reset();
    if (is_same && hold.thread != 0 && !blocked) blocked_since_ = spinning_since(now);
  }

  // kNever if it was not blocked at the latest look.
  Time blocked_since() const { return blocked_since_; }

 private:
  static bool is_asleep(pid_t thread) {
    const std::optional<KernelStatus> status = kernel_status_of(thread);
    return status && (status->state == 'S' || status->state == 'D');
  }

  // Only the time for which the holder has had a processor counts.
  Time spinning_since(Time now) {
    const std::optional<ThreadTimes> times = times_of(hold_.thread);
    if (!times) return kNever;
    if (!ran_before_) ran_before_ = times->ran;
    const Duration spun = times->ran - *ran_before_;
    return spun < thresholds::kLongestWorkUnderLock ? kNever : now - spun;
  }

  LockHold hold_;
  std::optional<Duration> ran_before_;  // the holder's processor time, at the second look at this hold
  Time blocked_since_ = kNever;
};

}  // namespace halyard
