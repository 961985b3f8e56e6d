// One clock for the whole job, so that "it was alive at this time" can be passed on without growing any younger.
//
// Each process starts its own at zero and moves it up to any later stamp that it receives. Delay can only leave a clock
// behind the foremost, never push it ahead.
#pragma once

#include "wire/datagram.h"

namespace halyard {

using Tick = int64_t;

constexpr Tick kNeverHeard = -kOldest;  // as old as can be said, even when the job has only just begun

inline Age age_at(Tick reference, Tick then) { return std::clamp<Tick>(reference - then, 0, kOldest); }

class JobClock {
 public:
  JobClock(Time now, Duration tick) : origin_(now), tick_(tick) {}

  Duration stamp(Time local) const { return local - origin_; }
  Time local(Duration stamp) const { return origin_ + stamp; }

  // Returns how far the clock jumped.
  Duration catch_up(Duration received, Time now) {
    const Duration jump = std::max(received - stamp(now), Duration::zero());
    origin_ -= jump;
    return jump;
  }

  // Hearsay is rounded down on a grid that everyone shares, so that rounding does not add up as it is retold.
  Tick tick_of(Duration stamp) const { return stamp / tick_; }
  Tick tick_of(Time local) const { return tick_of(stamp(local)); }
  Time start_of(Tick tick) const { return local(tick * tick_); }

 private:
  Time origin_;
  Duration tick_;
};

}  // namespace halyard
