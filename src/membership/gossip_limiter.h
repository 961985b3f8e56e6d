// How often a process passes on news. A little goes at once. But when hundreds of ranks join, there is news at every
// moment, and a host whose ranks all hurried it along would have no time left to read its beats.
#pragma once

#include <algorithm>

#include "membership/thresholds.h"

namespace halyard {

class GossipLimiter {
 public:
  GossipLimiter(const Timing& timing, size_t ranks_on_host)
      : timing_(timing),
        steady_(std::clamp<Duration>(timing.flush / 4 * ranks_on_host, timing.flush, timing.heartbeat)) {}

  // Returns when the next may be.
  Time after_flush(Time now) {
    paid_until_ = std::max(paid_until_, now) + steady_;
    return std::max(now + timing_.flush, paid_until_ - kBurst * steady_);
  }

  // How long to wait for an acknowledgement, at least. The neighbours have the same news, and so the same pace.
  Duration resend(Time now) const {
    const bool held_back = steady_ > timing_.flush && paid_until_ > now + (kBurst - 1) * steady_;
    return held_back ? 3 * steady_ : timing_.resend;
  }

 private:
  static constexpr int kBurst = 10;

  const Timing& timing_;
  Duration steady_;
  Time paid_until_ = kLongAgo;
};

}  // namespace halyard
