// The records between this launcher and one peer that have come damaged, in either direction. One costs a connection
// and what was on it, which the senders repeat. A link that keeps damaging them is gone round, as a cut one is.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace halyard::launcher::mesh {

class Damage {
 public:
  // A sound link damages none in days. So many, each this soon after the last, are no accident.
  static constexpr uint32_t kInARowOfBadLink = 8;
  static constexpr Duration kForgottenAfter = 10s;

  // Returns whether that has just made the link a bad one.
  bool note(Time now) {
    in_a_row_ = now < latest_ + kForgottenAfter ? in_a_row_ + 1 : 1;
    latest_ = now;
    return in_a_row_ == kInARowOfBadLink;
  }
  bool is_bad_link(Time now) const { return in_a_row_ >= kInARowOfBadLink && now < latest_ + kForgottenAfter; }

 private:
  uint64_t in_a_row_ = 0;
  Time latest_ = kLongAgo;
};

}  // namespace halyard::launcher::mesh
