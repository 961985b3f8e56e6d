/* The set-up has a barrier, and only then does the program choose to outlive failures. PE 0 crashes once. */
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
  CHECK(shmemx_recover() == 0);
  shmem_finalize();
  return 0;
}
