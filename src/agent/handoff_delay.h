#pragma once

#include "base/time.h"

namespace halyard {

// How long what arrives may be left in the kernel for a thread that has just sent or waited, in the hope that it comes
// back. Waking the background thread instead costs about as much as moving a strip.
//
// While peers only send strips and never wait for an answer, the lease covers a whole step. Once someone has been kept
// waiting it is short; and it stays short for twice as long each time that the hope proves false at once.
class HandoffDelay {
 public:
  static constexpr Duration kShort = 1ms;

  Duration length(Time now) const { return now < short_until_ ? kShort : kLong; }

  // Progress here mattered to someone: a peer asked for an answer, or the program did not come back.
  void on_needed(Time now) {
    if (now >= short_until_)
      short_period_ =
          now < short_until_ + 4 * kLong ? std::min(2 * short_period_, kMostShortPeriod) : kLeastShortPeriod;
    short_until_ = now + short_period_;
  }

 private:
  static constexpr Duration kLong = 8ms;
  static constexpr Duration kLeastShortPeriod = 50ms;
  static constexpr Duration kMostShortPeriod = 2s;

  Duration short_period_ = kLeastShortPeriod;
  Time short_until_{};
};

}  // namespace halyard
