/* usage: stalled_destroy FOLDER SECONDS
 * Rank 0's disk stalls for so long in a save, and rank 1 is killed as it does. Rank 0 then destroys the object, which
 * must return within 3 s. */
#define _GNU_SOURCE
#include <halyard.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Atomic pid_t victim;
static _Atomic int is_late;
static unsigned seconds;

static void must(halyard_status status) {
  if (status != HALYARD_OK) puts(halyard_last_error()->message), fflush(stdout), halyard_abort(2);
}

__attribute__((visibility("default"))) int fsync(int file) {
  const pid_t pid = atomic_exchange(&victim, 0);
  if (pid != 0) kill(pid, SIGKILL);
  for (unsigned slept = 1; pid != 0 && slept <= seconds; ++slept) sleep(1), is_late = slept > 3;
  return (int)syscall(SYS_fsync, file);
}

int main(int count, char** arguments) {
  if (count != 3) return 2;
  seconds = (unsigned)atoi(arguments[2]);
  const int pid = getpid();
  int pids[2];
  uint64_t state = 0, step = 0;
  halyard_checkpoint checkpoint;
  const halyard_checkpoint_options options = {.size = sizeof options, .directory = arguments[1]};
  must(halyard_init_resilient(NULL));
  must(halyard_allgather(HALYARD_WORLD, &pid, pids, sizeof pid));
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  must(halyard_checkpoint_add(checkpoint, "state", &state, sizeof state));
  if (halyard_checkpoint_restore(checkpoint, &step) != HALYARD_NO_CHECKPOINT) halyard_abort(2);
  if (pid == pids[0]) victim = pids[1];
  (void)halyard_checkpoint_save(checkpoint, 1);
  const halyard_status waited = halyard_checkpoint_wait(checkpoint);
  if (waited != HALYARD_PEER_FAILED) halyard_abort(2);
  (void)halyard_checkpoint_destroy(checkpoint);
  puts(is_late ? "the destruction has waited for the disk" : "destroyed in time");
  return 1;
}
