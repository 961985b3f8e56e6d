/* While one thread waits inside the first shmem_ptr for a PE, others fence, ask for pointers and destroy contexts. */
#include <pthread.h>
#include <unistd.h>

#include "shmem/check.h"

enum { kThreads = 8 };
static long* words;

static void* put_fence_and_store(void* argument) {
  long* word = argument;
  usleep((useconds_t)(word - words) * 40000);
  shmem_ctx_t context;
  CHECK(shmem_ctx_create(SHMEM_CTX_PRIVATE, &context) == 0);
  shmem_ctx_long_p(context, word, -1, 1);
  if ((word - words) % 3 == 2) {
    shmem_ctx_destroy(context);
    CHECK(shmem_ctx_create(SHMEM_CTX_PRIVATE, &context) == 0);
  }
  shmem_ctx_fence(context);
  if ((word - words) % 2 == 1) usleep(120000);
  long* theirs = shmem_ptr(word, 1);
  CHECK(theirs != NULL);
  __atomic_store_n(theirs, 1, __ATOMIC_RELEASE);
  shmem_ctx_destroy(context);
  return NULL;
}

int main(void) {
  int provided = 0;
  CHECK(shmem_init_thread(SHMEM_THREAD_MULTIPLE, &provided) == 0);
  words = shmem_calloc(kThreads, sizeof *words);
  if (shmem_my_pe() == 0) {
    pthread_t threads[kThreads];
    for (int i = 0; i < kThreads; ++i) CHECK(pthread_create(&threads[i], NULL, put_fence_and_store, &words[i]) == 0);
    for (int i = 0; i < kThreads; ++i) CHECK(pthread_join(threads[i], NULL) == 0);
  }
  shmem_barrier_all();
  for (int i = 0; i < kThreads; ++i) CHECK(shmem_my_pe() == 0 || words[i] == 1);
  shmem_finalize();
  return 0;
}
