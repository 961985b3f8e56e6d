// halyard_recover: reopening a broken group with its members' replacements.
#pragma once

#include "collective/groups.h"
#include "collective/heap.h"

namespace halyard {

// Whether a rank of this job that fails may be replaced.
bool replaces_ranks(Agent& agent);

// The checkpoint loop on whose behalf a group is recovered, if any.
struct LoopProgress {
  uint32_t identity = 0;
  bool has_body_ended = false;  // at this member, and well
  bool have_all_ended = false;  // this member has entered the loop's last barrier
};

// A failure in a loop's last barrier lets some members through, who may then change their halo objects or groups. So
// for one that it has held back this returns false, and leaves the group broken, when another is found to have gone on.
bool recover(Groups& groups, Group& group, Heap& heap, LoopProgress loop = {});

// A process in halyard_finalize calls this whenever the membership view changes. If the group is broken, it broadcasts
// that this process will never recover it, so that the other members stop waiting.
void refuse_recovery(Agent& agent, const GroupState& state);

// The GroupState::finished_loop of the member that has refused, or nothing if no member has.
std::optional<uint32_t> loop_finished_by_refuser(Agent& agent, const GroupState& state);

}  // namespace halyard
