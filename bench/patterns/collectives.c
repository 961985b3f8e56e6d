/* Each kind of collective call, with a word and with long data. A size is what one PE sends to one other. */
#include "common.h"

enum { kMostWords = 8 * 1024 * 1024 };

static double *mine, *result;

/* Each returns what the last word of the result should be, given that a PE's words all hold its number. */
static double barrier(size_t words) { return shmem_barrier_all(), result[words - 1]; }
static double sum(size_t words) {
  shmem_double_sum_reduce(SHMEM_TEAM_WORLD, result, mine, words);
  return shmem_n_pes() * (shmem_n_pes() - 1) / 2.0;
}
static double maximum(size_t words) {
  return shmem_double_max_reduce(SHMEM_TEAM_WORLD, result, mine, words), shmem_n_pes() - 1;
}
static double broadcast(size_t words) { return shmem_double_broadcast(SHMEM_TEAM_WORLD, result, mine, words, 1), 1; }
static double allgather(size_t words) { return shmem_double_fcollect(SHMEM_TEAM_WORLD, result, mine, words), 0; }
static double alltoall(size_t words) { return shmem_double_alltoall(SHMEM_TEAM_WORLD, result, mine, words), 0; }

static void time_call(const char* name, double (*call)(size_t), size_t bytes) {
  const size_t words = bytes / sizeof *mine;
  const int calls = 3 + (int)(16e6 / (double)(bytes + 8192));
  result[words - 1] = -1;
  shmem_barrier_all();
  const double expected = call(words);
  const double began = seconds();
  for (int count = 0; count < calls; ++count) call(words);
  shmem_barrier_all();
  char variant[48];
  snprintf(variant, sizeof variant, "%s-%zu", name, bytes);
  report("collectives", variant, (seconds() - began) / calls * 1e6, "us");
  require(result[words - 1] == expected, "a result is wrong");
}

int main(void) {
  shmem_init();
  require(shmem_n_pes() >= 2 && shmem_n_pes() <= 8, "this needs two to eight PEs");
  mine = shmem_malloc(kMostWords * sizeof *mine);
  result = shmem_malloc(kMostWords * sizeof *result);
  for (size_t at = 0; at < kMostWords; ++at) mine[at] = shmem_my_pe();
  time_call("barrier", barrier, 8);
  for (size_t bytes = 8; bytes <= 8 << 20; bytes *= 32) {
    time_call("sum", sum, bytes);
    time_call("maximum", maximum, bytes);
    time_call("broadcast", broadcast, bytes);
    time_call("allgather", allgather, bytes);
    time_call("alltoall", alltoall, bytes);
  }
  shmem_finalize();
}
