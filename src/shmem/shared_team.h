// Works out who is in SHMEM_TEAM_SHARED.
#pragma once

#include "shmem/pe.h"

namespace halyard::shmem {

// Sets `pe.shared_ranks` to the ranks that run on this host if they can all map each other's heaps, and otherwise
// to this one alone. It is collective on the world, since one PE may be able to map another that cannot map it. If it
// fails, the ranks are this PE's own guess.
halyard_status agree_on_shared_team(Pe& pe);

}  // namespace halyard::shmem
