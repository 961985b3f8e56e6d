// Decides which small operations are held back, so that several share a system call.
//
// The first operation that a burst sends to each peer goes at once, so neither a lone put nor a halo's strips wait.
// Later ones are held until the batch is full, the program waits or tests, or kLongestBatchHold has passed.
#pragma once

#include <atomic>
#include <utility>

#include "agent/thresholds.h"

namespace halyard {

// Tells whether the program is issuing operations in quick succession, to whichever peers. A burst lasts while the
// average gap between them is under kBurstGap, so a long one survives an interruption or a wait for the lock.
class Burst {
 public:
  // Returns a number that is the same for all the operations of one burst, and is never zero.
  uint64_t on_operation(Time now) {
    credit_ -= now - std::exchange(latest_, now);
    if (credit_ < Duration::zero() || waited_.load(std::memory_order_relaxed)) {
      waited_.store(false, std::memory_order_relaxed);
      credit_ = {};
      ++number_;
    }
    credit_ = std::min(credit_ + thresholds::kBurstGap, thresholds::kLongestBatchHold / 2);
    return number_;
  }
  // The time spent in sending is not part of a gap.
  void on_sent(Time now) { latest_ = now; }
  // Nor is a poll of the network, during which the program cannot send.
  void on_poll(Time began, Time ended) { credit_ -= began - std::exchange(latest_, ended); }
  // Ends the burst. It alone needs no lock; a race can cost only a system call.
  void on_wait() { waited_.store(true, std::memory_order_relaxed); }

  bool is_going_on(uint64_t number, Time now) const { return number == number_ && now - latest_ <= credit_; }

 private:
  Time latest_{};
  Duration credit_{};  // the longest next gap that keeps the burst going
  uint64_t number_ = 0;
  std::atomic<bool> waited_{false};
};

// One for each connection.
class Batching {
 public:
  bool should_hold(uint64_t burst) {
    earlier_ = std::exchange(burst_, burst) == burst ? earlier_ + 1 : 0;
    if (earlier_ > thresholds::kMostUnbatched) unbatched_ = 1;
    return earlier_ >= unbatched_;
  }

  // If a batch has waited for long after its burst ended, the program went on to compute. From now on a burst of that
  // length is not held, unless it is so long that holding it saves more than the delay costs.
  void on_batch_sent(const Burst& burst, Time held_since, Time now) {
    if (now - held_since < thresholds::kLongestBatchHold / 2 || burst.is_going_on(burst_, now)) return;
    unbatched_ = earlier_ < thresholds::kMostUnbatched ? earlier_ + 1 : 1;
  }

 private:
  uint64_t burst_ = 0;
  size_t earlier_ = 0;    // operations on this connection in that burst, before the latest
  size_t unbatched_ = 1;  // how many of a burst go at once
};

}  // namespace halyard
