/* usage: early_crash CALL      PE 1 crashes just before that call of its set-up, and the job outlives it. */
#include <shmemx.h>
#include <signal.h>

#include "shmem/check.h"

static int calls_left;

static void reach_call(void) {
  if (calls_left-- == 0 && shmem_my_pe() == 1 && shmemx_incarnation() == 0) raise(SIGKILL);
}

int main(int argc, char** argv) {
  calls_left = argc > 1 ? atoi(argv[1]) : 0;
  shmem_init();
  reach_call();
  long* spare = shmem_malloc(sizeof *spare);
  reach_call();
  long* sum = shmem_malloc(sizeof *sum);
  reach_call();
  shmem_free(spare);
  reach_call();
  shmem_team_t row, column;
  CHECK(shmem_team_split_2d(SHMEM_TEAM_WORLD, 2, NULL, 0, &row, NULL, 0, &column) == 0 && spare && sum);
  reach_call();
  CHECK(shmem_malloc(1));
  CHECK(shmemx_incarnation() > 0);

  *sum = 1;
  shmem_barrier_all();
  CHECK(shmem_sum_reduce(row, sum, sum, 1) == 0 && shmem_sum_reduce(column, sum, sum, 1) == 0);
  CHECK(*sum == shmem_n_pes());
  shmem_finalize();
  return 0;
}
