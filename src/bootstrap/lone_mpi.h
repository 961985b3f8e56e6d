// Open MPI starts each rank as a job of one if a wrapper drops the variables that lead it to our launcher.
#pragma once

#include "halyard.h"

namespace halyard {

// For halyard_init. It throws if that has happened. If it may yet, the launcher is told at the latest on exit.
void watch_for_lone_mpi(const halyard_init_options* options);
// Tells the launcher, which ends the job, and throws, if it has happened since.
void refuse_lone_mpi();

}  // namespace halyard
