/* Rounds in which every other rank puts 600 KB to rank 0, from when ./go exists until ./stop does. */
#include <halyard.h>
#include <stdio.h>
#include <unistd.h>

#define MUST(call) \
  if (call) return printf("told: %s\n", halyard_last_error()->message), 1

enum { kBytes = 600000 };

int main(void) {
  int rank, size;
  uint64_t *source, *signals, noise = 1, stop = 0;
  char* inbox;
  setvbuf(stdout, NULL, _IOLBF, 0);
  MUST(halyard_init(NULL) || halyard_rank(&rank) || halyard_size(&size));
  MUST(halyard_alloc(kBytes, 0, (void**)&source) || halyard_alloc(kBytes * size, 0, (void**)&inbox));
  MUST(halyard_alloc(8 * size, 0, (void**)&signals));
  for (int i = 0; i < kBytes / 8; i++) source[i] = noise = noise * 6364136223846793005u + 1442695040888963407u;
  for (int peer = 0; peer < size; peer++)
    if ((rank == 0) != (peer == 0)) MUST(halyard_connect(&peer, 1));
  MUST(halyard_barrier(HALYARD_WORLD));
  puts("ready");
  while (access("go", F_OK)) usleep(10000);
  for (uint64_t round = 1; !stop; round++) {
    if (rank != 0)
      MUST(halyard_put_signal(0, inbox + rank * kBytes, source, kBytes, signals + rank, 1, HALYARD_SIGNAL_ADD, 0));
    for (int peer = 1; rank == 0 && peer < size; peer++) MUST(halyard_wait(signals + peer, HALYARD_GE, round, 0, NULL));
    MUST(halyard_quiet(0));
    const uint64_t mine = rank == 0 && !access("stop", F_OK);
    MUST(halyard_allreduce(HALYARD_WORLD, &mine, &stop, 1, HALYARD_UINT64, HALYARD_SUM));
    usleep(3000);
  }
  MUST(halyard_finalize());
}
