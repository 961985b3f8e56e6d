/* A large team relays small blocks, and otherwise each PE puts to each. */
#include "family.h"

static void exchange(int count, int dest_stride, int source_stride) {
  const int elements = npes * count;
  int* source = shmem_calloc(elements, source_stride * sizeof *source);
  int* dest = shmem_calloc(elements, dest_stride * sizeof *dest);
  for (int round = 1; round <= 2; ++round) {
    for (int i = 0; i < elements; ++i) source[i * source_stride] = (me * elements + i) * 4 + round;
    CHECK(shmem_alltoalls(SHMEM_TEAM_WORLD, dest, source, dest_stride, source_stride, count) == 0);
    for (int at = 0; at < elements * dest_stride; ++at) {
      const int pe = at / dest_stride / count, i = me * count + at / dest_stride % count;
      CHECK(dest[at] == (at % dest_stride ? 0 : (pe * elements + i) * 4 + round));
    }
  }
  shmem_free(dest);
  shmem_free(source);
}

TEST(small_blocks) { exchange(3, 1, 1); }
TEST(small_blocks_leave_the_gaps_alone) { exchange(3, 2, 3); }
TEST(large_blocks) { exchange(300, 1, 1); }
