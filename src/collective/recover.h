// Bringing a group back after a failure.
#pragma once

#include "collective/groups.h"

namespace halyard {

// Whether a rank of this job that fails may be replaced.
bool replaces_ranks(Agent& agent);

// `layout` is Heap::layout.
void recover(Groups& groups, Group& group, uint64_t layout);

// For a process that is finalizing, to call whenever there is news. If the group is broken, it tells the members that
// this one will never join them in recovering it.
void refuse_recovery(Agent& agent, const GroupState& state);

}  // namespace halyard
