// The round-trip time to one peer, estimated as in section 5 of RFC 9002.
#pragma once

#include "link/thresholds.h"

namespace halyard {

// A sample runs from sending a frame to reading its acknowledgement, less the time for which the peer held that back.
// So it includes queues, and the time that either end takes to read. Every acknowledgement gives one.
class RttEstimator {
 public:
  // The transport's own minimum, or zero if it has none. It is also the first estimate.
  void set_minimum(Duration minimum) {
    minimum_ = minimum;
    if (sampled_) return;
    smoothed_ = minimum;
    variation_ = minimum / 2;
  }

  void add(Duration sample) {
    sample = std::min(sample, ceiling());
    variation_ = (3 * variation_ + std::chrono::abs(smoothed_ - sample)) / 4;
    smoothed_ = (7 * smoothed_ + sample) / 8;
    sampled_ = true;
  }

  Duration minimum() const { return minimum_; }
  Duration smoothed() const { return smoothed_; }
  // The longest round trip that is not unusual. With kDeviations it is RFC 9002's probe timeout.
  Duration upper_bound(double deviations = kDeviations) const {
    const auto margin = std::chrono::duration_cast<Duration>(deviations * variation_);
    return std::min(smoothed_ + std::max(margin, kTimerGranularity), ceiling());
  }
  Duration ceiling() const { return 2 * minimum_ + kMaxTimeout; }

 private:
  Duration minimum_{};
  Duration smoothed_{};
  Duration variation_{};
  bool sampled_ = false;
};

}  // namespace halyard
