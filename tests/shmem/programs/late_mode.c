/* The set-up has a barrier, and only then does the program choose to have failures returned. PE 0 crashes once. */
#include <shmemx.h>
#include <signal.h>

#include "shmem/check.h"

static long is_ready;

int main(void) {
  shmem_init();
  shmem_barrier_all();
  shmemx_set_failure_mode(SHMEMX_FAILURE_RETURNS);
  if (shmemx_incarnation() == 0) {
    if (shmem_my_pe() == 1) shmem_long_atomic_set(&is_ready, 1, 0);
    shmem_long_wait_until(&is_ready, SHMEM_CMP_EQ, 1);
    if (shmem_my_pe() == 0) raise(SIGKILL);
  }
  shmem_barrier_all();
  if (shmemx_failed_pe() >= 0) return 1;
  shmem_finalize();
  return 0;
}
