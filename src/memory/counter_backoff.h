#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "halyard/wait.h"
#include "memory/thresholds.h"

namespace halyard {

// Backs off from a counter that is rising towards the value that a thread waits for. Each load of the counter takes its
// cache line from the writer, which then stalls for as long as several puts take. So while the counter is still far
// short, the waiter pauses between loads.
class CounterBackoff {
 public:
  explicit CounterBackoff(const halyard_condition& condition)
      : goal_(condition.compare == HALYARD_GE || condition.compare == HALYARD_GT || condition.compare == HALYARD_EQ
                  ? condition.value
                  : 0) {}

  // Whether `value` is a rise that leaves the counter well short. If so, `pause` must follow.
  bool rose_to(uint64_t value) {
    rise_ = value - std::min(value, std::exchange(value_, value));
    return rise_ != 0 && value < goal_ && goal_ - value >= thresholds::kLeastBackoffDistance;
  }
  // Half the time that the counter would need to reach its goal at its latest rate. Zero if it rises slowly anyway.
  Duration pause(Time now) {
    const Duration took = now - std::exchange(rose_at_, now);
    if (took > 2 * thresholds::kLongestBackoff) return {};
    const double rises_to_come = static_cast<double>(goal_ - value_) / static_cast<double>(rise_);
    return std::chrono::duration_cast<Duration>(std::min(took * rises_to_come / 2, thresholds::kLongestBackoff * 1.0));
  }

 private:
  uint64_t goal_;
  uint64_t value_ = UINT64_MAX;
  uint64_t rise_ = 0;
  Time rose_at_{};
};

}  // namespace halyard
