#pragma once

#include <cstdint>

#include "base/time.h"

namespace halyard {

// What a path can say, by itself, about the bytes that it was given.
struct Receipt {
  bool delivered = false;  // all have reached the far machine, and will be read unless the path breaks
  bool in_flight = false;  // some have left and are not known to have arrived
  uint64_t progress = 0;   // grows as bytes arrive
  uint64_t repairs = 0;    // grows when the path has had to resend something that was really lost
  Duration round_trip{};   // zero if unknown
  Duration least_round_trip{};
};

}  // namespace halyard
