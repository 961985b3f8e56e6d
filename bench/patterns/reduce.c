/* Sums and broadcasts of sizes on both sides of each point at which a collective has changed its method. */
#include "common.h"

enum { kMostBytes = 1024 * 1024, kWarmUp = 5 };

static void sum(double* result, double* mine, size_t count, int round) {
  const int pes = shmem_n_pes();
  for (size_t at = 0; at < count; ++at) mine[at] = (double)(round + at + shmem_my_pe());
  shmem_double_sum_reduce(SHMEM_TEAM_WORLD, result, mine, count);
  for (size_t at = 0; at < count; ++at)
    require(result[at] == (double)((round + at) * pes + pes * (pes - 1) / 2), "a sum is wrong");
}

static void broadcast(double* result, double* mine, size_t count, int round) {
  const int root = round % shmem_n_pes();
  for (size_t at = 0; at < count; ++at) mine[at] = (double)(round + at + shmem_my_pe());
  shmem_double_broadcast(SHMEM_TEAM_WORLD, result, mine, count, root);
  for (size_t at = 0; at < count; ++at) require(result[at] == (double)(round + at + root), "a broadcast is wrong");
}

int main(void) {
  shmem_init();
  double* mine = shmem_malloc(kMostBytes);
  double* result = shmem_malloc(kMostBytes);
  const size_t sizes[] = {8, 3072, 3080, 4096, 4104, 16384, 65536, 65544, 262144, 262152, kMostBytes};
  for (int is_sum = 1; is_sum >= 0; --is_sum) {
    for (size_t index = 0; index < sizeof sizes / sizeof *sizes; ++index) {
      const int rounds = sizes[index] <= 16384 ? 400 : (int)(4 * kMostBytes / sizes[index]) + 8;
      double began = 0;
      for (int round = 0; round < kWarmUp + rounds; ++round) {
        if (round == kWarmUp) began = seconds();
        (is_sum ? sum : broadcast)(result, mine, sizes[index] / sizeof *mine, round);
      }
      char size[24];
      snprintf(size, sizeof size, "%zu", sizes[index]);
      report(is_sum ? "sum" : "broadcast", size, (seconds() - began) / rounds * 1e6, "us");
    }
  }
  shmem_finalize();
}
