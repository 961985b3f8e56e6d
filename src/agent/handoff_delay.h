#pragma once

#include <utility>

#include "agent/thresholds.h"

namespace halyard {

// How long after a program's thread has sent or waited the background thread takes over the event loop. Until then,
// what arrives stays in the kernel for that thread's next call, since waking the background thread costs about as much
// as moving a strip.
//
//   long    while peers only send data and wait for no answer; it covers a whole step
//   short   for a while after a peer, or another thread, has depended on this process reading promptly
//   zero    for a while after the program has turned out to be polling its own memory, with no call to the library
class HandoffDelay {
 public:
  Duration length(Time now) const {
    if (now < zero_until_) return {};
    return now < short_until_ ? thresholds::kShortHandoff : thresholds::kLongHandoff;
  }

  void on_needed(Time now) {
    if (now >= short_until_)
      period_ = now < short_until_ + 4 * thresholds::kLongHandoff ? std::min<Duration>(2 * period_, 2s)
                                                                  : thresholds::kHandoffMemory;
    short_until_ = std::max(short_until_, now + period_);
  }

  // The delay has run out, and the background thread has applied data that was waiting.
  void on_late_delivery(Time now) {
    on_needed(now);
    if (now - called_at_ >= thresholds::kShortHandoff / 2) delivered_at_ = now;
  }

  // A program's thread has sent, or has begun or ended a wait. If it had been away for long, and calls just after a
  // late delivery, it was waiting for that delivery.
  void on_call(Time now) {
    called_at_ = now;
    if (now - std::exchange(delivered_at_, {}) >= thresholds::kPromptReturn) return;
    zero_until_ = now + thresholds::kHandoffMemory;
    short_until_ = std::max(short_until_, zero_until_ + thresholds::kHandoffMemory);
  }

 private:
  Duration period_ = thresholds::kHandoffMemory;
  Time short_until_{};
  Time zero_until_{};
  Time called_at_{};
  Time delivered_at_{};
};

}  // namespace halyard
