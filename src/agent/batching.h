#pragma once

#include "base/time.h"

namespace halyard {

// Decides which small operations wait for company. A lone one never does, nor do the first few of a burst. The rest go
// when the batch is full, when the program next waits or tests, or at the latest after kLongestHold.
class Batching {
 public:
  static constexpr Duration kLongestHold = 1ms;

  bool should_hold(Time now) {
    burst_ = now - last_ < kBurstGap ? burst_ + 1 : 0;
    last_ = now;
    if (burst_ > kLongBurst) prompt_ = 1;
    return burst_ >= prompt_;
  }

  // The time spent in the kernel is not part of the gap between operations.
  void on_sent(Time now) { last_ = now; }
  void on_program_waits() { last_ = {}; }
  // The program went off to compute, and left a batch behind. Next time a burst like that one goes at once.
  void on_left_behind() { prompt_ = std::min(burst_ + 1, kLongBurst); }

 private:
  static constexpr Duration kBurstGap = 3us;
  static constexpr size_t kLongBurst = 16;

  Time last_{};
  size_t burst_ = 0;
  size_t prompt_ = 1;
};

}  // namespace halyard
