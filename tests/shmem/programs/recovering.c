/* Outlives three crashes: of a lock's holder, of PE 0 among collectives, and of PE 1 among them. After each,
 * the lock must exclude and the teams and active sets must add up. */
#include <shmemx.h>
#include <signal.h>
#include <stdbool.h>

#include "shmem/check.h"

enum { kRounds = 12, kCrashes = 3, kStripWords = 4096 };

static long lock, counter, attempt, sum, sync_words[SHMEM_SYNC_SIZE];
static long* forgotten_lock; /* only the first PE to crash has ever used it */
static long* strip;
static uint64_t arrived;
static shmem_team_t row, column;
static shmem_ctx_t row_context;
static int me, npes;

static bool failed(void) { return shmemx_failed_pe() >= 0; }

static bool count_under_lock(int round) {
  shmem_set_lock(&lock);
  if (attempt == 0 && round == 3 && me == 1) {
    shmem_set_lock(forgotten_lock);
    sleep_ms(50); /* so that the others queue */
    raise(SIGKILL);
  }
  const long count = shmem_g(&counter, npes - 1);
  if (failed()) return false;
  shmem_p(&counter, count + 1, npes - 1);
  shmem_clear_lock(&lock);
  return !failed();
}

static bool exchange_in_row(int round) {
  long mine[kStripWords];
  for (int i = 0; i < kStripWords; ++i) mine[i] = attempt * 1000 + round;
  const int next = (shmem_team_my_pe(row) + 1) % shmem_team_n_pes(row);
  shmem_put_signal(row_context, strip, mine, kStripWords, &arrived, 1, SHMEM_SIGNAL_ADD, next);
  const uint64_t seen = shmem_signal_wait_until(&arrived, SHMEM_CMP_GT, round);
  if (failed()) return false;
  CHECK(seen == (uint64_t)round + 1);
  for (int i = 0; i < kStripWords; ++i) CHECK(strip[i] == mine[i]);
  return true;
}

static bool add_up(int round) {
  const bool crash_is_due = round == 5 && (attempt == 1 || attempt == 2);
  if (crash_is_due && me == 2) {
    /* This PE gives up, and leaves PE 3 in a collective on a team that has no failed member. */
    static int never_set;
    shmem_wait_until(&never_set, SHMEM_CMP_NE, 0);
    return false;
  }
  sum = round;
  if (shmem_sum_reduce(row, &sum, &sum, 1) != 0) return false;
  if (crash_is_due && me == attempt - 1) raise(SIGKILL);
  if (shmem_sum_reduce(column, &sum, &sum, 1) != 0) return false;
  shmem_long_sum_to_all(&sum, &sum, 1, 0, 0, npes, NULL, sync_words);
  if (failed()) return false;
  CHECK(sum == round * npes * npes);
  return true;
}

static bool work(void) {
  counter = 0;
  arrived = 0;
  shmem_barrier_all();
  if (attempt > 0 && !failed()) {
    shmem_set_lock(forgotten_lock);
    if (!failed()) shmem_clear_lock(forgotten_lock);
  }
  for (int round = 0; round < kRounds; ++round) {
    if (failed() || !count_under_lock(round) || !exchange_in_row(round) || !add_up(round)) return false;
  }
  shmem_barrier_all();
  return !failed();
}

/* Returns the number of the next attempt, which a replacement learns from the others. */

int main(void) {
  shmemx_set_failure_mode(SHMEMX_FAILURE_RETURNS);
  shmem_init();
  me = shmem_my_pe();
  npes = shmem_n_pes();
  forgotten_lock = shmem_calloc(1, sizeof *forgotten_lock);
  strip = shmem_malloc(kStripWords * sizeof *strip);
  CHECK(npes % 2 == 0 && shmem_team_split_2d(SHMEM_TEAM_WORLD, 2, NULL, 0, &row, NULL, 0, &column) == 0);
  CHECK(shmem_team_create_ctx(row, 0, &row_context) == 0);

  attempt = shmemx_incarnation();
  if (!work()) {
    CHECK(failed());
    return 1;
  }
  CHECK(attempt == kCrashes && shmem_g(&counter, npes - 1) == kRounds * npes);

  shmem_team_t made_later;
  CHECK(shmem_team_split_strided(row, 0, 1, 2, NULL, 0, &made_later) == 0 && shmem_team_sync(made_later) == 0);
  shmem_finalize();
  if (me == 0) puts("recovered");
  return 0;
}
