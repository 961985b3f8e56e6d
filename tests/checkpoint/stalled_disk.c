/* usage: stalled_disk FOLDER
 * Rank 0's disk stalls for 4 s inside halyard_checkpoint_restore, and rank 1 is killed as the stall begins. */
#define _GNU_SOURCE
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static pid_t victim;
static _Atomic double killed_at;

static double seconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

/* It takes the place of the C library's, for the library too. */
__attribute__((visibility("default"))) int mkdirat(int folder, const char* name, mode_t mode) {
  if (victim != 0 && killed_at == 0) {
    killed_at = seconds();
    kill(victim, SIGKILL);
    sleep(4);
  }
  return (int)syscall(SYS_mkdirat, folder, name, mode);
}

int main(int count, char** arguments) {
  int rank;
  pid_t own = getpid(), pids[2];
  uint64_t state = 0, step;
  halyard_checkpoint checkpoint;
  const halyard_checkpoint_options options = {.size = sizeof options, .directory = arguments[count - 1]};
  if (halyard_init(NULL) || halyard_rank(&rank) || halyard_allgather(HALYARD_WORLD, &own, pids, sizeof own) ||
      halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", &state, sizeof state))
    return 1;
  if (rank == 0) victim = pids[1];
  const halyard_status status = halyard_checkpoint_restore(checkpoint, &step);
  if (rank == 1) pause();
  if (killed_at != 0 && seconds() - killed_at > 3) printf("the answer is late: %s\n", halyard_status_name(status));
  fflush(stdout);
  _exit(0);
}
