/* The program recovers by the checkpoint loop. PE 1 crashes once, while it holds two locks. */
#include <halyard.h>
#include <shmemx.h>
#include <signal.h>
#include <stdio.h>

static long locks[2]; /* their queues end at different PEs, so one outlives the crash */

int main(void) {
  shmemx_set_failure_mode(SHMEMX_FAILURE_CARRIES_ON);
  shmem_init();
  halyard_checkpoint checkpoint;
  if (halyard_checkpoint_create(HALYARD_WORLD, NULL, &checkpoint)) return 1;
  halyard_status status;
  for (uint64_t step; halyard_checkpoint_loop(checkpoint, &status, &step);) {
    shmem_barrier_all();
    if (shmem_my_pe() == 1) {
      if (shmem_test_lock(&locks[0]) || shmem_test_lock(&locks[1])) fputs("a lock is still held\n", stderr);
      if (shmemx_incarnation() == 0) raise(SIGKILL);
    }
    status = halyard_barrier(HALYARD_WORLD);
  }
  shmem_finalize();
  return status != HALYARD_OK;
}
