/* Has more thread-local data than a thread's usual stack holds, as codes with OpenMP's threadprivate arrays do. */
#include <shmem.h>

static _Thread_local volatile char scratch[24 << 20];

int main(void) {
  scratch[sizeof scratch - 1] = 1;
  shmem_init();
  shmem_barrier_all();
  shmem_finalize();
  return scratch[sizeof scratch - 1] - 1;
}
