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
  bool program_polls(Time now) const { return now < zero_until_; }
  Duration length(Time now) const {
    if (program_polls(now)) return {};
    return now < short_until_ ? short_ : thresholds::kLongHandoff;
  }

  void on_needed(Time now) { short_until_ = std::max(short_until_, now + thresholds::kHandoffMemory); }

  // The delay has run out, and between these times the background thread has applied data that was waiting. That alone
  // does not shorten the delay: on a shared core a short one would run out at every step, and so never grow again.
  void on_late_delivery(Time began, Time ended) {
    const bool was_away = began - called_at_ >= thresholds::kShortHandoff / 2;
    if (was_away) delivered_at_ = ended;
    // A program that is still sending could not take the lock meanwhile. With many peers a poll takes long, since each
    // peer has a batch to send, so the short delay grows with the length of the poll.
    short_ = std::clamp((ended - began) * (was_away ? 0 : thresholds::kSendingPerPoll), thresholds::kShortHandoff,
                        thresholds::kLongHandoff);
  }

  // A program's thread has sent, or has begun or ended a wait. If it had been away for long, and calls just after a
  // late delivery, it was waiting for that delivery.
  void on_call(Time now) {
    called_at_ = now;
    if (now - std::exchange(delivered_at_, {}) >= thresholds::kPromptReturn) return;
    zero_until_ = now + thresholds::kHandoffMemory;
    on_needed(zero_until_);
  }
  void on_wait_ended(Time now) {
    on_call(now);
    short_ = thresholds::kShortHandoff;
  }

 private:
  Duration short_ = thresholds::kShortHandoff;
  Time short_until_{};
  Time zero_until_{};
  Time called_at_{};
  Time delivered_at_{};
};

}  // namespace halyard
