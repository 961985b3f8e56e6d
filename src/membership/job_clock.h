// One clock for the whole job, so that "it was alive at this time" can be passed on without growing any younger.
//
// Each process starts its own at zero and moves it up to any later stamp that it receives. Delay can only leave a clock
// behind the foremost, never push it ahead.
#pragma once

#include "wire/datagram.h"

namespace halyard {

using Tick = int64_t;

constexpr Tick kNoWord = -kOldest;  // as old as can be said, even when the job has only just begun

inline Age age_at(Tick reference, Tick then) { return std::clamp<Tick>(reference - then, 0, kOldest); }

class JobClock {
 public:
  JobClock(Time now, Duration grain) : origin_(now), grain_(grain) {}

  Duration stamp(Time local) const { return local - origin_; }
  Time local(Duration stamp) const { return origin_ + stamp; }

  // Returns how far the clock jumped.
  Duration catch_up(Duration received, Time now) {
    const Duration jump = std::max(received - stamp(now), Duration::zero());
    origin_ -= jump;
    return jump;
  }

  // Hearsay is rounded down on a grid that everyone shares, so that rounding does not add up as it is retold.
  Tick grain_of(Duration stamp) const { return stamp / grain_; }
  Tick grain_of(Time local) const { return grain_of(stamp(local)); }
  Time start_of(Tick grain) const { return local(grain * grain_); }

 private:
  Time origin_;
  Duration grain_;
};

}  // namespace halyard
