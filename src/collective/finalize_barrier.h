// The barrier in halyard_finalize.
#pragma once

#include "collective/groups.h"

namespace halyard {

// Completes this process's writes, waits until every rank has done the same, and leaves the job. For a rank that has
// failed it waits for the replacement, whether or not any group has recovered. It throws if no replacement is expected,
// or none comes.
void finalize_barrier(Groups& groups, bool replacements_expected);

}  // namespace halyard
