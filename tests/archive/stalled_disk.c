/* usage: stalled_disk FOLDER [stall]
 * Two ranks resume from their files in one incarnation after another. In each, the next of rank 0's disk calls stalls
 * inside halyard_checkpoint_restore, and rank 1 is killed as it does. The stall lasts until the restore has answered,
 * which it must within 3 s. Without `stall` they only save. */
#define _GNU_SOURCE
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define INTERPOSED __attribute__((visibility("default"))) /* in place of the C library's, for the library too */

static _Atomic pid_t victim;
static _Atomic int calls_until_stall, is_stalled;

static void quit(const char* why) {
  printf("%s\n", why);
  fflush(stdout);
  halyard_abort(1);
  _exit(1);
}

static void must(halyard_status status) {
  if (status != HALYARD_OK) quit(halyard_last_error()->message);
}

static double seconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

static void stall_if_due(void) {
  if (calls_until_stall == 0 || --calls_until_stall != 0) return;
  is_stalled = 1;
  const double killed_at = seconds();
  kill(victim, SIGKILL);
  for (; is_stalled; usleep(1000))
    if (seconds() - killed_at > 3) quit("the answer is late");
  usleep(50000); /* so that it goes on while the process exits */
}

INTERPOSED int mkdirat(int folder, const char* name, mode_t mode) {
  return stall_if_due(), (int)syscall(SYS_mkdirat, folder, name, mode);
}
INTERPOSED int fsync(int file) { return stall_if_due(), (int)syscall(SYS_fsync, file); }
INTERPOSED int unlinkat(int folder, const char* name, int flags) {
  return stall_if_due(), (int)syscall(SYS_unlinkat, folder, name, flags);
}
INTERPOSED ssize_t pread(int file, void* into, size_t bytes, off_t offset) {
  struct stat status;
  if (fstat(file, &status) == 0 && status.st_nlink > 0) stall_if_due(); /* the launcher answers in files of memory */
  return syscall(SYS_pread64, file, into, bytes, offset);
}

int main(int count, char** arguments) {
  setenv("HALYARD_SAME_WORK", "on", 0); /* the last argument only asks for the faults */
  const int pid = getpid(), only_saves = count == 2;
  int rank, pids[2];
  uint32_t incarnation;
  uint64_t state = 0, step = 0;
  halyard_checkpoint checkpoint;
  const halyard_checkpoint_options options = {.size = sizeof options, .directory = arguments[1]};
  must(halyard_init_resilient(NULL));
  must(halyard_rank(&rank));
  must(halyard_incarnation(&incarnation));
  must(halyard_allgather(HALYARD_WORLD, &pid, pids, sizeof pid));
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  must(halyard_checkpoint_add(checkpoint, "state", &state, sizeof state));
  victim = pids[1];
  calls_until_stall = rank == 0 && !only_saves ? (int)incarnation + 1 : 0;
  const halyard_status status = halyard_checkpoint_restore(checkpoint, &step);
  calls_until_stall = 0;
  if (is_stalled) {
    if (status != HALYARD_PEER_FAILED) quit("the failure was not reported");
    is_stalled = 0;
    return 1;
  }
  if (only_saves) state = 100 + rank;
  must(only_saves ? halyard_checkpoint_save(checkpoint, step = 5) : status);
  if (state != 100U + rank || step != 5) quit("a wrong state");
  must(halyard_checkpoint_wait(checkpoint));
  if (rank == 0) printf("%u calls stalled\n", incarnation);
  must(halyard_finalize());
}
