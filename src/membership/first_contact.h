// The patience that is owed to a peer on a way that has only just been asked for. It ends at the peer's first word,
// unless that was held up: a way that a large network was slow to open may pass a few packets, and then stall again.
#pragma once

#include <algorithm>

#include "membership/thresholds.h"

namespace halyard {

class FirstContact {
 public:
  void await(Time deadline, Time now) {
    if (deadline_ < now) waiting_since_ = now;
    deadline_ = std::max(deadline_, deadline);
  }

  void hear(Time when, const Timing& timing) {
    if (timing.large_network && when - waiting_since_ > timing.slow_contact) settles_at_ = when + timing.settling;
    waiting_since_ = std::max(waiting_since_, when);
    if (when >= settles_at_) deadline_ = kLongAgo;
  }

  // kLongAgo once no more patience is owed.
  Time deadline() const { return deadline_; }

 private:
  Time waiting_since_ = kLongAgo;  // for the next word
  Time settles_at_ = kLongAgo;
  Time deadline_ = kLongAgo;
};

}  // namespace halyard
