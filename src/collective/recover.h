// halyard_recover: reopening a broken group with its members' replacements.
#pragma once

#include "collective/groups.h"
#include "collective/heap.h"

namespace halyard {

// Whether a rank of this job that fails may be replaced.
bool replaces_ranks(Agent& agent);

void recover(Groups& groups, Group& group, Heap& heap);

// A process in halyard_finalize calls this whenever the membership view changes. If the group is broken, it broadcasts
// that this process will never recover it, so that the other members stop waiting.
void refuse_recovery(Agent& agent, const GroupState& state);

// The GroupState::finished_loop of the member that has refused, or nothing if no member has.
std::optional<uint32_t> loop_finished_by_refuser(Agent& agent, const GroupState& state);

}  // namespace halyard
