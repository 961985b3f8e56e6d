/* usage: stalled_disk FOLDER
 * Two ranks resume from their files again and again. Each time, another of rank 0's disk calls stalls inside
 * halyard_checkpoint_restore, and rank 1 is killed as it does. The stall lasts until the restore has answered,
 * which it must within 3 s. */
#define _GNU_SOURCE
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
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
  char thread[16] = "";
  prctl(PR_GET_NAME, thread);
  const int is_restoring = gettid() == getpid() || strcmp(thread, "halyard-disk") == 0;
  if (!is_restoring || calls_until_stall == 0 || --calls_until_stall != 0) return;
  is_stalled = 1;
  const double killed_at = seconds();
  kill(victim, SIGKILL);
  for (; is_stalled; usleep(1000))
    if (seconds() - killed_at > 3) quit("the answer is late");
  usleep(50000); /* so that it goes on during the recovery, or in the next restore */
}

INTERPOSED int mkdirat(int folder, const char* name, mode_t mode) {
  return stall_if_due(), (int)syscall(SYS_mkdirat, folder, name, mode);
}
INTERPOSED int symlinkat(const char* target, int folder, const char* name) {
  return stall_if_due(), (int)syscall(SYS_symlinkat, target, folder, name);
}
INTERPOSED int unlinkat(int folder, const char* name, int flags) {
  return stall_if_due(), (int)syscall(SYS_unlinkat, folder, name, flags);
}
INTERPOSED int faccessat(int folder, const char* name, int mode, int flags) {
  return (void)flags, stall_if_due(), (int)syscall(SYS_faccessat, folder, name, mode);
}
INTERPOSED ssize_t pread(int file, void* into, size_t bytes, off_t offset) {
  struct stat status;
  if (fstat(file, &status) == 0 && status.st_nlink > 0) stall_if_due(); /* the launcher answers in files of memory */
  return syscall(SYS_pread64, file, into, bytes, offset);
}

/* Returns whether the disk stalled. */
static int resume(const char* folder, int rank, int stalled_call, int must_recover) {
  uint64_t state = 0, step = 0;
  halyard_checkpoint checkpoint;
  const halyard_checkpoint_options options = {.size = sizeof options, .directory = folder};
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  must(halyard_checkpoint_add(checkpoint, "state", &state, sizeof state));
  if (must_recover) must(halyard_recover(HALYARD_WORLD));
  calls_until_stall = stalled_call;
  halyard_status status = halyard_checkpoint_restore(checkpoint, &step);
  calls_until_stall = 0;
  const int has_stalled = is_stalled;
  is_stalled = 0;
  if (has_stalled) {
    if (status != HALYARD_PEER_FAILED) quit("the failure was not reported");
    must(halyard_recover(HALYARD_WORLD));
    status = halyard_checkpoint_restore(checkpoint, &step);
  }
  if (status == HALYARD_NO_CHECKPOINT && victim == 0 && !must_recover) {
    state = 100 + rank;
    must(halyard_checkpoint_save(checkpoint, step = 5));
  } else {
    must(status);
  }
  if (state != 100U + rank || step != 5) quit("a wrong state");
  must(halyard_checkpoint_wait(checkpoint));
  must(halyard_checkpoint_destroy(checkpoint));
  return has_stalled;
}

int main(int count, char** arguments) {
  int rank;
  uint32_t incarnation;
  const char* folder = arguments[count - 1];
  must(halyard_init_resilient(NULL));
  must(halyard_rank(&rank));
  must(halyard_incarnation(&incarnation));
  resume(folder, rank, 0, incarnation > 0);
  for (int call = 1, has_stalled = 1;; ++call) {
    const int own[2] = {getpid(), has_stalled};
    int all[4];
    must(halyard_allgather(HALYARD_WORLD, own, all, sizeof own));
    if (!all[1] && rank == 0) printf("%d calls stalled\n", call - 2);
    if (!all[1]) break;
    victim = all[2];
    has_stalled = resume(folder, rank, rank == 0 ? call : 0, 0);
  }
  must(halyard_finalize());
}
