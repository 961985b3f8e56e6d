// Leaving the job.
#pragma once

#include "collective/groups.h"

namespace halyard {

// Completes this process's writes, waits until every rank has done the same, and leaves. A rank that failed counts
// through its replacement, whichever groups have recovered; if none is expected, or none comes, it throws.
void finalize_barrier(Groups& groups, bool replacements_expected);

}  // namespace halyard
