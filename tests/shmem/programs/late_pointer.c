/* The first pointer to a PE is asked for after a fence on a context of the program's own. */
#include "shmem/check.h"

int main(void) {
  shmem_init();
  long* word = shmem_calloc(1, sizeof *word);
  shmem_ctx_t context;
  CHECK(shmem_ctx_create(0, &context) == 0);
  if (shmem_my_pe() == 0) {
    shmem_ctx_long_p(context, word, -1, 1);
    shmem_ctx_fence(context);
    long* theirs = shmem_ptr(word, 1);
    CHECK(theirs != NULL);
    __atomic_store_n(theirs, 1, __ATOMIC_RELEASE);
    shmem_ctx_quiet(context);
  }
  shmem_barrier_all();
  const int store_came_last = shmem_my_pe() == 0 || *word == 1;
  CHECK(store_came_last);
  shmem_finalize();
  return 0;
}
