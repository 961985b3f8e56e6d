/* Prints a digest of sums of every length class, in a group that is in the order of the ranks and in one that is not.
 */
#include <halyard.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kRanks = 13, kLongest = 30000 };

static void must(halyard_status status) {
  if (status == HALYARD_OK) return;
  fprintf(stderr, "%s\n", halyard_last_error()->message);
  exit(1);
}

static void add(void* into, const void* from, size_t count, void* argument) {
  (void)argument;
  for (size_t at = 0; at < count; ++at) ((double*)into)[at] += ((const double*)from)[at];
}

static double term(int rank, size_t at) { return 1.0 / (double)(3 + 7 * rank + at % 101); }

static uint64_t digest_of_sum(halyard_group group, int rank, size_t count, int is_built_in) {
  static double sums[kLongest];
  for (size_t at = 0; at < count; ++at) sums[at] = term(rank, at);
  must(is_built_in ? halyard_allreduce(group, sums, sums, count, HALYARD_DOUBLE, HALYARD_SUM)
                   : halyard_allreduce_with(group, sums, sums, count, sizeof(double), add, NULL));
  uint64_t digest = 0;
  for (size_t at = 0; at < count; ++at) {
    double error = sums[at];
    for (int each = 0; each < kRanks; ++each) error -= term(each, at);
    if (!(error < 1e-14 && error > -1e-14)) exit(2);
    uint64_t bits;
    memcpy(&bits, &sums[at], sizeof bits);
    digest = digest * 1000003 + bits;
  }
  return digest;
}

int main(void) {
  int rank, shuffled[kRanks];
  must(halyard_init(NULL));
  must(halyard_rank(&rank));
  for (int member = 0; member < kRanks; ++member) shuffled[member] = (5 * member + 3) % kRanks;
  halyard_group groups[] = {HALYARD_WORLD, NULL};
  must(halyard_group_create(shuffled, kRanks, 0, &groups[1]));
  const size_t counts[] = {1, 50, 3000, 20000, kLongest};
  for (int way = 0; way < 4; ++way)
    for (size_t index = 0; index < sizeof counts / sizeof *counts; ++index) {
      const uint64_t digest = digest_of_sum(groups[way / 2], rank, counts[index], way % 2);
      if (rank == 0) printf("sum %d of %zu: %" PRIx64 "\n", way, counts[index], digest);
    }
  must(halyard_finalize());
  return 0;
}
