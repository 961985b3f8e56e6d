/* Every PE sends small one-way operations: to one target, to each other PE in turn, or to random ones. This is the
   inner loop of a distributed histogram. */
#include "common.h"

enum { kBins = 1 << 16, kOperations = 100000 };
enum Spread { kOne, kInTurn, kRandom };

static int target_of(enum Spread spread, int operation, uint64_t random) {
  const int others = shmem_n_pes() - 1;
  const int skip = spread == kOne ? 0 : spread == kInTurn ? operation % others : (int)((random >> 32) % others);
  return (shmem_my_pe() + 1 + skip) % shmem_n_pes();
}

int main(void) {
  shmem_init();
  long* bins = shmem_calloc(kBins, sizeof *bins);
  long* sums = shmem_calloc(2, sizeof *sums);
  for (int pe = 0; pe < shmem_n_pes(); ++pe) shmem_long_g(bins, pe); /* opens the connections */

  const char* names[] = {"one", "in-turn", "random"};
  for (enum Spread spread = kOne; spread <= kRandom; ++spread) {
    uint64_t state = 0x9e3779b97f4a7c15 + shmem_my_pe();
    shmem_barrier_all();
    const double began = seconds();
    for (int operation = 0; operation < kOperations; ++operation) {
      const uint64_t random = next_random(&state);
      shmem_long_atomic_add(&bins[random % kBins], 1, target_of(spread, operation, random));
    }
    shmem_barrier_all();
    report("scatter", names[spread], (seconds() - began) / kOperations * 1e6, "us");

    sums[0] = 0;
    for (int bin = 0; bin < kBins; ++bin) sums[0] += bins[bin], bins[bin] = 0;
    shmem_long_sum_reduce(SHMEM_TEAM_WORLD, &sums[1], &sums[0], 1);
    require(sums[1] == (long)kOperations * shmem_n_pes(), "the bins do not add up");
  }
  shmem_finalize();
}
