/* PE 0 has a pointer to PE 2, which dies. Its fence then involves only PE 1. */
#include <halyard.h>
#include <shmemx.h>
#include <signal.h>

#include "shmem/check.h"

int main(void) {
  shmemx_set_failure_mode(SHMEMX_FAILURE_CARRIES_ON);
  shmem_init();
  long* word = shmem_calloc(1, sizeof *word);
  if (shmemx_incarnation() == 0) {
    shmem_barrier_all();
    const int me = shmem_my_pe();
    while (me == 2 && __atomic_load_n(word, __ATOMIC_ACQUIRE) == 0) sleep_ms(1);
    if (me == 2) raise(SIGKILL);
    if (me == 0) {
      long* theirs = shmem_ptr(word, 2);
      CHECK(theirs != NULL);
      __atomic_store_n(theirs, 1, __ATOMIC_RELEASE);
      const int earlier = shmemx_failed_pe();
      for (int met = 0; halyard_test((uint64_t*)word, HALYARD_EQ, 0, NULL, &met, NULL) == HALYARD_OK;) sleep_ms(1);
      shmem_p(word, 7, 1);
      shmem_fence();
      CHECK(shmemx_failed_pe() == earlier);
      puts("fenced");
      shmem_p(word, 8, 1);
    }
    while (me == 1 && __atomic_load_n(word, __ATOMIC_ACQUIRE) != 8) sleep_ms(1);
    return 1;
  }
  shmem_finalize();
  return 0;
}
