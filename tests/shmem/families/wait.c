#include "family.h"

#define TYPED(unused, T, N)                                                                                            \
  TEST(compares_as##N) {                                                                                               \
    static T word;                                                                                                     \
    CHECK(!shmem##N##_test(&word, SHMEM_CMP_NE, 0));                                                                   \
    shmem_sync_all();                                                                                                  \
    shmem_p(&word, -1, right);                                                                                         \
    shmem##N##_wait_until(&word, SHMEM_CMP_EQ, -1);                                                                    \
    const int is_signed = (T)-1 < 1;                                                                                   \
    CHECK(shmem_test(&word, SHMEM_CMP_LT, 1) == is_signed && shmem_test(&word, SHMEM_CMP_GT, 1) != is_signed);         \
    CHECK(shmem_test(&word, SHMEM_CMP_LE, -1) && shmem_test(&word, SHMEM_CMP_GE, -1));                                 \
    CHECK(!shmem_test(&word, SHMEM_CMP_LT, -1) && !shmem_test(&word, SHMEM_CMP_GT, -1));                               \
  }                                                                                                                    \
  TEST(sets_of##N) {                                                                                                   \
    static T words[4];                                                                                                 \
    const T values[4] = {9, 5, 9, 6};                                                                                  \
    const int odd[4] = {1, 0, 7, 0}, even[4] = {0, 1, 0, 1};                                                           \
    size_t found[4];                                                                                                   \
    shmem_p(&words[1], 5, right);                                                                                      \
    shmem_p(&words[3], 6, right);                                                                                      \
    CHECK(shmem_wait_until_any(words, 4, NULL, SHMEM_CMP_EQ, 6) == 3);                                                 \
    shmem##N##_wait_until_all(words, 4, odd, SHMEM_CMP_GE, 5);                                                         \
    shmem##N##_wait_until_all_vector(words, 4, odd, SHMEM_CMP_EQ, values);                                             \
    CHECK(shmem_wait_until_any_vector(words, 3, NULL, SHMEM_CMP_EQ, values) == 1);                                     \
    CHECK(shmem_wait_until_some(words, 4, found, NULL, SHMEM_CMP_NE, 0) == 2 && found[0] * found[1] == 3);             \
    CHECK(shmem_wait_until_some_vector(words, 4, found, NULL, SHMEM_CMP_LT, values) == 2 && found[0] + found[1] == 2); \
    CHECK(shmem_test_all(words, 4, even, SHMEM_CMP_EQ, 0) && !shmem_test_all(words, 4, NULL, SHMEM_CMP_EQ, 0));        \
    CHECK(shmem_test_all_vector(words, 4, NULL, SHMEM_CMP_LE, values));                                                \
    CHECK(shmem_test_any(words, 4, even, SHMEM_CMP_NE, 0) == SIZE_MAX);                                                \
    CHECK(shmem_test_any_vector(words, 2, NULL, SHMEM_CMP_GE, values) == 1);                                           \
    CHECK(shmem_test_some(words, 4, found, odd, SHMEM_CMP_GT, 5) == 1 && found[0] == 3);                               \
    CHECK(shmem_test_some_vector(words, 4, found, NULL, SHMEM_CMP_GT, values) == 0);                                   \
  }
FOR_EACH(SHMEMI_WAIT_TYPES, TYPED, )

TEST(an_empty_set_returns_at_once) {
  static int words[2];
  const int none[2] = {1, 1};
  shmem_wait_until_all(words, 2, none, SHMEM_CMP_EQ, 1);
  CHECK(shmem_wait_until_any(words, 2, none, SHMEM_CMP_EQ, 1) == SIZE_MAX);
  CHECK(shmem_wait_until_some(words, 0, NULL, NULL, SHMEM_CMP_EQ, 1) == 0);
  CHECK(shmem_test_all(words, 2, none, SHMEM_CMP_EQ, 1) == 1);
}

TEST(any_comes_to_every_ready_word_even_between_other_calls) {
  static int words[4];
  unsigned seen = 0;
  for (int call = 0; call < 400; ++call) {
    const size_t index = shmem_test_any(words, 4, NULL, SHMEM_CMP_EQ, 0);
    if (call % 4 == 0) seen |= 1U << index;
  }
  CHECK(seen == 15);
}

TEST(the_deprecated_waits_wait_for_a_change) {
  static long wide = 3;
  static short narrow = 3;
  sleep_ms(5);
  shmem_p(&wide, 4, right);
  shmem_p(&narrow, 4, right);
  shmem_wait(&wide, 3);
  shmem_short_wait(&narrow, 3);
  (shmem_wait_until)(&wide, SHMEM_CMP_GT, 3);
  CHECK(wide == 4 && narrow == 4);
}

TEST(a_sleeping_wait_sees_a_store_through_a_pointer) {
  long* word = shmem_calloc(1, sizeof *word);
  long* theirs = shmem_team_ptr(SHMEM_TEAM_SHARED, word, 1);
  const int member = shmem_team_my_pe(SHMEM_TEAM_SHARED);
  if (member == 0 && theirs) {
    sleep_ms(100); /* longer than a wait stays awake */
    __atomic_store_n(theirs, 1, __ATOMIC_RELEASE);
  }
  if (member == 1) shmem_wait_until(word, SHMEM_CMP_EQ, 1);
  shmem_free(word);
}
