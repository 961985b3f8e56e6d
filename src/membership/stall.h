// What the stall detector has found about a peer that owes an acknowledgement and that no data seems to reach.
#pragma once

#include "base/time.h"

namespace halyard {

struct Stall {
  Time since = kNever;  // there has been no evidence of a working route since this time
  // The pings lost since then are enough to show a cut, unless the peer's machine was paused.
  Time proven_from = kNever;
};

}  // namespace halyard
