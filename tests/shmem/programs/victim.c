/* usage: victim FAULT CALL      PE 2 fails while every PE streams puts and the others are in CALL. None of them
 * returns. */
#include <pthread.h>
#include <signal.h>
#include <string.h>

#include "shmem/check.h"

enum { kVictim = 2, kStripBytes = 65536 };

static void* fail_soon(void* fault) {
  sleep_ms(200);
  fprintf(stderr, "fault at %.6f\n", seconds_now());
  raise(strcmp(fault, "stop") == 0 ? SIGSTOP : SIGKILL);
  return NULL;
}

int main(int argc, char** argv) {
  static long lock, word, sum;
  static uint64_t signal;
  static char strip[kStripBytes];
  CHECK(argc == 3);
  shmem_init();
  const int me = shmem_my_pe();
  const char* call = argv[2];
  char* box = shmem_malloc(kStripBytes);
  if (me == kVictim) shmem_set_lock(&lock);
  shmem_barrier_all();

  pthread_t thread;
  const int returns = strcmp(argv[1], "return") == 0;
  if (me == kVictim && returns) {
    fprintf(stderr, "fault at %.6f\n", seconds_now());
    return 0;
  }
  if (me == kVictim) pthread_create(&thread, NULL, fail_soon, argv[1]);

  for (;;) {
    shmem_putmem_nbi(box, strip, kStripBytes, me == kVictim ? 0 : kVictim);
    if (strcmp(call, "barrier") == 0) shmem_barrier_all();
    if (strcmp(call, "reduce") == 0) shmem_sum_reduce(SHMEM_TEAM_WORLD, &sum, &sum, 1);
    if (strcmp(call, "quiet") == 0 || me == kVictim) shmem_quiet();
    if (me == kVictim) continue;
    if (strcmp(call, "atomic") == 0) shmem_atomic_fetch_inc(&word, kVictim);
    if (strcmp(call, "wait") == 0) shmem_wait_until(&word, SHMEM_CMP_NE, 0);
    if (strcmp(call, "signal") == 0) shmem_signal_wait_until(&signal, SHMEM_CMP_NE, 0);
    if (strcmp(call, "lock") == 0) shmem_set_lock(&lock);
    while (strcmp(call, "test") == 0 && !shmem_test(&word, SHMEM_CMP_NE, 0)) continue;
  }
}
