#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace halyard {

// What a path can say, by itself, about the bytes that it was given.
struct PathStats {
  bool delivered = false;        // all have reached the far machine, and will be read unless the path breaks
  bool in_flight = false;        // some have left and are not known to have arrived
  bool retransmitting = false;   // some are known to be lost, and have yet to be made good
  uint64_t progress = 0;         // grows as bytes arrive
  uint64_t retransmissions = 0;  // grows when the path has had to resend something that was really lost
  Duration silence{};            // since the far machine last acknowledged anything; it may be a few milliseconds out
  Duration round_trip{};         // zero if unknown
  Duration least_round_trip{};
  size_t packet_bytes = 0;  // the most that one holds; zero if unknown

  // The far machine is so near that a long round trip means a busy peer, and not a queue.
  bool near() const { return least_round_trip <= 100us; }
};

}  // namespace halyard
