/* usage: endings HOW [ARGUMENT]      Ends, or makes a child, in the way that HOW names. */
#include <pthread.h>
#include <shmemx.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "shmem/check.h"

enum { PES = 3, BLOCKS = 64, MOST_PAGE_BYTES = 65536 };

static const char* argument;
static long flags[PES];
static long locks[PES];
extern int forks_seen; /* by fork_counter.c */

static void meet(long round) {
  for (int pe = 0; pe < PES; ++pe) shmem_long_atomic_set(&flags[shmem_my_pe()], round, pe);
  shmem_long_wait_until_all(flags, PES, NULL, SHMEM_CMP_GE, round);
  shmem_barrier_all();
}

/* The blocks are of every small size, so one of them is whatever exit has freed. */
static void meet_and_finalize(void) {
  char* blocks[BLOCKS];
  for (int i = 0; i < BLOCKS; ++i) blocks[i] = memset(malloc(8 + 8 * i), 7, 8 + 8 * i);
  meet(2);
  for (int i = 0; i < BLOCKS; ++i) {
    for (int j = 0; j < 8 + 8 * i; ++j) CHECK(((volatile char*)blocks[i])[j] == 7);
    free(blocks[i]);
  }
  shmem_finalize();
}

static void handler_after_init(void) {
  shmem_init();
  atexit(meet_and_finalize);
  meet(1);
}

static void handler_before_init(void) {
  atexit(meet_and_finalize);
  shmem_init();
  meet(1);
}

static void quick_exit_after_finalize(void) {
  shmem_init();
  shmem_finalize();
  if (shmem_my_pe() == 0) _exit(0);
}

/* The word is in the heap, which must not be wiped under the wait. */
static void* wait_for_ever(void* word) {
  shmem_long_atomic_set(&flags[0], 1, shmem_my_pe());
  shmem_long_wait_until(word, SHMEM_CMP_EQ, 0);
  _exit(8);
}

static void* add_for_ever(void* unused) {
  for (;;) shmem_long_atomic_fetch_inc(&flags[2], 0);
  return unused;
}

static void threads_in_calls(void) {
  pthread_t thread;
  shmem_init();
  long* word = shmem_malloc(sizeof *word);
  *word = 1;
  CHECK(pthread_create(&thread, NULL, wait_for_ever, word) == 0 &&
        pthread_create(&thread, NULL, add_for_ever, NULL) == 0);
  shmem_long_wait_until(&flags[0], SHMEM_CMP_NE, 0);
  shmem_barrier_all();
}

/* PE 1 makes calls that go on succeeding, and PE 2 makes none. */
static void global_exit_with_files(void) {
  shmem_init();
  FILE* file = fopen(argument, "a");
  CHECK(file && fprintf(file, "PE %d\n", shmem_my_pe()) > 0);
  shmem_barrier_all();
  if (shmem_my_pe() == 0) shmem_global_exit(0);
  for (;; sleep_ms(1))
    if (shmem_my_pe() == 1) shmem_long_g(&flags[0], 2);
}

static void poll_a_dead_pes_lock(void) {
  long* lock = &locks[atoi(argument)];
  shmemx_set_failure_mode(SHMEMX_FAILURE_RETURNS);
  shmem_init();
  if (shmemx_incarnation() == 0) {
    if (shmem_my_pe() == 2) {
      shmem_set_lock(lock);
      for (int pe = 0; pe < 2; ++pe) shmem_long_atomic_set(&flags[2], 1, pe);
      shmem_long_wait_until_all(flags, 2, NULL, SHMEM_CMP_NE, 0);
      _exit(9);
    }
    shmem_long_wait_until(&flags[2], SHMEM_CMP_NE, 0);
    shmem_long_atomic_set(&flags[shmem_my_pe()], 1, 2);
    for (const double began = seconds_now(); shmemx_failed_pe() < 0; sleep_ms(1))
      CHECK(shmem_test_lock(lock) != 0 && seconds_now() - began < 30);
    puts("it was told");
    exit(1);
  }
  shmem_finalize();
}

/* The second object of each kind may take the first one's memory. */
static void destroyed_handle(void) {
  shmem_team_t teams[2];
  shmem_ctx_t contexts[2];
  shmem_init();
  for (int i = 0; i < 2; ++i) {
    CHECK(shmem_team_split_strided(SHMEM_TEAM_WORLD, 0, 1, 1, NULL, 0, &teams[i]) == 0);
    CHECK(shmem_team_create_ctx(teams[i], 0, &contexts[i]) == 0);
    if (i == 0) shmem_team_destroy(teams[0]);
  }
  if (strcmp(argument, "team") == 0) shmem_team_n_pes(teams[0]);
  if (strcmp(argument, "context") == 0) shmem_ctx_long_p(contexts[0], flags, 1, 0);
  shmem_finalize();
}

static int status_of(pid_t child) {
  int status = -1;
  CHECK(waitpid(child, &status, 0) == child);
  return status;
}

static void fork_with_a_guard_page(void) {
  static char room[2 * MOST_PAGE_BYTES];
  char* guard = room + (MOST_PAGE_BYTES - (uintptr_t)room % MOST_PAGE_BYTES);
  int ends[2];
  shmem_init();
  *guard = 5;
  CHECK(pipe(ends) == 0 && mprotect(guard, 1, PROT_NONE) == 0);
  const pid_t child = fork();
  /* A write from a page that cannot be read fails, where a load would crash. */
  const int is_kept = write(ends[1], guard, 1) == -1 && mprotect(guard, 1, PROT_READ | PROT_WRITE) == 0 && *guard == 5;
  if (child == 0) _exit(!is_kept);
  CHECK(is_kept && status_of(child) == 0);
  shmem_finalize();
}

static void fork_with_a_librarys_handler(void) {
  shmem_init();
  const pid_t child = fork();
  if (child == 0) _exit(forks_seen != 1);
  CHECK(status_of(child) == 0 && forks_seen == 0);
  shmem_finalize();
}

int main(int argc, char** argv) {
  const struct {
    const char* name;
    void (*run)(void);
  } ways[] = {{"handler-after-init", handler_after_init},
              {"handler-before-init", handler_before_init},
              {"quick-exit", quick_exit_after_finalize},
              {"threads-in-calls", threads_in_calls},
              {"global-exit", global_exit_with_files},
              {"dead-lock-holder", poll_a_dead_pes_lock},
              {"destroyed", destroyed_handle},
              {"guard-page", fork_with_a_guard_page},
              {"library-handler", fork_with_a_librarys_handler}};
  argument = argv[argc - 1];
  for (size_t i = 0; i < sizeof ways / sizeof *ways; ++i) {
    if (strcmp(argv[1], ways[i].name) != 0) continue;
    ways[i].run();
    return 0;
  }
  return 2;
}
