/* Rank 0 prints a long report to stderr, while rank 1 puts strips into it. */
#include <halyard.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void note(const char* name, const char* text) {
  FILE* f = fopen(name, "a");
  fprintf(f, "%s\n", text);
  fclose(f);
}
#define T(x) \
  if (x) return note("told", halyard_last_error()->message), 1
int main(void) {
  static char strip[65536], line[1000];
  char* box;
  uint64_t* signal;
  int rank, ranks;
  T(halyard_init(0));
  halyard_rank(&rank);
  halyard_size(&ranks);
  T(halyard_alloc(sizeof strip, 0, (void**)&box));
  T(halyard_alloc(8, 0, (void**)&signal));
  T(halyard_barrier(0));
  memset(line, 'x', sizeof line - 1);
  if (rank == 0) { /* prints its report, to a reader that is slow */
    for (int i = 0; i < 100000; i++) fprintf(stderr, "%s\n", line), i == 0 ? note("printing", "") : (void)0;
  } else {
    while (access("stop", F_OK)) {
      T(halyard_put(0, box, strip, sizeof strip, 0));
      T(halyard_quiet(0));
      note("steps", "");
      usleep(5000);
    }
  }
  T(halyard_finalize());
  note("done", "");
  return 0;
}
