/* Makes the usual teams of a node and of its leaders, and uses them after a restart. With an argument, only the first
 * incarnation makes another team, and its last PE crashes. */
#include <shmemx.h>
#include <signal.h>

#include "shmem/check.h"

static long sum;

int main(int argc, char** argv) {
  (void)argv;
  shmem_init();
  shmem_team_t node, leaders, later;
  const int width = shmem_team_n_pes(SHMEM_TEAM_SHARED);
  CHECK(shmem_team_split_2d(SHMEM_TEAM_WORLD, width, NULL, 0, &node, NULL, 0, &leaders) == 0);
  if (shmemx_incarnation() == 0) {
    if (argc > 1) CHECK(shmem_team_split_strided(SHMEM_TEAM_WORLD, 1, 1, shmem_n_pes() - 1, NULL, 0, &later) == 0);
    shmem_barrier_all();
    puts("set up");
    if (argc > 1 && shmem_my_pe() == shmem_n_pes() - 1) raise(SIGKILL);
    for (;; sleep_ms(10)) shmem_barrier_all();
  }
  sum = 1;
  if (shmem_sum_reduce(node, &sum, &sum, 1) == 0) shmem_sum_reduce(leaders, &sum, &sum, 1);
  shmem_barrier_all();
  CHECK(sum == shmem_n_pes());
  shmem_finalize();
  return 0;
}
