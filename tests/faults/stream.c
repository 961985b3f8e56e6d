/* usage: stream [back | alone] BYTES PAUSE-MICROSECONDS
 * Each rank of the first third puts to every rank of the second, again and again, and only with "back" do those do the
 * same. The last third only waits. Rank 0 says "going" when all have made a round, but at most ten times a second.
 * With "alone", rank 0 only quiets between rounds, and the others make no call. */
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static void must(halyard_status status) {
  if (status != HALYARD_OK) printf("told %s\n", halyard_last_error()->message), exit(1);
}

int main(int count, char** arguments) {
  int rank, ranks;
  char* memory;
  const size_t bytes = (size_t)atol(arguments[count - 2]);
  must(halyard_init(NULL));
  must(halyard_rank(&rank));
  must(halyard_size(&ranks));
  must(halyard_alloc(2 * bytes, 0, (void**)&memory));
  const int is_alone = strcmp(arguments[1], "alone") == 0;
  while (is_alone && rank != 0) pause();
  for (long said_at = 0;;) {
    usleep(atoi(arguments[count - 1]));
    for (int target = ranks / 3; rank < ranks / 3 && target < 2 * ranks / 3; ++target)
      must(halyard_put(NULL, memory + bytes, memory, bytes, target));
    for (int target = 0; count > 3 && rank / (ranks / 3) == 1 && target < ranks / 3; ++target)
      must(halyard_put(NULL, memory + bytes, memory, bytes, target));
    must(is_alone ? halyard_quiet(NULL) : halyard_barrier(HALYARD_WORLD));
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    const long tenths = now.tv_sec * 10 + now.tv_nsec / 100000000;
    if (rank == 0 && tenths != said_at) puts("going"), fflush(stdout), said_at = tenths;
  }
}
