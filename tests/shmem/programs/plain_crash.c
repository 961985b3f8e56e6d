/* A program that knows nothing of failures. PE 0 crashes once, and the others come late to the barrier. */
#include <shmemx.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

#include "shmem/check.h"

int main(void) {
  shmem_init();
  if (shmem_my_pe() == 0 && shmemx_incarnation() == 0) raise(SIGKILL);
  if (shmem_my_pe() != 0) sleep(1);
  shmem_barrier_all();
  printf("passed the barrier in incarnation %d\n", shmemx_incarnation());
  shmem_finalize();
  return 0;
}
