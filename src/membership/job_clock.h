// One clock for the whole job, so that "it was alive at this time" can be passed on without growing any younger.
//
// Each process starts its own at zero and moves it up to any later stamp that it receives. Delay can only leave a clock
// behind the foremost, never push it ahead.
#pragma once

#include <optional>

#include "wire/datagram.h"

namespace halyard {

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

  // Ages are rounded on a grid that everyone shares, so that rounding does not add up along a chain of retellings.
  Age age(Duration then, Duration reference) const {
    if (then < Duration::zero()) return kUnknownAge;
    return std::clamp<int64_t>(reference / grain_ - then / grain_, 0, kUnknownAge);
  }
  Duration stamp_at(Age age, Duration reference) const {
    return age == kUnknownAge ? kUnknown : (reference / grain_ - age) * grain_;
  }

  static constexpr Duration kUnknown = Duration::min() / 4;

 private:
  Time origin_;
  Duration grain_;
};

}  // namespace halyard
