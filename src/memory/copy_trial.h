// Finds out whether strips for one neighbour are better streamed, although they fit in the cache. They are if it reads
// them all, from a far cache: taking each line back from there costs more than writing it to memory. Nothing says
// whether that is so, and so now and then both ways are timed.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/bytes.h"
#include "base/time.h"

namespace halyard {

// Threads that race can spoil a trial, which costs only speed.
class CopyTrial {
 public:
  // Calls `copy(stream)` once. `clock()` gives the time.
  template <typename Copy, typename Clock>
  void run(size_t bytes, const Copy& copy, const Clock& clock) {
    if (bytes < kWorthTiming) return copy(false);
    const unsigned turn = turn_.load(kRelaxed);
    turn_.store((turn + 1) % kPeriod, kRelaxed);
    const bool second = turn >= kTurnsEach;
    if (turn >= 2 * kTurnsEach || (second && cost(false) < kQuickEnough)) return copy(streaming_wins());

    // A way's first turns pay for what the other left in the caches, and any turn may be interrupted.
    const Time began = clock();
    copy(second);
    const Duration each = (clock() - began) * kKiB / bytes;
    costs_[second].store(turn % kTurnsEach <= kTurnsEach / 2 ? each : std::min(each, cost(second)), kRelaxed);
  }

 private:
  static constexpr size_t kWorthTiming = 2 * kKiB;
  static constexpr unsigned kPeriod = 512;
  static constexpr unsigned kTurnsEach = 8;
  static constexpr Duration kQuickEnough = 100ns;  // no memory takes a KiB from one core much faster
  static constexpr auto kRelaxed = std::memory_order_relaxed;

  Duration cost(bool streamed) const { return costs_[streamed].load(kRelaxed); }
  // It must win clearly, since the reader then has to go to memory.
  bool streaming_wins() const { return cost(false) >= kQuickEnough && cost(true) * 3 < cost(false) * 2; }

  std::atomic<unsigned> turn_{0};
  std::array<std::atomic<Duration>, 2> costs_{};  // of a KiB, in the latest trial
};

}  // namespace halyard
