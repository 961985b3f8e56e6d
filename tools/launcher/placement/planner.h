// Chooses the next change to the placement: which spare takes which index, and where ranks go when there is none.
#pragma once

#include <map>
#include <set>

#include "launcher/placement/messages.h"

namespace halyard::launcher::placement {

// What a coordinator has learnt in one round.
struct Survey {
  std::map<HostIndex, HostReport> reports;  // from the holders that answered
  std::vector<Standby> spares;              // that answered
  std::set<HostIndex> lost;                 // held, but the holder is gone and so are all its ranks
  std::set<HostIndex> overdue;   // without a holder for so long that its ranks should wait no more for a spare
  std::set<HostIndex> given_up;  // the job has stopped waiting for its ranks
};

// Empty if there is nothing to do.
Change plan(const Placement& placement, const Survey& survey);

// Whether that host's ranks have somewhere to go, beside those of every other host that the placement has as leaving.
bool has_room_for(const Placement& placement, const Survey& survey, const Departure& departure);
// Adds to `change` the departures that the reports ask for or give up. Returns those that are refused for lack of room.
std::vector<Departure> plan_departures(const Placement& placement, const Survey& survey, Change& change);

}  // namespace halyard::launcher::placement
