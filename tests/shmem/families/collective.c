#include <complex.h>
#include <fenv.h>

#include "family.h"

enum { kMostPes = 8 };

#define MOVES(unused, T, N)                                                                        \
  TEST(moves##N) {                                                                                 \
    static T source[4 * kMostPes], dest[kMostPes * kMostPes];                                      \
    for (int i = 0; i < 4 * npes; ++i) source[i] = 10 * me + i;                                    \
    CHECK(shmem##N##_broadcast(SHMEM_TEAM_WORLD, dest, source, 2, npes - 1) == 0);                 \
    CHECK(dest[1] == (T)(10 * npes - 9) && dest[2] == 0);                                          \
    CHECK(shmem_fcollect(SHMEM_TEAM_WORLD, dest, source, 2) == 0);                                 \
    for (int i = 0; i < 2 * npes; ++i) CHECK(dest[i] == (T)(i / 2 * 10 + i % 2));                  \
    CHECK(shmem_collect(SHMEM_TEAM_WORLD, dest, source, me) == 0);                                 \
    for (int pe = 0, at = 0; pe < npes; ++pe) {                                                    \
      for (int i = 0; i < pe; ++i) CHECK(dest[at++] == (T)(10 * pe + i));                          \
    }                                                                                              \
    CHECK(shmem##N##_alltoall(SHMEM_TEAM_WORLD, dest, source, 2) == 0);                            \
    for (int i = 0; i < 2 * npes; ++i) CHECK(dest[i] == (T)(i / 2 * 10 + 2 * me + i % 2));         \
    CHECK(shmem_alltoalls(SHMEM_TEAM_WORLD, dest, source, 3, 2, 2) == 0);                          \
    for (int i = 0; i < 2 * npes; ++i) CHECK(dest[3 * i] == (T)(i / 2 * 10 + 4 * me + i % 2 * 2)); \
  }
FOR_EACH(SHMEMI_RMA_TYPES, MOVES, )

/* Each PE offers `value`, an expression in `pe`, and the result must be those folded by `fold`, in `all` and `next`. */
#define CHECK_REDUCTION(T, value, fold, call) \
  do {                                        \
    static T source, dest;                    \
    T all = 0;                                \
    for (int pe = 0; pe < npes; ++pe) {       \
      const T next = (value);                 \
      all = pe == 0 ? next : (T)(fold);       \
      if (pe == me) source = next;            \
    }                                         \
    call;                                     \
    CHECK(dest == all);                       \
  } while (0)

static long sync_words[SHMEM_SYNC_SIZE];
#define ON_TEAM(N, op) CHECK(shmem##N##op##_reduce(SHMEM_TEAM_WORLD, &dest, &source, 1) == 0)
#define GENERIC(N, op) CHECK(shmem##op##_reduce(SHMEM_TEAM_WORLD, &dest, &source, 1) == 0)
#define ON_SET(N, op) shmem##N##op##_to_all(&dest, &source, 1, 0, 0, npes, NULL, sync_words)

#define BITWISE(HOW, T, N)                                     \
  TEST(bitwise_##HOW##N) {                                     \
    CHECK_REDUCTION(T, 64 + 5 * pe, all & next, HOW(N, _and)); \
    CHECK_REDUCTION(T, 64 + 5 * pe, all | next, HOW(N, _or));  \
    CHECK_REDUCTION(T, 64 + 5 * pe, all ^ next, HOW(N, _xor)); \
  }
#define ORDERED(HOW, T, N)                                                  \
  TEST(ordered_##HOW##N) {                                                  \
    CHECK_REDUCTION(T, (T)(1 - pe), all > next ? all : next, HOW(N, _max)); \
    CHECK_REDUCTION(T, (T)(1 - pe), all < next ? all : next, HOW(N, _min)); \
  }
#define ARITHMETIC(HOW, T, N)                                  \
  TEST(arithmetic_##HOW##N) {                                  \
    CHECK_REDUCTION(T, pe + 2, all + next, HOW(N, _sum));      \
    CHECK_REDUCTION(T, pe % 2 + 2, all * next, HOW(N, _prod)); \
  }
FOR_EACH(SHMEMI_BITWISE_TYPES, BITWISE, GENERIC)
FOR_EACH(SHMEMI_RMA_TYPES, ORDERED, ON_TEAM)
FOR_EACH(SHMEMI_ARITHMETIC_TYPES, ARITHMETIC, GENERIC)
FOR_EACH(SHMEMI_OLD_INTEGER_TYPES, BITWISE, ON_SET)
FOR_EACH(SHMEMI_OLD_ORDERED_TYPES, ORDERED, ON_SET)
FOR_EACH(SHMEMI_OLD_ARITHMETIC_TYPES, ARITHMETIC, ON_SET)

TEST(complex_numbers_multiply_as_such) {
  CHECK_REDUCTION(double complex, 1 + pe * I, all * next, ON_TEAM(_complexd, _prod));
}

#define SCANS(unused, T, N)                                                                                        \
  TEST(scans##N) {                                                                                                 \
    static T source, dest = 77;                                                                                    \
    source = me + 1;                                                                                               \
    CHECK(shmem##N##_sum_exscan(SHMEM_TEAM_WORLD, &dest, &source, 1) == 0 && dest == (T)(me * (me + 1) / 2));      \
    CHECK(shmem_sum_inscan(SHMEM_TEAM_WORLD, &source, &source, 1) == 0 && source == (T)((me + 1) * (me + 2) / 2)); \
  }
FOR_EACH(SHMEMI_ARITHMETIC_TYPES, SCANS, )

TEST(long_arrays_are_scanned_and_reduced_in_place) {
  enum { kCount = 50001 };
  long* values = shmem_malloc(kCount * sizeof *values);
  int (*const calls[])(shmem_team_t, long*, const long*, size_t) = {shmem_long_sum_exscan, shmem_long_sum_inscan,
                                                                    shmem_long_sum_reduce};
  const long summed[] = {me, me + 1, npes};
  for (int call = 0; call < 3; ++call) {
    for (long i = 0; i < kCount; ++i) values[i] = i + me;
    CHECK(calls[call](SHMEM_TEAM_WORLD, values, values, kCount) == 0);
    const long n = summed[call];
    for (long i = 0; i < kCount; ++i) CHECK(values[i] == n * i + n * (n - 1) / 2);
  }
  shmem_free(values);
}

TEST(no_elements_need_no_addresses) {
  CHECK(shmem_broadcastmem(SHMEM_TEAM_WORLD, NULL, NULL, 0, 0) == 0);
  CHECK(shmem_collectmem(SHMEM_TEAM_WORLD, NULL, NULL, 0) == 0 &&
        shmem_fcollectmem(SHMEM_TEAM_WORLD, NULL, NULL, 0) == 0);
  CHECK(shmem_alltoallmem(SHMEM_TEAM_WORLD, NULL, NULL, 0) == 0);
  CHECK(shmem_alltoallsmem(SHMEM_TEAM_WORLD, NULL, NULL, 2, 2, 0) == 0);
  CHECK(shmem_int_sum_reduce(SHMEM_TEAM_WORLD, NULL, NULL, 0) == 0);
}

TEST(the_even_and_the_odd_pes_are_separate_active_sets) {
  static int64_t source[kMostPes], dest[2 * kMostPes];
  const int start = me % 2, size = (npes - start + 1) / 2, position = me / 2;
  for (int i = 0; i < size; ++i) source[i] = 100 * me + i;
  dest[0] = -1;
  shmem_broadcast64(dest, source, 1, size - 1, start, 1, size, sync_words);
  CHECK(dest[0] == (position == size - 1 ? -1 : 100 * (start + 2 * size - 2)));
  shmem_fcollect64(dest, source, 1, start, 1, size, sync_words);
  for (int i = 0; i < size; ++i) CHECK(dest[i] == 100 * (start + 2 * i));
  shmem_collect32(dest, source, position == size - 1 ? 2 : 0, start, 1, size, sync_words);
  CHECK(dest[0] == 100 * (start + 2 * size - 2));
  shmem_alltoall64(dest, source, 1, start, 1, size, sync_words);
  for (int i = 0; i < size; ++i) CHECK(dest[i] == 100 * (start + 2 * i) + position);
  shmem_alltoalls64(dest, source, 2, 1, 1, start, 1, size, sync_words);
  for (int i = 0; i < size; ++i) CHECK(dest[2 * i] == 100 * (start + 2 * i) + position);
  shmem_sync(start, 1, size, sync_words);
  CHECK(sync_words[0] == SHMEM_SYNC_VALUE);
}

TEST(barriers_complete_earlier_puts) {
  static int box[2];
  for (int round = 1; round <= 40; ++round) {
    shmem_p(&box[round % 2], round, right);
    if (round > 20) {
      shmem_barrier(0, 0, npes, sync_words);
    } else {
      shmem_barrier_all();
    }
    CHECK(box[round % 2] == round);
  }
}

TEST(min_and_max_propagate_a_nan_from_any_pe) {
  static double mine, least, most;
  for (int pe = 0; pe < npes; ++pe) {
    mine = pe == shmem_my_pe() ? __builtin_nan("") : 1.0;
    feclearexcept(FE_INVALID);
    shmem_double_min_reduce(SHMEM_TEAM_WORLD, &least, &mine, 1);
    shmem_double_max_reduce(SHMEM_TEAM_WORLD, &most, &mine, 1);
    CHECK(!fetestexcept(FE_INVALID));
    CHECK(__builtin_isnan(least) && __builtin_isnan(most));
  }
}
