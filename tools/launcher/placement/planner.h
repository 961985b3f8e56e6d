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

// Whether the holder of `host` has somewhere to go, in the sense that `kind` asks.
bool answer(const Placement& placement, Survey survey, HostIndex host, Question::Kind kind);

}  // namespace halyard::launcher::placement
