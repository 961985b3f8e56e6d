/* Two threads each split a team from their own copy of the world, and sum on it after a restart, which splits in
 * the other order. The first incarnation goes on, with `later`, to make one more team, and with `again`, to make its
 * first team again. With `skipped` it begins with a team of other PEs. */
#include <pthread.h>
#include <shmemx.h>
#include <signal.h>
#include <string.h>

#include "shmem/check.h"

static shmem_team_t own[2], rows[2];
static long sums[2];

static void copy(shmem_team_t parent, shmem_team_t* team) {
  CHECK(shmem_team_split_strided(parent, 0, 1, shmem_n_pes(), NULL, 0, team) == 0);
}

static void* split(void* row) {
  copy(own[(shmem_team_t*)row - rows], row);
  return NULL;
}

static void* add(void* sum) {
  shmem_sum_reduce(rows[(long*)sum - sums], (long*)sum, (long*)sum, 1);
  return NULL;
}

int main(int argc, char** argv) {
  const char* const mode = argc > 1 ? argv[1] : "";
  shmem_init();
  pthread_t threads[2];
  shmem_team_t extra;
  if (shmemx_incarnation() == 0 && strcmp(mode, "skipped") == 0)
    CHECK(shmem_team_split_strided(SHMEM_TEAM_WORLD, 0, 1, 2, NULL, 0, &extra) == 0);
  for (int i = 0; i < 2; ++i) copy(SHMEM_TEAM_WORLD, &own[i]);
  for (int i = 0; i < 2; ++i) {
    CHECK(pthread_create(&threads[i], NULL, split, &rows[(i + shmemx_incarnation()) % 2]) == 0);
    pthread_join(threads[i], NULL);
  }
  if (shmemx_incarnation() == 0) {
    if (strcmp(mode, "later") == 0) copy(own[0], &extra);
    if (strcmp(mode, "again") == 0) shmem_team_destroy(own[0]), copy(SHMEM_TEAM_WORLD, &own[0]);
    shmem_barrier_all();
    if (shmem_my_pe() == shmem_n_pes() - 1) raise(SIGKILL);
    for (;; sleep_ms(10)) shmem_barrier_all();
  }
  for (int i = 0; i < 2; ++i) shmem_team_sync(own[i]);
  sums[0] = 1;
  sums[1] = 100;
  for (int i = 0; i < 2; ++i) CHECK(pthread_create(&threads[i], NULL, add, &sums[i]) == 0);
  for (int i = 0; i < 2; ++i) pthread_join(threads[i], NULL);
  shmem_barrier_all();
  CHECK(sums[0] == shmem_n_pes() && sums[1] == 100 * sums[0]);
  shmem_finalize();
  return 0;
}
