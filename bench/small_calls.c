/* Microseconds for small collective calls on one host. Every result is checked.
 *
 *   small_calls CALLS              built with cc -DHALYARD, or with mpicc
 *   small_calls CALLS RANKS        built with cc -DBARE, which forks its own ranks
 *
 * The last is the limit: a flat round on shared memory. Each member writes one line with its call and its word, and
 * reads all the others'. That still finds calls that do not match. */
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { kWarmUp = 1000 };
static int rank, ranks;

static void die(const char* why) { fprintf(stderr, "small_calls: %s\n", why), exit(1); }

#if defined HALYARD
#include <halyard.h>

static void must(halyard_status status) {
  if (status != HALYARD_OK) die(halyard_last_error()->message);
}
static void start(void) { must(halyard_init(NULL)), must(halyard_rank(&rank)), must(halyard_size(&ranks)); }
static void barrier(void) { must(halyard_barrier(HALYARD_WORLD)); }
static void sum(double mine, double* all) {
  must(halyard_allreduce(HALYARD_WORLD, &mine, all, 1, HALYARD_DOUBLE, HALYARD_SUM));
}
static void broadcast(double* word) { must(halyard_broadcast(HALYARD_WORLD, word, sizeof *word, 0)); }
static void finish(void) { must(halyard_finalize()); }

#elif defined BARE
#include <stdatomic.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum Call { kBarrier, kSum, kBroadcast };
/* Two for each member, since another may be one round ahead. */
static struct {
  _Alignas(128) atomic_long round;
  enum Call call;
  double word;
} (*lines)[2];

/* The release of a line's round pairs with the others' acquire of it. */
static double flat_round(enum Call call, double word) {
  static long round;
  const int half = ++round % 2;
  lines[rank][half].call = call, lines[rank][half].word = word;
  atomic_store_explicit(&lines[rank][half].round, round, memory_order_release);
  for (int missing = 1; missing;) { /* it does not stop at the first, so that all the lines are fetched at once */
    missing = 0;
    for (int other = 0; other < ranks; ++other)
      missing |= atomic_load_explicit(&lines[other][half].round, memory_order_acquire) != round;
#ifdef __x86_64__
    if (missing) __builtin_ia32_pause();
#endif
  }
  double total = 0;
  for (int other = 0; other < ranks; ++other) {
    if (lines[other][half].call != call) die("the calls differ");
    total += lines[other][half].word;
  }
  return total;
}

static void start(void) {
  lines = mmap(NULL, ranks * sizeof *lines, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (lines == MAP_FAILED) die("usage: small_calls CALLS RANKS");
  for (pid_t child = 0; rank + 1 < ranks && child == 0; rank += child == 0)
    if ((child = fork()) < 0) die("cannot fork");
}
static void barrier(void) { flat_round(kBarrier, 0); }
static void sum(double mine, double* all) { *all = flat_round(kSum, mine); }
static void broadcast(double* word) { *word = flat_round(kBroadcast, rank == 0 ? *word : 0); }
static void finish(void) { wait(NULL); }

#else
#include <mpi.h>

static void start(void) {
  MPI_Init(NULL, NULL), MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &ranks);
}
static void barrier(void) { MPI_Barrier(MPI_COMM_WORLD); }
static void sum(double mine, double* all) { MPI_Allreduce(&mine, all, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD); }
static void broadcast(double* word) { MPI_Bcast(word, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD); }
static void finish(void) { MPI_Finalize(); }
#endif

static void try_barrier(int number) { (void)number, barrier(); }

static void try_sum(int number) {
  double all = 0;
  sum(number + rank, &all);
  if (all != ranks * (number + (ranks - 1) / 2.0)) die("a wrong sum");
}

static void try_broadcast(int number) {
  double word = rank == 0 ? number : -1;
  broadcast(&word);
  if (word != number) die("a wrong broadcast");
}

/* As a program uses it, so that the root cannot run ahead. */
static void try_broadcast_then_sum(int number) { try_broadcast(number), try_sum(number); }

static double microseconds(void (*call)(int), int calls) {
  struct timespec began, ended;
  for (int number = 0; number < kWarmUp; ++number) call(number);
  clock_gettime(CLOCK_MONOTONIC, &began);
  for (int number = 0; number < calls; ++number) call(number);
  barrier();
  clock_gettime(CLOCK_MONOTONIC, &ended);
  return ((ended.tv_sec - began.tv_sec) * 1e6 + (ended.tv_nsec - began.tv_nsec) * 1e-3) / calls;
}

int main(int count, char** arguments) {
  const int calls = count > 1 ? atoi(arguments[1]) : 0;
  if (calls < 1) die("usage: small_calls CALLS");
  if (count > 2) ranks = atoi(arguments[2]);
  start();
  const double barrier_us = microseconds(try_barrier, calls), sum_us = microseconds(try_sum, calls);
  const double broadcast_us = microseconds(try_broadcast, calls), both_us = microseconds(try_broadcast_then_sum, calls);
  if (rank == 0)
    printf("{\"barrier_us\":%.3f,\"sum_us\":%.3f,\"broadcast_us\":%.3f,\"broadcast_then_sum_us\":%.3f}\n", barrier_us,
           sum_us, broadcast_us, both_us);
  fflush(stdout);
  finish();
}
