// The pace of an exchange with one peer. Each strip carries the acknowledgements of the one that it answers, TCP's and
// the link's, but only if it leaves before those have been sent alone. A packet of their own costs a small machine half
// as much as a strip, so a slow exchange must not make more of them. See journal/packets-in-a-slow-step.md.
#pragma once

#include <algorithm>
#include <utility>

#include "link/thresholds.h"

namespace halyard {

class StepPace {
 public:
  void on_strip(Time now) {
    const Duration since = now - std::exchange(last_strip_, now);
    if (since == Duration::zero()) return;
    without_stalls_ = (7 * without_stalls_ + std::min(since, kMaxAckDelay)) / 8;
    mean_ = (7 * mean_ + std::min(since, kMaxStripAckDelay)) / 8;
  }

  // The smoothed time from one step's strips to the next's.
  Duration without_stalls() const { return without_stalls_; }
  // Whether the exchange is going on, and is too slow for acknowledgements that are held as usual, but not by much.
  bool is_slow(Time now) const {
    return mean_ > kShortestSlowStep && mean_ < kLongestSlowStep && now - last_strip_ < 2 * kMaxStripAckDelay;
  }
  Duration slow_ack_delay() const { return std::min(kStepsBeforeProbe * mean_, kMaxStripAckDelay); }

 private:
  Time last_strip_{};
  Duration without_stalls_ = kMaxAckDelay;
  Duration mean_ = kMaxStripAckDelay;
};

}  // namespace halyard
