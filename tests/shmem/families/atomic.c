#include "family.h"

#define STANDARD(unused, T, N)                                                 \
  TEST(counts_exactly##N) {                                                    \
    static T counter, own[3];                                                  \
    T old[3];                                                                  \
    shmem##N##_atomic_inc(&counter, 0);                                        \
    shmem_ctx##N##_atomic_add(SHMEM_CTX_DEFAULT, &counter, 10, 0);             \
    CHECK(shmem##N##_atomic_fetch_add(&own[1], -3, right) == 0);               \
    CHECK(shmem_atomic_fetch_inc(&own[1], right) == (T)-3);                    \
    CHECK(shmem_atomic_compare_swap(&own[1], 1, 9, right) == (T)-2);           \
    CHECK(shmem##N##_atomic_compare_swap(&own[1], -2, 40, right) == (T)-2);    \
    shmem##N##_atomic_fetch_inc_nbi(&old[0], &own[1], right);                  \
    shmem_quiet();                                                             \
    shmem_atomic_fetch_add_nbi(SHMEM_CTX_DEFAULT, &old[1], &own[1], 2, right); \
    shmem_quiet();                                                             \
    shmem##N##_atomic_compare_swap_nbi(&old[2], &own[1], 43, 50, right);       \
    shmem_barrier_all();                                                       \
    CHECK(old[0] == 40 && old[1] == 41 && old[2] == 43);                       \
    CHECK(own[0] == 0 && own[1] == 50 && own[2] == 0);                         \
    CHECK(counter == (T)(me == 0 ? 11 * npes : 0));                            \
  }
FOR_EACH(SHMEMI_AMO_TYPES, STANDARD, )

#define EXTENDED(unused, T, N)                                 \
  TEST(swaps##N) {                                             \
    static T word;                                             \
    T old[2];                                                  \
    shmem##N##_atomic_set(&word, (T)1.5, right);               \
    shmem_fence();                                             \
    CHECK(shmem##N##_atomic_swap(&word, -7, right) == (T)1.5); \
    CHECK(shmem_atomic_fetch(&word, right) == (T)-7);          \
    shmem_atomic_swap_nbi(&old[0], &word, 3, right);           \
    shmem_quiet();                                             \
    shmem##N##_atomic_fetch_nbi(&old[1], &word, right);        \
    shmem_quiet();                                             \
    CHECK(old[0] == (T)-7 && old[1] == 3);                     \
  }
FOR_EACH(SHMEMI_EXTENDED_AMO_TYPES, EXTENDED, )

#define BITWISE(unused, T, N)                                     \
  TEST(bits##N) {                                                 \
    static T word[3] = {12, 12, 12};                              \
    T old[3];                                                     \
    shmem##N##_atomic_and(&word[0], 10, right);                   \
    shmem##N##_atomic_or(&word[1], 10, right);                    \
    shmem##N##_atomic_xor(&word[2], 10, right);                   \
    shmem_quiet();                                                \
    CHECK(shmem_atomic_fetch_or(&word[0], 9, right) == 8);        \
    CHECK(shmem_atomic_fetch_xor(&word[1], 3, right) == 14);      \
    CHECK(shmem_atomic_fetch_and(&word[2], 3, right) == 6);       \
    shmem##N##_atomic_fetch_xor_nbi(&old[0], &word[0], 3, right); \
    shmem##N##_atomic_fetch_and_nbi(&old[1], &word[1], 7, right); \
    shmem##N##_atomic_fetch_or_nbi(&old[2], &word[2], 6, right);  \
    shmem_barrier_all();                                          \
    CHECK(old[0] == 9 && old[1] == 13 && old[2] == 2);            \
    CHECK(word[0] == 10 && word[1] == 5 && word[2] == 6);         \
  }
FOR_EACH(SHMEMI_BITWISE_AMO_TYPES, BITWISE, )

#define DEPRECATED(unused, T, N)                                                                 \
  TEST(deprecated_names##N) {                                                                    \
    static T word;                                                                               \
    shmem##N##_set(&word, 5, right);                                                             \
    shmem_fence();                                                                               \
    shmem##N##_add(&word, 10, right);                                                            \
    shmem##N##_inc(&word, right);                                                                \
    shmem_quiet();                                                                               \
    CHECK(shmem##N##_fadd(&word, 2, right) == 16 && shmem##N##_finc(&word, right) == 18);        \
    CHECK(shmem##N##_cswap(&word, 19, 1, right) == 19 && shmem##N##_swap(&word, 2, right) == 1); \
    CHECK(shmem_finc(&word, right) == 2 && shmem##N##_fetch(&word, right) == 3);                 \
  }
FOR_EACH(SHMEMI_SIGNED, DEPRECATED, )

TEST(shmem_swap_is_a_function_on_longs_for_programs_older_than_c11) {
  static long word = 1;
  CHECK((shmem_swap)(&word, 2, right) == 1 && shmem_g(&word, right) == 2);
}

TEST(a_blocking_fetch_follows_the_callers_own_updates_without_a_fence) {
  static long word;
  for (long i = 1; i <= 100; ++i) {
    shmem_atomic_inc(&word, right);
    CHECK(shmem_atomic_fetch(&word, right) == i);
  }
}

TEST(no_ticket_is_drawn_twice) {
  enum { kEach = 100 };
  long* next = shmem_calloc(1, sizeof *next);
  int* drawn = shmem_calloc(kEach * npes, sizeof *drawn);
  for (int i = 0; i < kEach; ++i) shmem_atomic_inc(&drawn[shmem_atomic_fetch_inc(next, 0)], npes - 1);
  shmem_barrier_all();
  for (int i = 0; me == npes - 1 && i < kEach * npes; ++i) CHECK(drawn[i] == 1);
  shmem_free(drawn);
  shmem_free(next);
}
