/* Every rank puts a strip of 64 KiB with a signal to every other, five times a second, until ./stop exists. */
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}
#define T(x) \
  if (x) return printf("told %d %.3f %s\n", rank, now(), halyard_last_error()->message), sleep(2), 1
int main(void) {
  static char strip[65536];
  char* box;
  uint64_t* signal;
  int rank = -1, ranks;
  setvbuf(stdout, 0, _IOLBF, 0);
  T(halyard_init(0));
  halyard_rank(&rank);
  halyard_size(&ranks);
  T(halyard_alloc(ranks * sizeof strip, 0, (void**)&box));
  T(halyard_alloc(8, 0, (void**)&signal));
  for (uint64_t step = 1, stop = 0; !stop; step++) {
    for (int to = 0; to < ranks; to++)
      T(halyard_put_signal(0, box + rank * sizeof strip, strip, sizeof strip, signal, 1, HALYARD_SIGNAL_ADD, to));
    T(halyard_wait(signal, HALYARD_GE, step * ranks, 0, 0));
    uint64_t mine = rank == 0 && !access("stop", F_OK);
    T(halyard_allreduce(0, &mine, &stop, 1, HALYARD_UINT64, HALYARD_SUM));
    if (rank == 0) printf("step %lu\n", step);
    usleep(200000);
  }
  return halyard_finalize();
}
