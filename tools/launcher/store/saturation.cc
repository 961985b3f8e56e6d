#include "launcher/store/saturation.h"

#include <array>
#include <fstream>
#include <numeric>
#include <utility>

namespace halyard::launcher::store {

bool Saturation::measure(Time now) {
  constexpr Duration kShortestWindow = 2s;
  // In percent. The hosts that set a large job's pace have about 10, and a typical one has 70.
  constexpr uint64_t kIdleOfSaturated = 30, kIdleOfRecovered = 50;
  if (measured_at_ > now - kShortestWindow) return false;
  measured_at_ = now;
  enum Column { kUser, kNice, kSystem, kIdle, kIoWait, kIrq, kSoftIrq, kSteal, kColumns };
  std::array<uint64_t, kColumns> columns{};
  std::ifstream file("/proc/stat");
  file.ignore(3);  // "cpu"
  for (uint64_t& column : columns) file >> column;
  const uint64_t idle = columns[kIdle] + columns[kIoWait], ticks = std::reduce(columns.begin(), columns.end());
  const uint64_t idle_before = std::exchange(idle_ticks_, idle), before = std::exchange(ticks_, ticks);
  if (before != 0 && ticks > before && idle >= idle_before)
    is_saturated_ =
        100 * (idle - idle_before) / (ticks - before) < (is_saturated_ ? kIdleOfRecovered : kIdleOfSaturated);
  return true;
}

}  // namespace halyard::launcher::store
