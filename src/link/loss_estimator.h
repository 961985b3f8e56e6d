// The share of packets that the network has lost lately. A process has one estimate, which all its links share.
#pragma once

#include <cstdint>

#include "link/loss_sampler.h"
#include "link/thresholds.h"

namespace halyard {

// The estimate is the greater of what this process has measured and half of what its peers report. Every frame carries
// such a report, so one process's first loss warns its peers, and the warning fades with each hop. Both parts
// decay exponentially.
class LossEstimator {
 public:
  // A rate as it travels in a frame: 0 for none, and one more for each doubling from kNegligibleLossRate on.
  using Level = uint8_t;

  void add(uint64_t packets, uint64_t lost, Time now);
  // A TCP path's losses are only inferred: a needless retransmission looks the same if its report goes missing, as one
  // does when data overtakes it. So while the estimate is of no loss, they are held back until there are enough.
  void add_sample(const LossSampler::Counts& counts, Duration min_round_trip, Time now);
  void on_report(Level level, Time now) {
    if (level > level_ + 1) raise_to_report(level, now);
  }
  // Lets the estimate decay. The accessors below are as of the latest call that gave the time.
  void advance(Time now) {
    if (now - decayed_at_ >= kLossDecayPeriod) decay(now);
  }

  double rate() const { return rate_; }
  bool any() const { return level_ != 0; }
  // True from when the rate has surely reached kHeavyLossRate until it is negligible.
  bool heavy() const { return heavy_; }
  Level level() const { return level_; }

 private:
  void raise_to_report(Level level, Time now);
  void decay(Time now);
  void update();

  double packets_ = 0;
  double lost_ = 0;
  double held_back_ = 0;
  double disorder_ = 0;
  double reported_rate_ = 0;
  Time decayed_at_{};

  double rate_ = 0;
  Level level_ = 0;
  bool heavy_ = false;
};

}  // namespace halyard
