// A C++ program, by way of the overloads, with a profiler of its own.
#include <pshmem.h>

#include "shmem/check.h"

namespace {
int barriers, int_puts;
}

void shmem_barrier_all() {
  ++barriers;
  pshmem_barrier_all();
}

void shmem_int_p(int* dest, int value, int pe) {
  ++int_puts;
  pshmem_int_p(dest, value, pe);
}

int main() {
  shmem_init();
  shmem_pcontrol(1, "anything");
  static int box;
  static double sum = 0.5;
  static long word;
  const int right = (shmem_my_pe() + 1) % shmem_n_pes();

  shmem_p(&box, 7, right);
  shmem_atomic_add(SHMEM_CTX_DEFAULT, &word, 2, right);
  shmem_wait_until(&box, SHMEM_CMP_EQ, 7);
  shmem_wait_until(&word, SHMEM_CMP_EQ, 2);
  CHECK(shmem_test_any(&word, 1, NULL, SHMEM_CMP_GT, 1) == 0);
  CHECK(shmem_sum_reduce(SHMEM_TEAM_WORLD, &sum, &sum, 1) == 0 && sum == shmem_n_pes() / 2.0);
  shmem_barrier_all();
  shmem_free(shmem_realloc(shmem_malloc(1), 2));
  shmem_finalize();
  CHECK(barriers == 1 && int_puts == 1);
}
