/* usage: lifecycle HOW      Starts and ends in the way that HOW names. */
#include <halyard.h>
#include <mpp/shmem.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include "shmem/check.h"

static int box;

static int is_initialized(void) {
  int initialized = -1;
  shmem_query_initialized(&initialized);
  return initialized;
}

static void pass_round(int value) {
  shmem_p(&box, value, (shmem_my_pe() + 1) % shmem_n_pes());
  shmem_wait_until(&box, SHMEM_CMP_EQ, value);
}

static void again(void) {
  for (int round = 1; round <= 3; ++round) {
    CHECK(!is_initialized());
    shmem_init();
    shmem_init();
    /* The heap has room for one of these, so the last shmem_finalize must free it. */
    char* block = shmem_malloc(48 << 20);
    shmem_team_t team;
    shmem_ctx_t ctx;
    CHECK(block && shmem_team_split_strided(SHMEM_TEAM_WORLD, 0, 1, shmem_n_pes(), NULL, 0, &team) == 0);
    CHECK(shmem_team_create_ctx(team, 0, &ctx) == 0);
    shmem_finalize();
    CHECK(is_initialized() && shmem_g(ctx, block, 0) == 0 && shmem_team_sync(team) == 0);
    pass_round(round);
    shmem_finalize();
  }
}

static void inside_halyard(void) {
  CHECK(halyard_init(NULL) == HALYARD_OK);
  for (int round = 1; round <= 2; ++round) {
    shmem_init();
    pass_round(round);
    shmem_finalize();
  }
  CHECK(halyard_finalize() == HALYARD_OK);
}

/* The library's own block came just before the program's first. What then lies there looks like a notice of
 * shmem_global_exit(7). */
static void outlives_its_job(void) {
  const uintptr_t page = (uintptr_t)sysconf(_SC_PAGESIZE);
  CHECK(halyard_init(NULL) == HALYARD_OK);
  shmem_init();
  char* block = shmem_malloc(8);
  CHECK(halyard_finalize() == HALYARD_OK);
  char* wanted = block - 1 - ((uintptr_t)block - 1) % page;
  uint64_t* words = mmap(wanted, page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(words != MAP_FAILED);
  for (size_t word = 0; word < page / sizeof *words; ++word) words[word] = (uint64_t)1 << 32 | 7;
  sleep_ms(4500);
}

static void implicit(void) {
  start_pes(0);
  start_pes(0);
  if (shmem_my_pe() != 0) return;
  sleep_ms(1500);
  CHECK(shmem_atomic_fetch_inc(&box, 1) == 0); /* PE 1 has returned from main, but must still answer */
}

static void late_to_a_set(void) {
  static long sync_words[SHMEM_SYNC_SIZE];
  shmem_init();
  if (shmem_my_pe() == 1) sleep_ms(7000);
  if (shmem_my_pe() < 2) shmem_barrier(0, 0, 2, sync_words);
  shmem_finalize();
}

static void forks(void) {
  static volatile int inherited = 1;
  shmem_init();
  if (shmem_my_pe() == 0) {
    const pid_t child = fork();
    if (child == 0) exit(inherited++ - 1);
    int status = -1;
    CHECK(waitpid(child, &status, 0) == child && status == 0 && inherited == 1);
  }
  pass_round(1);
  shmem_finalize();
}

static void forks_with_exit_handler(void) {
  shmem_init();
  atexit(shmem_finalize);
  const pid_t child = fork();
  if (child == 0) exit(7);
  int status = -1;
  CHECK(waitpid(child, &status, 0) == child && WIFEXITED(status) && WEXITSTATUS(status) == 7);
  pass_round(1);
}

static void maps_variables(void) {
  shmem_init();
  pass_round(1);
  const int* theirs = shmem_ptr(&box, 1 - shmem_my_pe());
  CHECK(theirs && *theirs == 1);
  shmem_finalize();
}

/* Only PE 1 has a limit on its address space, which leaves room for no other PE's heap. */
static void uneven_limit(void) {
  const struct rlimit limit = {(rlim_t)30 << 30, (rlim_t)30 << 30};
  const char* rank = getenv("HALYARD_RANK");
  if (rank && atoi(rank) == 1) CHECK(setrlimit(RLIMIT_AS, &limit) == 0);
  shmem_init();
  CHECK(shmem_team_sync(SHMEM_TEAM_SHARED) == 0 && shmem_team_n_pes(SHMEM_TEAM_SHARED) == 1);
  shmem_finalize();
}

static void say_goodbye(void) {
  shmem_finalize();
  printf("PE %d ran its exit handler\n", shmem_my_pe());
  if (shmem_my_pe() != 1) return;
  sleep_ms(getenv("HANDLER_ENDS") ? 2000 : 600000); /* the others must not depend on the caller's being quick to go */
  puts("PE 1 has ended its exit handler");
}

static void global_exit(int status) {
  shmem_init();
  atexit(say_goodbye);
  printf("PE %d was here\n", shmem_my_pe());
  shmem_barrier_all();
  if (shmem_my_pe() == 1) shmem_global_exit(status);
  if (shmem_my_pe() == 2) sleep_ms(600000);
  shmem_wait_until(&box, SHMEM_CMP_NE, 0);
}

static void heap_size(size_t least) {
  shmem_init();
  CHECK(shmem_malloc(least) && !shmem_malloc(64 << 20));
  shmem_finalize();
}

static void misuse(const char* how) {
  int local = 0;
  if (strcmp(how, "early") == 0) shmem_barrier_all();
  shmem_init();
  if (strcmp(how, "stack") == 0) shmem_int_p(&local, 1, 0);
  if (strcmp(how, "pe") == 0) shmem_int_p(&box, 1, shmem_n_pes());
  if (strcmp(how, "free") == 0) shmem_free(&box);
  if (strcmp(how, "set") == 0) shmem_barrier(0, 1, shmem_n_pes() + 1, NULL);
  shmem_finalize();
}

int main(int argc, char** argv) {
  const char* how = argv[1];
  const char* argument = argc > 2 ? argv[2] : "";
  if (strcmp(how, "again") == 0) {
    again();
  } else if (strcmp(how, "inside-halyard") == 0) {
    inside_halyard();
  } else if (strcmp(how, "outlives-its-job") == 0) {
    outlives_its_job();
  } else if (strcmp(how, "implicit") == 0) {
    implicit();
  } else if (strcmp(how, "unfinalized") == 0) {
    shmem_init();
    shmem_barrier_all();
  } else if (strcmp(how, "late-to-a-set") == 0) {
    late_to_a_set();
  } else if (strcmp(how, "forks-with-exit-handler") == 0) {
    forks_with_exit_handler();
  } else if (strcmp(how, "forks") == 0) {
    forks();
  } else if (strcmp(how, "maps-variables") == 0) {
    maps_variables();
  } else if (strcmp(how, "uneven-limit") == 0) {
    uneven_limit();
  } else if (strcmp(how, "global-exit") == 0) {
    global_exit(atoi(argument));
  } else if (strcmp(how, "heap-size") == 0) {
    heap_size(atol(argument));
  } else {
    CHECK(strcmp(how, "misuse") == 0);
    misuse(argument);
  }
  return 0;
}
