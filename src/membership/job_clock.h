// A logical clock shared by the whole job, so that "alive at this time" can be gossiped without appearing more recent.
//
// Each process starts its own at zero and advances it to any later stamp that it receives. Network delay can only leave
// a clock behind the most advanced one, never push it ahead.
#pragma once

#include "wire/datagram.h"

namespace halyard {

using Tick = int64_t;

constexpr Tick kNeverHeard = -kOldest;  // the greatest age, even when the job has just begun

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

  // Gossiped times are rounded down to ticks that all processes share, so that rounding does not add up from hop to
  // hop.
  Tick tick_of(Duration stamp) const { return stamp / tick_; }
  Tick tick_of(Time local) const { return tick_of(stamp(local)); }
  Time start_of(Tick tick) const { return local(tick * tick_); }

 private:
  Time origin_;
  Duration tick_;
};

}  // namespace halyard
