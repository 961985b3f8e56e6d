// Tells dear cells from a slow machine by where the dear blocks lie. The launcher's timed calculation cannot, if the
// machine is slow through its memory, or through another program on the same physical cores.
#pragma once

#include "launcher/balance/workload.h"

namespace halyard::launcher::balance {

// By how much the cheapest cells of one slab can be dearer than those of another, as far as two hosts agree. A layer of
// dear cells runs through a whole slab, and a slow machine through its own blocks only.
double contrast_of_slabs(const Workload& workload);

// Whether the cells' costs change where the hosts do and hardly anywhere else, and not slab by slab.
bool follows_hosts(const Workload& workload);
// Each host's cells get the typical cost, and its machine the speed that explains its time.
Workload with_machines_blamed(Workload workload);

}  // namespace halyard::launcher::balance
