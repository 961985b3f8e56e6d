#include "family.h"

static void count_under(long* lock) {
  enum { kEach = 40 };
  long* counter = shmem_calloc(1, sizeof *counter);
  for (int i = 0; i < kEach; ++i) {
    if (i % 3 != 0 || shmem_test_lock(lock) != 0) shmem_set_lock(lock);
    shmem_p(counter, shmem_g(counter, 0) + 1, 0);
    shmem_clear_lock(lock);
  }
  shmem_barrier_all();
  CHECK(shmem_g(counter, 0) == kEach * npes && *lock == 0);
  shmem_free(counter);
}

TEST(a_static_lock_excludes) {
  static long lock;
  count_under(&lock);
}

TEST(a_lock_in_the_heap_excludes) {
  long* locks = shmem_calloc(2, sizeof *locks);
  count_under(&locks[1]);
  shmem_free(locks);
}

TEST(test_lock_takes_only_a_free_lock) {
  static long lock;
  if (me == 0) CHECK(shmem_test_lock(&lock) == 0);
  shmem_barrier_all();
  if (me != 0) CHECK(shmem_test_lock(&lock) == 1);
  shmem_barrier_all();
  if (me == 0) shmem_clear_lock(&lock);
}

TEST(waiters_are_served_in_the_order_they_came) {
  static long lock, served;
  if (me == 0) shmem_set_lock(&lock);
  shmem_barrier_all();
  /* A PE has a successor in the queue once the low bits of its lock's second word name one. */
  const int behind = me == 0 ? npes - 2 : me - 2;
  while (behind >= 0 && (shmem_atomic_fetch((uint32_t*)&lock + 1, behind) & 0xfffff) == 0) sleep_ms(1);
  if (me != 0) shmem_set_lock(&lock);
  CHECK(shmem_test_lock(&lock) == 1); /* which must not lose the queue */
  CHECK(shmem_atomic_fetch_inc(&served, 0) == me);
  shmem_clear_lock(&lock);
}
