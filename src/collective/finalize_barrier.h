// The barrier in halyard_finalize.
#pragma once

#include "collective/groups.h"

namespace halyard {

// Completes this process's writes, waits until every rank has done the same, and leaves the job. If a rank has failed
// it throws, once the members of the groups that have lost nobody have finished too.
// `once_all_are_in` comes before any rank can leave. It gets the world for collective calls, or null if that is broken.
void finalize_barrier(
    Groups& groups, FunctionRef<void(Group*)> once_all_are_in = [](Group*) {});

// This process is exiting with an error. If the others then turn out to be in another call, its barrier throws at once,
// so that its own status is the job's first failure, and not theirs.
void finalize_only_with_the_others();

}  // namespace halyard
