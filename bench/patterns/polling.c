/* Two PEs pass a counter back and forth, and wait for it in each of the ways that programs do. It reports the time one
   way. Then one PE gets a word, again and again, from the other, which is in a barrier. */
#include "common.h"

enum { kPasses = 4000 };
enum Style { kWait, kTest, kLoad, kFetch, kLoadAndQuiet, kLoadAndBarrier };

static void await(enum Style style, long* counter, long value) {
  const volatile long* plain = counter;
  if (style == kWait) shmem_long_wait_until(counter, SHMEM_CMP_GE, value);
  while (style == kTest && !shmem_long_test(counter, SHMEM_CMP_GE, value)) continue;
  while (style == kFetch && shmem_long_atomic_fetch(counter, shmem_my_pe()) < value) continue;
  while (*plain < value)
    if (style == kLoadAndQuiet) shmem_quiet();
  require(*plain == value, "the counter skipped a value");
}

int main(void) {
  shmem_init();
  require(shmem_n_pes() == 2, "this needs two PEs");
  const int me = shmem_my_pe();
  long* counter = shmem_calloc(1, sizeof *counter);
  long value = 0;

  const char* names[] = {"wait", "test", "load", "fetch", "load+quiet", "load+barrier"};
  for (enum Style style = kWait; style <= kLoadAndBarrier; ++style) {
    shmem_barrier_all();
    const double began = seconds();
    for (int pass = 0; pass < kPasses; ++pass) {
      ++value;
      pass % 2 == me ? shmem_long_p(counter, value, 1 - me) : await(style, counter, value);
      if (style == kLoadAndBarrier && pass % 2 == 1) shmem_sync_all();
    }
    report("polling", names[style], (seconds() - began) / kPasses * 1e6, "us");
  }

  shmem_barrier_all();
  const double began = seconds();
  for (int pass = 0; me == 0 && pass < kPasses; ++pass)
    require(shmem_long_g(counter, 1) == value - 1, "a get returned a wrong value");
  report("polling", "get-from-barrier", (seconds() - began) / kPasses * 1e6, "us");
  shmem_barrier_all();
  shmem_finalize();
}
