// Which hosts' launchers carry the traffic of two hosts that cannot reach each other. See journal/relays.md.
#pragma once

#include <vector>

#include "membership/view.h"

namespace halyard {

// The endpoint of one rank on each such host, which names its launcher's port. Both ends get the same answer, and it
// never changes. The relays are observers of the lower host, so only the other has routes to keep warm. A job
// that is too small for those to be costly uses all the observers.
std::vector<const Endpoint*> relays_between(const View& view, HostIndex one, HostIndex other);

}  // namespace halyard
