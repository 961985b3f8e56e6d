/* An MPI program. Its argument says how it also uses Halyard:
 *
 *   never      not at all
 *   callback   the even ranks and the odd ranks each form a Halyard job, from a communicator
 *   launcher   all of them form one, and Halyard asks the launcher, as MPI did
 *   crash      as launcher, but in the first incarnation the last rank is killed while the others are in MPI
 *   pause      as launcher, but the first incarnation never ends
 *   first      as launcher, but halyard_init comes before MPI_Init
 *   outside    as first, and MPI_Finalize comes before halyard_finalize
 *   before     Halyard's job has ended before MPI_Init
 *   desert     the last rank exits without MPI_Finalize
 *   abort      the last rank calls MPI_Abort
 *
 * A second argument makes the last rank call halyard_abort, while the others compute for that many seconds.
 * With a third, all have called MPI_Finalize by then.
 */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "halyard.h"

static void require(halyard_status status) {
  if (status == HALYARD_OK) return;
  fprintf(stderr, "%s\n", halyard_last_error()->message);
  MPI_Abort(MPI_COMM_WORLD, 9);
}

static int allgather(const void* mine, void* all, size_t bytes, void* communicator) {
  return MPI_Allgather(mine, (int)bytes, MPI_BYTE, all, (int)bytes, MPI_BYTE, *(MPI_Comm*)communicator);
}

static void start_from(MPI_Comm communicator) {
  halyard_init_options options = {.size = sizeof options, .allgather = allgather, .allgather_argument = &communicator};
  MPI_Comm_rank(communicator, &options.rank);
  MPI_Comm_size(communicator, &options.ranks);
  require(halyard_init(&options));
}

static int start_after_halyard(const char* use) {
  if (halyard_init(NULL) != HALYARD_OK) return 9;
  if (strcmp(use, "before") == 0 && halyard_finalize() != HALYARD_OK) return 9;
  MPI_Init(NULL, NULL);
  if (strcmp(use, "first") == 0) halyard_finalize();
  MPI_Finalize();
  if (strcmp(use, "outside") == 0) halyard_finalize();
  return 0;
}

int main(int argc, char** argv) {
  if (strcmp(argv[1], "first") == 0 || strcmp(argv[1], "outside") == 0 || strcmp(argv[1], "before") == 0)
    return start_after_halyard(argv[1]);
  MPI_Init(&argc, &argv);
  int rank = 0;
  int ranks = 0;
  int neighbours = 0;
  MPI_Comm part = MPI_COMM_NULL;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  if (strcmp(argv[1], "abort") == 0 && rank == ranks - 1) MPI_Abort(MPI_COMM_WORLD, 42);
  if (strcmp(argv[1], "desert") == 0 && rank == ranks - 1) return 0;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &part);
  MPI_Comm_size(part, &neighbours);

  const int64_t mine = rank;
  int64_t by_mpi = 0;
  int64_t by_halyard = -1;
  if (strcmp(argv[1], "callback") == 0) {
    MPI_Comm_split(MPI_COMM_WORLD, rank % 2, rank, &part);
    start_from(part);
  } else if (strcmp(argv[1], "launcher") == 0 || strcmp(argv[1], "crash") == 0 || strcmp(argv[1], "pause") == 0) {
    uint32_t incarnation = 0;
    require(halyard_init(NULL));
    require(halyard_incarnation(&incarnation));
    if (strcmp(argv[1], "crash") == 0 && rank == ranks - 1 && incarnation == 0) raise(SIGKILL);
    if (strcmp(argv[1], "pause") == 0 && incarnation == 0) {
      fputs("pausing\n", stderr);
      for (;;) pause();
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (argc > 2) {
    if (argc > 3) MPI_Finalize();
    if (rank == ranks - 1) halyard_abort(42);
    sleep((unsigned)atoi(argv[2]));
    puts("a rank has gone on");
    return 0;
  }
  if (strcmp(argv[1], "never") != 0) {
    require(halyard_allreduce(HALYARD_WORLD, &mine, &by_halyard, 1, HALYARD_INT64, HALYARD_SUM));
    require(halyard_finalize());
  }
  MPI_Allreduce(&mine, &by_mpi, 1, MPI_INT64_T, MPI_SUM, MPI_COMM_WORLD);
  printf("rank %d: %d on its host, MPI %d, Halyard %d\n", rank, neighbours, (int)by_mpi, (int)by_halyard);
  return MPI_Finalize();
}
