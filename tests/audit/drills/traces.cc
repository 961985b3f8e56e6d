// Puts whose size and target follow from their address, so that a trace of them can be judged by itself.
#include <array>
#include <thread>
#include <vector>

#include "drill.h"

namespace audit {
namespace {

constexpr size_t kLane = 1 << 16, kMostBytes = 61;

// Each thread walks along a lane of its own, for so many seconds. This must be the job's first allocation.
template <size_t kThreads>
void traced_puts(Drill& drill) {
  uint8_t* const lanes = allocate<uint8_t>(kThreads * kLane + kMostBytes);
  const auto ranks = static_cast<size_t>(drill.size());
  const double end = now() + static_cast<double>(drill.number);
  std::vector<std::jthread> threads;
  for (size_t lane = 0; lane < kThreads; ++lane) {
    threads.emplace_back([=] {
      const std::array<uint8_t, kMostBytes> source{};
      for (size_t turn = 0; now() < end; ++turn) {
        const size_t place = lane * kLane + turn % kLane;
        const auto target = static_cast<int>(place % ranks);
        if (halyard_put(nullptr, lanes + place, source.data(), 1 + place % kMostBytes, target) != HALYARD_OK) return;
      }
    });
  }
}

const bool added = add_drills({{"traced_puts", traced_puts<4>}, {"lone_traced_puts", traced_puts<1>}});

}  // namespace
}  // namespace audit
