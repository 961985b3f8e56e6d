// The planner's rules for who belongs to the job, and who keeps its record.
#pragma once

#include "launcher/planner/situation.h"
#include "launcher/record/change.h"

namespace halyard::launcher::record {

// Admits launchers, and notes what members say of themselves.
Entry plan_members(const Situation& situation);
// Grants and refuses drains, and calls off one for which there is no longer room.
Entry plan_drains(const Situation& situation);
// Calls drains off once the disks have long refused what they hand over.
Entry plan_blocked_drains(const Situation& situation, Time& blocked_since);
// The keepers that the leader would like, and since when.
struct WantedKeepers {
  std::vector<Token> keepers;
  Time since{};
  Version in_version = 0;
};
// The keepers are the hosts that have an index and stay. Spares make up for any others, and for an even number. With no
// spare to take it, a leaver keeps its vote while the job needs it anyway.
Entry plan_keepers(const Situation& situation, WantedKeepers& wanted);
// Lets go of the leavers that nothing needs any more, and of silent spares.
Entry plan_departures(const Situation& situation);

// Whether a host has said that it has no process of the world's closed incarnations.
bool has_cleared(const Situation& situation, Token host, WorldId world);

}  // namespace halyard::launcher::record
