/* The odd ranks stop for longer than the failure timeout, and then ask first of all whether they are out. */
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  int rank, is_out;
  if (halyard_init(NULL) || halyard_rank(&rank) || halyard_is_out(&is_out) || halyard_barrier(HALYARD_WORLD)) return 1;
  if (rank % 2 == 1) {
    if (fork() == 0) sleep(4), kill(getppid(), SIGCONT), _exit(0);
    raise(SIGSTOP);
    halyard_is_out(&is_out);
    puts(is_out ? "out" : "in");
  }
  return halyard_finalize() != HALYARD_OK;
}
