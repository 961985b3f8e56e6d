#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "halyard/wait.h"

namespace halyard {

// A counter on its way up to the value that a thread waits for. Each look at it takes its cache line away from the
// writer, who stalls for as long as several puts take. So while it is still many steps short, the waiter looks away.
class Approach {
 public:
  explicit Approach(const halyard_condition& condition)
      : goal_(condition.compare == HALYARD_GE || condition.compare == HALYARD_GT || condition.compare == HALYARD_EQ
                  ? condition.value
                  : 0) {}

  // Whether `value` is a rise that leaves the counter well short. If so, `pause` must follow.
  bool rose_to(uint64_t value) {
    rise_ = value - std::min(value, std::exchange(value_, value));
    return rise_ != 0 && value < goal_ && goal_ - value >= kNear;
  }
  // Half the time that the rest of the way would take at the latest pace. Nothing for a counter that is slow anyway.
  Duration pause(Time now) {
    const Duration took = now - std::exchange(rose_at_, now);
    if (took > 2 * kLongestPause) return {};
    const double rises_to_come = static_cast<double>(goal_ - value_) / static_cast<double>(rise_);
    return std::chrono::duration_cast<Duration>(std::min(took * rises_to_come / 2, kLongestPause * 1.0));
  }

 private:
  static constexpr uint64_t kNear = 8;
  static constexpr Duration kLongestPause = 2us;  // and so the latest that a sudden leap is noticed

  uint64_t goal_;
  uint64_t value_ = UINT64_MAX;
  uint64_t rise_ = 0;
  Time rose_at_{};
};

}  // namespace halyard
