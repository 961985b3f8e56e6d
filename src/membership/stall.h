// What the agent knows of a peer to which no path carries anything, though one is needed.
#pragma once

#include "base/time.h"

namespace halyard {

struct Stall {
  Time since = kNever;        // nothing has excused it since then
  Time proven_from = kNever;  // the pings lost from then on are enough to show a cut, if the peer's machine was awake
};

}  // namespace halyard
