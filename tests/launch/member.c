/* A rank for the launcher's tests. It joins the job, says who it is, does what its argument says, and leaves.
 *
 *   hello             nothing
 *   steps FILE        steps until FILE exists, and exits with status 9 if a call fails
 *   resilient FILE    the same, and leaves SIGTERM to the launcher
 *   groups FILE       as steps, but in groups of four ranks
 *   rejoin FILE [S]   as steps, but calls halyard_rejoin after a failure, S seconds later
 *   chatty            prints many lines, and steps once; it fails if a standard descriptor can be written to
 *   fragile           steps until a call fails, and exits with status 9
 *   stubborn          steps until a call fails, and then never exits
 *   nested            the same, having made a group of its own within the world; after a restart rank 1 is killed
 *   abort N           the last rank aborts the job with status N, and the others never exit
 *   quit FILE         steps until FILE exists; then the last rank aborts with status 42, and the others step on
 *   desert            the last rank exits with status 0 and without finalizing
 *   desert-once FILE  the same, but after a restart all step until FILE exists
 *   no-finalize       every rank exits with status 0 and without finalizing, rank 0 long after the rest
 *   quick-exit        every rank calls _exit(0) without finalizing
 *   init-fails FILE SIGN  halyard_init fails; the rank makes the file SIGN, and exits with status 0 once FILE exists
 *   crash-again       rank 1 is killed as soon as it has joined, and the others step
 *   crash, give-up    the last rank is killed, or exits with status 3
 */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "halyard.h"

static int rank;
static int ranks;
static int rejoins_after = -1; /* seconds */
static uint32_t incarnation;
static halyard_group group = HALYARD_WORLD;
static int64_t sum_of_ranks; /* in the group */

static int failed(halyard_status status) {
  if (status != HALYARD_OK) fprintf(stderr, "rank %d: %s\n", rank, halyard_last_error()->message);
  return status != HALYARD_OK;
}

static void require(halyard_status status) {
  if (failed(status)) exit(9);
}

static void introduce(void) {
  int host = 0;
  require(halyard_rank(&rank));
  require(halyard_size(&ranks));
  require(halyard_host_of(rank, &host));
  require(halyard_incarnation(&incarnation));
  sum_of_ranks = (int64_t)ranks * (ranks - 1) / 2;
  printf("rank %d of %d on host %d, incarnation %u\n", rank, ranks, host, incarnation);
}

static void join(int resilient) {
  const halyard_init_options options = {.size = sizeof options, .will_rejoin = rejoins_after >= 0};
  require(resilient ? halyard_init_resilient(&options) : halyard_init(&options));
  introduce();
}

/* Sums the ranks' numbers, and their wishes to stop. */
static halyard_status step(const char* stop_file, int* stop) {
  const int64_t mine[2] = {rank, stop_file && access(stop_file, F_OK) == 0};
  int64_t sums[2] = {0, 0};
  const halyard_status status = halyard_allreduce(group, mine, sums, 2, HALYARD_INT64, HALYARD_SUM);
  if (status != HALYARD_OK) return status;
  if (sums[0] != sum_of_ranks) abort();
  *stop = sums[1] > 0;
  usleep(2000);
  return HALYARD_OK;
}

static void step_until(const char* stop_file) {
  for (int stop = 0, fresh = 1; !stop;) {
    const halyard_status status = step(stop_file, &stop);
    if (status == HALYARD_OK && fresh) printf("rank %d is stepping as %d\n", rank, (int)getpid());
    fresh = failed(status);
    if (!fresh) continue;
    if (status != HALYARD_PEER_FAILED || rejoins_after < 0) exit(9);
    sleep((unsigned)rejoins_after);
    require(halyard_rejoin());
    introduce();
  }
}

static void step_until_failure(void) {
  int stop = 0;
  require(step(NULL, &stop));
  printf("rank %d is stepping\n", rank);
  while (!failed(step(NULL, &stop))) continue;
}

static double seconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

static void abort_and_time_it(void) {
  printf("rank %d is aborting\n", rank);
  const double began = seconds();
  require(halyard_abort(42));
  printf("the abort took %f s\n", seconds() - began);
}

int main(int argc, char** argv) {
  const char* mode = argc > 1 ? argv[1] : "hello";
  setvbuf(stdout, NULL, _IOLBF, BUFSIZ);
  if (strcmp(mode, "init-fails") == 0 && failed(halyard_init(NULL))) {
    fclose(fopen(argv[3], "w"));
    while (access(argv[2], F_OK) != 0) usleep(1000);
    return 0;
  }
  const int resilient = strcmp(mode, "resilient") == 0;
  if (strcmp(mode, "rejoin") == 0) rejoins_after = argc > 3 ? atoi(argv[3]) : 0;
  join(resilient);
  if (strcmp(mode, "steps") == 0 || resilient || rejoins_after >= 0) {
    step_until(argv[2]);
  } else if (strcmp(mode, "groups") == 0) {
    const int first = rank / 4 * 4;
    const int members[4] = {first, first + 1, first + 2, first + 3};
    sum_of_ranks = 4 * first + 6;
    require(halyard_group_create(members, 4, 0, &group));
    step_until(argv[2]);
    printf("rank %d has finished\n", rank);
  } else if (strcmp(mode, "chatty") == 0) {
    for (int standard = 0; standard < 3; ++standard)
      if (write(standard, "x", 1) == 1) return 4;
    for (int line = 0; line < 2000; ++line) printf("line %d\n", line);
    int stop = 0;
    require(step(NULL, &stop));
  } else if (strcmp(mode, "fragile") == 0) {
    step_until_failure();
    return 9;
  } else if (strcmp(mode, "stubborn") == 0) {
    step_until_failure();
    for (;;) pause();
  } else if (strcmp(mode, "nested") == 0) {
    halyard_group nested;
    require(halyard_group_create_within(HALYARD_WORLD, &rank, 1, 0, &nested));
    if (incarnation > 0 && rank == 1) raise(SIGKILL);
    step_until_failure();
    for (;;) pause();
  } else if (strcmp(mode, "abort") == 0) {
    if (rank < ranks - 1)
      for (;;) pause();
    require(halyard_abort(atoi(argv[2])));
    return 5;
  } else if (strcmp(mode, "quit") == 0) {
    step_until(argv[2]);
    rank == ranks - 1 ? abort_and_time_it() : step_until_failure();
    return 9;
  } else if (strcmp(mode, "desert") == 0 && rank == ranks - 1) {
    return 0;
  } else if (strcmp(mode, "desert-once") == 0) {
    if (rank == ranks - 1 && incarnation == 0) return 0;
    step_until(argv[2]);
  } else if (strcmp(mode, "no-finalize") == 0) {
    if (rank == 0) usleep(1500000);
    return 0;
  } else if (strcmp(mode, "quick-exit") == 0) {
    _exit(0);
  } else if (strcmp(mode, "crash") == 0 && rank == ranks - 1) {
    raise(SIGKILL);
  } else if (strcmp(mode, "crash-again") == 0) {
    if (rank == 1) raise(SIGKILL);
    step_until(NULL);
  } else if (strcmp(mode, "give-up") == 0 && rank == ranks - 1) {
    return 3;
  }
  require(halyard_finalize());
  return 0;
}
