// What a path's transport knows about the bytes that it was given. For TCP it comes from the kernel's TCP_INFO.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace halyard {

struct PathStats {
  bool delivered = false;       // all have reached the peer's kernel, and will be read unless the path breaks
  bool in_flight = false;       // some have left and have not been acknowledged
  bool retransmitting = false;  // some are known to be lost, and their retransmission has not been acknowledged
  bool stranded = false;        // some cannot leave, and not just because the peer is slow to read
  bool unsent = false;          // some have yet to leave
  uint64_t bytes_acked = 0;

  // Running totals, which may wrap.
  uint32_t packets = 0;          // sent with data
  uint32_t retransmissions = 0;  // of packets
  uint32_t duplicates = 0;       // packets that the peer's kernel reported having received twice
  uint32_t reorderings = 0;      // times that a packet was seen to have been overtaken

  Duration min_round_trip{};  // zero if unknown
  size_t packet_bytes = 0;    // the payload of a full packet; zero if unknown
};

}  // namespace halyard
