#pragma once

#include "base/endpoint.h"
#include "base/time.h"

namespace halyard {

// What the agent tells the failure detector about a peer that has long owed it an acknowledgement.
struct Backlog {
  Identity peer;
  Endpoint endpoint;
  Time owed_since;
  Time machine_last_heard;  // anything from the peer's machine, even a bare TCP acknowledgement
  bool timing_out = false;  // TCP is retransmitting on a timeout, on a path or on a connection attempt
};

}  // namespace halyard
