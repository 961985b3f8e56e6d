#pragma once

namespace halyard {

// For a job of one rank, whose abort MPICH 4 tells to no launcher: it only calls exit.
void take_exit_inside_mpi_abort_for_abort();

}  // namespace halyard
