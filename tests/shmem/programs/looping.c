/* The program recovers by Halyard's checkpoint loop, and then uses a barrier. PE 0 crashes once. With an
 * argument, it first makes a team and sums over it. With "again", the loop's work has made one too. With "once",
 * each process makes only one, in the work, and has no collective on it. */
#include <halyard.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>

#include "shmem/check.h"

static long part;

int main(int argc, char** argv) {
  const char* const mode = argc > 1 ? argv[1] : "";
  const int is_once = strcmp(mode, "once") == 0;
  shmem_team_t early = SHMEM_TEAM_INVALID;
  uint32_t incarnation = 0;
  halyard_checkpoint checkpoint;
  CHECK(!halyard_init_resilient(NULL) && !halyard_incarnation(&incarnation));
  shmem_init();
  CHECK(!halyard_checkpoint_create(HALYARD_WORLD, NULL, &checkpoint));
  if (strcmp(mode, "again") == 0) alarm(10);
  halyard_status status;
  for (uint64_t step; halyard_checkpoint_loop(checkpoint, &status, &step);) {
    if (is_once ? early == SHMEM_TEAM_INVALID : strcmp(mode, "again") == 0)
      CHECK(!shmem_team_split_strided(SHMEM_TEAM_WORLD, 0, 1, 2, NULL, 0, &early));
    status = halyard_barrier(HALYARD_WORLD);
    if (shmem_my_pe() == 0 && incarnation == 0) raise(SIGKILL);
  }
  CHECK(!status);
  if (*mode && !is_once) {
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
