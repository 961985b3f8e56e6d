// A token bucket that limits how often a process gossips updates. A short burst is sent at once. When hundreds of ranks
// fail, updates arrive all the time, and a host whose ranks forwarded each at once would be too busy to read
// heartbeats.
#pragma once

#include <algorithm>

#include "membership/thresholds.h"

namespace halyard {

class GossipLimiter {
 public:
  GossipLimiter(const Timing& timing, size_t ranks_on_host)
      : timing_(timing),
        steady_(std::clamp<Duration>(timing.flush / 4 * ranks_on_host, timing.flush, timing.heartbeat)) {}

  // Records that updates were sent at `now`, and returns the earliest time for the next send.
  Time after_flush(Time now) {
    paid_until_ = std::max(paid_until_, now) + steady_;
    return std::max(now + timing_.flush, paid_until_ - thresholds::kGossipBurst * steady_);
  }

  // The least time to wait for an acknowledgement. Peers have the same updates to send, so their limiters delay them
  // too.
  Duration resend(Time now) const {
    const bool held_back = steady_ > timing_.flush && paid_until_ > now + (thresholds::kGossipBurst - 1) * steady_;
    return held_back ? 3 * steady_ : timing_.resend;
  }

 private:
  const Timing& timing_;
  Duration steady_;
  Time paid_until_ = kLongAgo;
};

}  // namespace halyard
