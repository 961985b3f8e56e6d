/* usage: stalled_rejoin FOLDER write|pread
 * Rank 0's disk stalls in the first such call on a state, and rank 1 is killed as it does. The call goes on only once
 * rank 0 has rejoined, has finished its loop, and has left the library. */
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <halyard.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kCells = 1 << 17, kSteps = 30 };
static uint64_t state[kCells];
static const char* stalling_call;
static _Atomic pid_t victim;
static _Atomic int has_stalled, may_go_on, has_gone_on;
static _Atomic long late_result;

static long transfer(const char* call, long number, int file, uintptr_t bytes, size_t size, off_t offset) {
  const pid_t pid = size >= sizeof state && strcmp(call, stalling_call) == 0 ? atomic_exchange(&victim, 0) : 0;
  if (pid == 0) return syscall(number, file, bytes, size, offset);
  has_stalled = 1;
  kill(pid, SIGKILL);
  while (!may_go_on) usleep(1000);
  late_result = syscall(number, file, bytes, size, offset);
  has_gone_on = 1;
  return late_result;
}

__attribute__((visibility("default"))) ssize_t write(int file, const void* bytes, size_t size) {
  return transfer("write", SYS_write, file, (uintptr_t)bytes, size, 0);
}

__attribute__((visibility("default"))) ssize_t pread(int file, void* bytes, size_t size, off_t offset) {
  return transfer("pread", SYS_pread64, file, (uintptr_t)bytes, size, offset);
}

static halyard_status run_steps(halyard_checkpoint checkpoint, uint64_t step) {
  for (; step < kSteps; ++step) {
    const halyard_status status = halyard_checkpoint_step(checkpoint, step);
    if (status != HALYARD_OK) return status;
    for (int cell = 0; cell < kCells; ++cell) state[cell] += step;
  }
  return HALYARD_OK;
}

static halyard_status run_incarnation(const char* folder) {
  const int pid = getpid();
  int pids[2];
  halyard_checkpoint checkpoint;
  const halyard_checkpoint_options options = {.size = sizeof options, .directory = folder, .interval_steps = 10};
  halyard_status status = halyard_allgather(HALYARD_WORLD, &pid, pids, sizeof pid);
  if (status == HALYARD_OK) status = halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint);
  if (status == HALYARD_OK) status = halyard_checkpoint_add(checkpoint, "state", state, sizeof state);
  if (status != HALYARD_OK) return status;
  if (pid == pids[0] && !has_stalled) victim = pids[1];
  for (uint64_t step = 0; halyard_checkpoint_loop(checkpoint, &status, &step);) status = run_steps(checkpoint, step);
  return status;
}

int main(int count, char** arguments) {
  if (count != 3) return 2;
  stalling_call = arguments[2];
  const halyard_init_options options = {.size = sizeof options, .will_rejoin = 1};
  halyard_status status = halyard_init_resilient(&options);
  if (status == HALYARD_OK) status = run_incarnation(arguments[1]);
  if (status == HALYARD_PEER_FAILED && halyard_rejoin() == HALYARD_OK) status = run_incarnation(arguments[1]);
  if (status != HALYARD_OK || halyard_finalize() != HALYARD_OK) return puts(halyard_last_error()->message), 1;
  if (!has_stalled) return 0;
  for (may_go_on = 1; !has_gone_on;) usleep(1000);
  printf("rejoined with %d; the late call %s\n", (int)state[kCells - 1], late_result > 0 ? "had its memory" : "failed");
  return 0;
}
