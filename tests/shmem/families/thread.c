#include <pthread.h>

#include "family.h"

enum { kThreads = 3, kRounds = 30 };

static void in_threads(void* (*body)(void*)) {
  pthread_t threads[kThreads];
  for (intptr_t i = 0; i < kThreads; ++i) CHECK(pthread_create(&threads[i], NULL, body, (void*)i) == 0);
  for (int i = 0; i < kThreads; ++i) pthread_join(threads[i], NULL);
}

static void* pass_tokens(void* argument) {
  static uint64_t arrived[kThreads];
  static long box[kThreads][kRounds];
  const intptr_t thread = (intptr_t)argument;
  shmem_ctx_t ctx = SHMEM_CTX_DEFAULT;
  if (thread > 0) CHECK(shmem_ctx_create(SHMEM_CTX_PRIVATE, &ctx) == 0);
  for (long round = 0; round < kRounds; ++round) {
    const long token = round + 100 * thread;
    shmem_put_signal(ctx, &box[thread][round], &token, 1, &arrived[thread], 1, SHMEM_SIGNAL_ADD, right);
    shmem_ctx_fence(ctx);
    shmem_signal_wait_until(&arrived[thread], SHMEM_CMP_GT, round);
    CHECK(box[thread][round] == token);
  }
  if (thread > 0) shmem_ctx_destroy(ctx);
  return NULL;
}

TEST(threads_wait_for_their_own_signals) { in_threads(pass_tokens); }

static shmem_team_t twins[kThreads];

static void* reduce_on_own_team_and_set(void* argument) {
  static long sums[kThreads], sync_words[kThreads][SHMEM_SYNC_SIZE];
  const intptr_t thread = (intptr_t)argument;
  long* sum = &sums[thread];
  sleep_ms((thread + me) % kThreads * 5); /* so that the PEs start their threads' collectives in different orders */
  for (long round = 0; round < kRounds / 3; ++round) {
    *sum = thread + round;
    shmem_long_sum_to_all(sum, sum, 1, 0, 0, npes, NULL, sync_words[thread]);
    shmem_team_t child;
    CHECK(shmem_team_split_strided(twins[thread], 0, 1, npes, NULL, 0, &child) == 0);
    CHECK(shmem_sum_reduce(child, sum, sum, 1) == 0 && *sum == (thread + round) * npes * npes);
    shmem_team_destroy(child);
  }
  return NULL;
}

TEST(threads_run_collectives_on_the_same_pes_at_once) {
  for (int i = 0; i < kThreads; ++i)
    CHECK(shmem_team_split_strided(SHMEM_TEAM_WORLD, 0, 1, npes, NULL, 0, &twins[i]) == 0);
  in_threads(reduce_on_own_team_and_set);
  for (int i = 0; i < kThreads; ++i) shmem_team_destroy(twins[i]);
}

static void* wake_or_wait(void* argument) {
  static int by_atomic, by_store;
  if (argument == 0) {
    sleep_ms(30); /* each pause is longer than a wait stays awake */
    shmem_atomic_set(&by_atomic, 1, me);
    sleep_ms(30);
    __atomic_store_n(&by_store, 1, __ATOMIC_RELEASE);
  }
  shmem_wait_until(&by_atomic, SHMEM_CMP_EQ, 1);
  shmem_wait_until(&by_store, SHMEM_CMP_EQ, 1);
  return NULL;
}

TEST(one_thread_wakes_the_others) { in_threads(wake_or_wait); }

/* Each word flips between 0 and -1, so only a half-written one is positive. The first is always so. */
enum { kFlips = 1 << 15 };
static long flips[1 + kFlips];
static int flips_over;

static void* look_for_half_words(void* unused) {
  static size_t indices[1 + kFlips];
  while (!__atomic_load_n(&flips_over, __ATOMIC_RELAXED))
    CHECK(shmem_long_test_some(flips, 1 + kFlips, indices, NULL, SHMEM_CMP_GT, 0) == 1);
  return unused;
}

TEST(test_some_sees_no_half_word_while_another_thread_reads_a_long_put) {
  static long sources[2][kFlips];
  memset(sources[1], 0xff, sizeof sources[1]);
  flips[0] = 1;
  pthread_t looker;
  if (me == 0) CHECK(pthread_create(&looker, NULL, look_for_half_words, NULL) == 0);
  int turn = 0;
  for (const double end = seconds_now() + 1; me == 1 && seconds_now() < end; turn ^= 1) {
    shmem_long_put(flips + 1, sources[turn], kFlips, 0);
    shmem_fence();
  }
  shmem_barrier_all();
  __atomic_store_n(&flips_over, 1, __ATOMIC_RELAXED);
  if (me == 0) pthread_join(looker, NULL);
}
