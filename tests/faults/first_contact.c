/* usage: first_contact BYTES GAP_MS [RANK RANK]
 * Each rank prints a line when it has started, and waits for SIGUSR1. It then puts to every other rank in turn, most of
 * which it has never met, and exits with 0 if no rank fails before all of that has landed. The two ranks, if given,
 * connect to each other before they start. */
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char** arguments) {
  sigset_t go;
  sigemptyset(&go);
  sigaddset(&go, SIGUSR1);
  sigprocmask(SIG_BLOCK, &go, NULL);

  int rank, size, number;
  void* memory;
  if (count != 3 && count != 5) return 1;
  const size_t bytes = atoi(arguments[1]);
  if (halyard_init(NULL) || halyard_rank(&rank) || halyard_size(&size) || halyard_alloc(2 * bytes, 0, &memory) ||
      halyard_barrier(HALYARD_WORLD))
    return 1;
  for (int end = 3; end < count; ++end) {
    const int other = atoi(arguments[7 - end]);
    if (rank == atoi(arguments[end]) && halyard_connect(&other, 1)) return 1;
  }
  printf("started %d\n", getpid());
  fflush(stdout);
  sigwait(&go, &number);

  halyard_status status = HALYARD_OK;
  for (int distance = 1; distance < size && status == HALYARD_OK; ++distance) {
    status = halyard_put_nbi(NULL, memory, (char*)memory + bytes, bytes, (rank + distance) % size);
    usleep(1000 * atoi(arguments[2]));
  }
  return status || halyard_barrier(HALYARD_WORLD) || halyard_finalize();
}
