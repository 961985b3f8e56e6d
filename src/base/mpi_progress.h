// An MPI call may return while its message still needs the sender's later calls to MPI. A rank that then waited here
// for the receiver would wait for ever. So a long wait makes such a call, which receives nothing.
#pragma once

#include "base/time.h"

namespace halyard {

constexpr Duration kMpiProgressPeriod = 10ms;

// Until this has found Open MPI or MPICH in the process, the others do nothing.
void look_for_mpi();
// For one that is about to be loaded. The next few waits look for it.
void expect_mpi();
// MPI runs, and no other thread's use of it can forbid a call on this one.
bool may_call_mpi();
void give_mpi_a_turn();

}  // namespace halyard
