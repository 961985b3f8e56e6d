#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  int rank;
  setvbuf(stdout, 0, _IOLBF, 0);
  if (!*getenv("CONTROL") && (halyard_init(0) || halyard_finalize())) return 2;
  printf("between %s %d\n", getenv("MACHINE"), getpid());
  while (atoi(getenv("MACHINE")) != 2 && access("go", F_OK)) usleep(10000);
  if (halyard_init(0)) return printf("told: %s\n", halyard_last_error()->message), 1;
  return halyard_finalize();
}
