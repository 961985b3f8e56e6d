// Whether a process that still makes calls in a failed job is getting anywhere, or only looks for what a lost rank
// would have written. Any thread may call it.
#pragma once

#include <algorithm>
#include <mutex>
#include <optional>
#include <utility>

#include "base/time.h"

namespace halyard {

class GoingOn {
 public:
  // Digests of a poll's conditions, and of what their words held.
  struct Poll {
    uint64_t conditions;
    uint64_t values;
    bool operator==(const Poll&) const = default;
  };

  void note_work(Time now) {
    const std::lock_guard lock(mutex_);
    worked_at_ = now;
  }

  // A program that is stuck may read a word by a test that always holds. So only news is work.
  void note_satisfied(const Poll& poll, Time now) {
    const std::lock_guard lock(mutex_);
    const bool was_awaited = vain_ && vain_->poll.conditions == poll.conditions;
    if (was_awaited) vain_.reset();
    if (std::exchange(satisfied_, poll) != poll || was_awaited) worked_at_ = now;
  }

  // Returns for how long that poll has been made in vain. One is followed at a time, until it is left for `given_up`.
  Duration note_unsatisfied(const Poll& poll, Duration given_up, Time now) {
    const std::lock_guard lock(mutex_);
    const bool is_followed = vain_ && vain_->poll.conditions == poll.conditions;
    if (!vain_ || now - vain_->last > given_up || (is_followed && vain_->poll != poll)) vain_ = {poll, now, now};
    if (vain_->poll != poll) return {};
    vain_->last = now;
    return now - vain_->first;
  }

  Duration without_work(Time now) {
    const std::lock_guard lock(mutex_);
    worked_at_ = std::min(worked_at_, now);
    return now - worked_at_;
  }

 private:
  struct Vain {
    Poll poll;
    Time first;
    Time last;
  };

  std::mutex mutex_;
  Time worked_at_ = kNever;
  Poll satisfied_{};
  std::optional<Vain> vain_;
};

}  // namespace halyard
