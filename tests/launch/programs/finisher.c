/* A rank that matters at its end.
 *
 *   finisher exit N        exits with N after halyard_finalize; `_exit N` skips the exit handlers
 *   finisher die FILE      is killed after halyard_finalize, if it is the first to make the folder FILE
 *   finisher write FILE    rank 0 appends its incarnation to FILE after halyard_finalize, in the first one for ever
 *   finisher late FILE     the same, but finalizes only once FILE exists
 *   finisher early N       before halyard_init raises the signal N, or exits with 3 if N is 0
 *   finisher quit FILE     once FILE exists, rank 2 of the first incarnation aborts with status 7
 *   finisher resign        in the first incarnation rank 1 resigns, the others do at the error, and none exits
 *   finisher save          at SIGTERM takes a second to save
 *   finisher count FILE    counts SIGUSR1 and SIGTERM until FILE exists
 *   finisher slow FILE N   after halyard_finalize removes FILE, waits until it is back, and exits with N;
 *                          it is killed if N is 9, and skips the exit handlers if N is `_exit`
 *   finisher abort FILE    steps until FILE exists, and aborts the job at any error
 */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "halyard.h"

static volatile sig_atomic_t told;

static void note(int signal) { told += signal != 0; }

static void append(const char* path, uint32_t incarnation) {
  do {
    FILE* file = fopen(path, "a");
    if (!file) exit(1);
    fprintf(file, "%u", incarnation);
    fclose(file);
    usleep(20000);
  } while (incarnation == 0);
}

static void step_or_abort(const char* stop_file) {
  for (int64_t stop = 0; !stop; usleep(2000)) {
    const int64_t mine = access(stop_file, F_OK) == 0;
    if (halyard_allreduce(HALYARD_WORLD, &mine, &stop, 1, HALYARD_INT64, HALYARD_SUM) != HALYARD_OK)
      exit(halyard_abort(9) == HALYARD_OK ? 9 : 1);
  }
}

int main(int argc, char** argv) {
  const char* mode = argv[1];
  const char* argument = argv[argc - 1];
  int rank = 0;
  uint32_t incarnation = 0;
  const int counts = strcmp(mode, "count") == 0;
  if (strcmp(mode, "early") == 0) return atoi(argument) > 0 ? raise(atoi(argument)) : 3;
  if (counts) signal(SIGUSR1, note);
  if (counts || strcmp(mode, "save") == 0) signal(SIGTERM, note);
  if (halyard_init(NULL) || halyard_rank(&rank) || halyard_incarnation(&incarnation) || halyard_barrier(HALYARD_WORLD))
    return 9;
  printf("rank %d is stepping as %d\n", rank, (int)getpid());
  if (strcmp(mode, "save") == 0) {
    while (!told) usleep(1000);
    for (int part = 0; part < 10; ++part) usleep(100000);
    puts("saved");
    return 0;
  }
  for (int said = 0; counts && access(argument, F_OK) != 0; usleep(1000))
    while (said < told) printf("signal %d\n", ++said);
  if (strcmp(mode, "resign") == 0 && rank == 1) usleep(500000); /* for the others to leave the barrier */
  if (strcmp(mode, "resign") == 0 && incarnation == 0 && (rank == 1 || halyard_barrier(HALYARD_WORLD)))
    for (told = halyard_resign() == HALYARD_OK; told;) pause();
  if (strcmp(mode, "abort") == 0) step_or_abort(argument);
  const int is_late = strcmp(mode, "late") == 0;
  const int quits = strcmp(mode, "quit") == 0;
  while ((is_late || quits) && access(argument, F_OK) != 0) usleep(1000);
  if (quits && rank == 2 && incarnation == 0) return 7 + (int)halyard_abort(7);
  if (halyard_finalize()) return 9;

  if (strcmp(mode, "slow") == 0) {
    for (unlink(argv[2]); access(argv[2], F_OK) != 0;) usleep(1000);
    if (strcmp(argument, "_exit") == 0) _exit(0);
    return atoi(argument) == SIGKILL ? raise(SIGKILL) : atoi(argument);
  }
  if (strcmp(mode, "exit") == 0) return atoi(argument);
  if (strcmp(mode, "_exit") == 0) _exit(atoi(argument));
  if (strcmp(mode, "die") == 0 && mkdir(argument, 0700) == 0) raise(SIGKILL);
  if ((strcmp(mode, "write") == 0 || is_late) && rank == 0) append(argument, incarnation);
  return 0;
}
