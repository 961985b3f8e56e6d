/* The program recovers by Halyard's checkpoint loop, and then uses a barrier. PE 0 crashes once. With an
 * argument, it first makes a team and sums over it. */
#include <halyard.h>
#include <signal.h>
#include <unistd.h>

#include "shmem/check.h"

static long part;

int main(int argc, char** argv) {
  uint32_t incarnation = 0;
  halyard_checkpoint checkpoint;
  CHECK(!halyard_init_resilient(NULL) && !halyard_incarnation(&incarnation));
  shmem_init();
  CHECK(!halyard_checkpoint_create(HALYARD_WORLD, NULL, &checkpoint));
  halyard_status status;
  for (uint64_t step; halyard_checkpoint_loop(checkpoint, &status, &step);) {
    status = halyard_barrier(HALYARD_WORLD);
    if (shmem_my_pe() == 0 && incarnation == 0) raise(SIGKILL);
  }
  CHECK(!status);
  if (argc > 1 && argv[1]) {
    static long sum;
    shmem_team_t team;
    alarm(10);
    CHECK(!shmem_team_split_strided(SHMEM_TEAM_WORLD, 0, 1, 2, NULL, 0, &team));
    CHECK(!shmem_long_sum_reduce(team, &sum, &part, 1));
    alarm(0);
  }
  if (shmem_my_pe() == 1) sleep(1);
  part = 100;
  shmem_barrier_all();
  CHECK(shmem_long_g(&part, 1) == 100);
  shmem_finalize();
  return halyard_finalize() != HALYARD_OK;
}
