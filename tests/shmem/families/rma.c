#include "family.h"

/* Once into a static array by the typed names, and once into the heap by the generic ones on a context. */
#define TYPED(unused, T, N)                                                                  \
  TEST(puts_and_gets##N) {                                                                   \
    static T box[12];                                                                        \
    static uint64_t arrived;                                                                 \
    const T mine[4] = {me + 1, me + 2, me + 3, me + 4};                                      \
    shmem##N##_p(&box[0], mine[0], right);                                                   \
    shmem##N##_put(&box[1], &mine[1], 2, right);                                             \
    shmem##N##_put_nbi(&box[3], &mine[3], 1, right);                                         \
    shmem##N##_iput(&box[4], mine, 2, 3, 2, right);                                          \
    shmem##N##_put_signal(&box[8], mine, 2, &arrived, 1, SHMEM_SIGNAL_ADD, right);           \
    shmem##N##_put_signal_nbi(&box[10], &mine[2], 2, &arrived, 2, SHMEM_SIGNAL_ADD, right);  \
    CHECK(shmem_signal_wait_until(&arrived, SHMEM_CMP_GE, 3) == 3);                          \
    for (int i = 0; i < 4; ++i) CHECK(box[8 + i] == (T)(left + 1 + i));                      \
    shmem_barrier_all();                                                                     \
    for (int i = 0; i < 4; ++i) CHECK(box[i] == (T)(left + 1 + i));                          \
    CHECK(box[4] == (T)(left + 1) && box[5] == 0 && box[6] == (T)(left + 4) && box[7] == 0); \
    T back[8] = {shmem##N##_g(&box[0], right)};                                              \
    shmem##N##_get(&back[1], &box[1], 2, right);                                             \
    shmem##N##_get_nbi(&back[3], &box[3], 1, right);                                         \
    shmem##N##_iget(&back[4], &box[4], 3, 2, 2, right);                                      \
    shmem_quiet();                                                                           \
    for (int i = 0; i < 4; ++i) CHECK(back[i] == mine[i]);                                   \
    CHECK(back[4] == mine[0] && back[5] == 0 && back[7] == mine[3]);                         \
  }                                                                                          \
  TEST(generic_blocks##N) {                                                                  \
    T* box = shmem_calloc(8, sizeof(T));                                                     \
    const T mine[5] = {me + 1, me + 2, 99, me + 3, me + 4};                                  \
    shmem_ctx_t ctx;                                                                         \
    CHECK(shmem_ctx_create(0, &ctx) == 0);                                                   \
    shmem_ibput(ctx, box, mine, 4, 3, 2, 2, right);                                          \
    shmem_p(ctx, &box[7], 7, right);                                                         \
    shmem_ctx_quiet(ctx);                                                                    \
    T back[5] = {0};                                                                         \
    shmem_ibget(back, box, 3, 4, 2, 2, right);                                               \
    for (int i = 0; i < 5; ++i) CHECK(back[i] == (i == 2 ? 0 : mine[i]));                    \
    CHECK(shmem_g(&box[7], right) == 7 && shmem_g(ctx, &box[2], right) == 0);                \
    shmem_ctx_destroy(ctx);                                                                  \
    shmem_free(box);                                                                         \
  }
FOR_EACH(SHMEMI_RMA_TYPES, TYPED, )

#define SIZED(BITS)                                                                        \
  TEST(sized_calls_move_elements_of_##BITS##_bits) {                                       \
    enum { kBytes = BITS / 8 };                                                            \
    static _Alignas(16) char box[6 * kBytes];                                              \
    _Alignas(16) char mine[2 * kBytes], back[2 * kBytes];                                  \
    memset(mine, me + 1, sizeof mine);                                                     \
    shmem_put##BITS(box, mine, 1, right);                                                  \
    shmem_iput##BITS(box + 2 * kBytes, mine, 2, 1, 2, right);                              \
    shmem_barrier_all();                                                                   \
    for (int i = 0; i < 6 * kBytes; ++i) CHECK(box[i] == (i / kBytes % 2 ? 0 : left + 1)); \
    shmem_iget##BITS(back, box, 1, 4, 2, right);                                           \
    CHECK(memcmp(back, mine, sizeof mine) == 0);                                           \
    shmem_get##BITS(back, box + kBytes, 1, right);                                         \
    CHECK(back[kBytes - 1] == 0 && back[kBytes] == me + 1);                                \
  }
SIZED(8)
SIZED(16)
SIZED(32)
SIZED(64)
SIZED(128)

TEST(a_large_unaligned_put_arrives_whole_with_its_signal) {
  enum { kBytes = 3 * 1024 * 1024 + 5 };
  static uint64_t arrived;
  unsigned char* box = shmem_malloc(kBytes + 1);
  unsigned char* mine = malloc(kBytes);
  for (size_t i = 0; i < kBytes; ++i) mine[i] = (i + me) % 251;
  shmem_putmem_signal(box + 1, mine, kBytes, &arrived, 5, SHMEM_SIGNAL_SET, right);
  memset(mine, 0, kBytes);
  shmem_signal_wait_until(&arrived, SHMEM_CMP_EQ, 5);
  for (size_t i = 0; i < kBytes; ++i) CHECK(box[i + 1] == (i + left) % 251);
  shmem_barrier_all();
  shmem_getmem(mine, box + 1, kBytes, right);
  for (size_t i = 0; i < kBytes; ++i) CHECK(mine[i] == (i + me) % 251);
  free(mine);
  shmem_free(box);
}

TEST(signals_need_no_data) {
  static uint64_t sum, set;
  for (int pe = 0; pe < npes; ++pe) shmem_signal_add(&sum, 2, pe);
  shmem_signal_set(SHMEM_CTX_DEFAULT, &set, UINT64_MAX - me, right);
  shmem_putmem_signal(NULL, NULL, 0, &sum, 1, SHMEM_SIGNAL_ADD, right);
  while (shmem_signal_fetch(&sum) != 2 * (uint64_t)npes + 1) continue;
  CHECK(shmem_signal_wait_until(&set, SHMEM_CMP_NE, 0) == UINT64_MAX - left);
}

TEST(no_elements_need_no_addresses) {
  shmem_putmem(NULL, NULL, 0, right);
  shmem_getmem_nbi(NULL, NULL, 0, right);
  shmem_int_iput(NULL, NULL, 1, 1, 0, right);
  shmem_int_ibget(NULL, NULL, 1, 1, 0, 3, right);
  shmem_pe_quiet(NULL, 0);
}

TEST(constants_are_symmetric) {
  static const long table[4] = {5, 6, 7, 8};
  long back[2];
  CHECK(shmem_addr_accessible(table, right) && shmem_g(&table[1], right) == 6);
  shmem_iget(back, table, 1, 3, 2, right);
  CHECK(back[0] == 5 && back[1] == 8 && shmem_atomic_fetch(&table[2], right) == 7);
}

TEST(strides_may_go_backwards) {
  static int box[3];
  shmem_iput(&box[2], ((int[]){1, 2, 3}), -1, 1, 3, right);
  shmem_barrier_all();
  CHECK(box[0] == 3 && box[1] == 2 && box[2] == 1);
}

TEST(a_fence_keeps_a_flag_in_the_heap_behind_static_data) {
  static long data[512];
  long* flag = shmem_calloc(1, sizeof *flag);
  long mine[512];
  for (long round = 1; round <= 20; ++round) {
    for (int i = 0; i < 512; ++i) mine[i] = round;
    shmem_put_nbi(data, mine, 512, right);
    shmem_fence();
    shmem_p(flag, round, right);
    shmem_wait_until(flag, SHMEM_CMP_EQ, round);
    for (int i = 0; i < 512; ++i) CHECK(data[i] == round);
    shmem_barrier_all();
  }
  shmem_free(flag);
}

TEST(a_fence_keeps_a_store_through_a_pointer_behind_a_put) {
  long* word = shmem_calloc(1, sizeof *word);
  for (long round = 1; round <= 20; ++round) {
    shmem_p(word, -1, right);
    shmem_fence();
    long* theirs = shmem_ptr(word, right); /* the first comes after its fence */
    if (theirs)
      __atomic_store_n(theirs, round, __ATOMIC_RELEASE);
    else
      shmem_p(word, round, right);
    shmem_barrier_all();
    CHECK(*word == round);
    shmem_barrier_all();
  }
  shmem_free(word);
}

TEST(pe_quiet_completes_what_a_session_issued) {
  static long box[64];
  shmem_ctx_session_start(SHMEM_CTX_DEFAULT, SHMEM_CTX_SESSION_BATCH, &(shmem_ctx_session_config_t){64},
                          SHMEM_CTX_SESSION_TOTAL_OPS);
  for (int i = 0; i < 64; ++i) shmem_p(&box[i], i + 1, right);
  shmem_ctx_session_stop(SHMEM_CTX_DEFAULT);
  shmem_pe_quiet(&right, 1);
  shmem_sync_all();
  for (int i = 0; i < 64; ++i) CHECK(box[i] == i + 1);
}
