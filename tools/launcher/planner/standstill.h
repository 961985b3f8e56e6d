// Finds that a world, or one of its groups, has stopped stepping. journal/step-deadlines.md has the reasons.
#pragma once

#include "launcher/planner/situation.h"

namespace halyard::launcher::record {

// A rank may be waiting for any other, so for a world every host must be past the deadline. That goes for one whose
// ranks have finished too, since the others may have waited for just that.
std::optional<Cause> find_standstill(const Situation& situation, WorldId id);

}  // namespace halyard::launcher::record
