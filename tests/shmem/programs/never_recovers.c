/* The program has failures returned only so that it can end tidily. PE 0 crashes once. */
#include <shmemx.h>
#include <signal.h>
#include <stdio.h>

int main(void) {
  shmemx_set_failure_mode(SHMEMX_FAILURE_CARRIES_ON);
  shmem_init();
  if (shmem_my_pe() == 0 && shmemx_incarnation() == 0) raise(SIGKILL);
  shmem_barrier_all();
  if (shmemx_failed_pe() >= 0) return 1;
  printf("passed the barrier in incarnation %d\n", shmemx_incarnation());
  shmem_finalize();
  return 0;
}
