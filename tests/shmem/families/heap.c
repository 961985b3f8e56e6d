#include "family.h"

TEST(nothing_and_too_much_give_null) {
  if (me == 0) CHECK(!shmem_malloc(0) && !shmem_calloc(0, 1) && !shmem_align(64, 0)); /* these wait for nobody */
  if (me == 0) shmem_free(NULL);
  CHECK(!shmem_malloc(SIZE_MAX) && !shmem_malloc((size_t)1 << 50) && !shmem_calloc(SIZE_MAX / 2, 4));
}

TEST(blocks_are_aligned_as_asked) {
  for (size_t alignment = 8; alignment <= 1 << 30; alignment *= 8) {
    char* block = shmem_align(alignment, 3);
    CHECK(block && (uintptr_t)block % alignment == 0);
    shmem_free(block);
  }
}

TEST(calloc_clears_a_block_that_was_used) {
  char* block = shmem_malloc_with_hints(10000, SHMEM_MALLOC_ATOMICS_REMOTE);
  memset(block, 1, 10000);
  shmem_free(block);
  block = shmem_calloc(100, 100);
  for (int i = 0; i < 10000; ++i) CHECK(block[i] == 0);
  shmem_free(block);
}

TEST(malloc_is_a_barrier) {
  static int box;
  for (int round = 1; round <= 10; ++round) {
    shmem_p(&box, round, right);
    void* block = shmem_malloc(1);
    CHECK(box == round);
    shmem_free(block);
  }
}

TEST(realloc_keeps_puts_from_before_and_after) {
  int* block = shmem_realloc(NULL, 2 * sizeof *block);
  shmem_p(&block[0], me, right);
  block = shmem_realloc(block, 100000 * sizeof *block);
  shmem_p(&block[1], me, right);
  CHECK(shmem_realloc(block, (size_t)1 << 50) == NULL);
  block = shmem_realloc(block, 2 * sizeof *block);
  CHECK(block[0] == left && block[1] == left);
  CHECK(shmem_realloc(block, 0) == NULL);
}

TEST(the_deprecated_names_allocate_too) {
  char* block = shrealloc(shmalloc(1), 2);
  char* aligned = shmemalign(4096, 1);
  CHECK(shmem_addr_accessible(block, right) && (uintptr_t)aligned % 4096 == 0);
  CHECK(_my_pe() == me && _num_pes() == npes);
  shfree(block);
  shfree(aligned);
}

TEST(only_symmetric_addresses_on_real_pes_are_accessible) {
  static int zeroed, set = 1;
  int local = 0;
  CHECK(shmem_addr_accessible(&zeroed, right) && shmem_addr_accessible(&set, right));
  CHECK(!shmem_addr_accessible(&local, right) && !shmem_addr_accessible(&set, npes));
  CHECK(shmem_pe_accessible(npes - 1) && !shmem_pe_accessible(npes) && !shmem_pe_accessible(-1));
  CHECK(shmem_ptr(&set, me) == &set && !shmem_ptr(&local, right) && !shmem_ptr(&set, npes));
}
