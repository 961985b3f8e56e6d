/* The last rank aborts with status 7, if it can make the folder that is named. Alone it calls MPI_Abort, and otherwise
 * halyard_abort, in a job that is made of MPI's communicator. A second argument is MPI_Abort's status. */
#include <mpi.h>
#include <stdlib.h>
#include <sys/stat.h>

#include "halyard.h"

static int allgather(const void* mine, void* all, size_t bytes, void* communicator) {
  return MPI_Allgather(mine, (int)bytes, MPI_BYTE, all, (int)bytes, MPI_BYTE, *(MPI_Comm*)communicator);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm world = MPI_COMM_WORLD;
  halyard_init_options options = {.size = sizeof options, .allgather = allgather, .allgather_argument = &world};
  MPI_Comm_rank(world, &options.rank);
  MPI_Comm_size(world, &options.ranks);
  if (halyard_init(&options) || halyard_barrier(HALYARD_WORLD)) return 9;
  if (options.rank == options.ranks - 1 && mkdir(argv[1], 0700) == 0)
    return options.ranks == 1 ? MPI_Abort(world, argc > 2 ? atoi(argv[2]) : 7) : 7 + (int)halyard_abort(7);
  if (halyard_barrier(HALYARD_WORLD) || halyard_finalize()) return 9;
  return MPI_Finalize();
}
