#pragma once

#include "base/endpoint.h"
#include "base/time.h"

namespace halyard {

// What the agent tells the failure detector about a peer that has long owed it an acknowledgement.
struct Backlog {
  Identity peer;
  Endpoint endpoint;
  Time owed_since;
  Time machine_last_heard;      // anything from the peer's machine, even a bare TCP acknowledgement
  bool timing_out = false;      // TCP is retransmitting on a timeout, on a path or on a connection attempt
  bool tcp_is_overdue = false;  // it has waited as long as a ping does for an acknowledgement, and has yet to resend
  // Until then a first contact may be waiting for a slow route, so it counts only while the route is seen to be open.
  Time slow_route_until{};
  Time damaged_since = kNever;  // the network has damaged every attempt since, which no ping would show
  Time large_packets_came{};    // TCP has delivered some to the peer's machine since, which a ping need not show again
  bool is_congested = false;    // data has lately arrived slowly, so the queue may have no room for a large ping
};

}  // namespace halyard
