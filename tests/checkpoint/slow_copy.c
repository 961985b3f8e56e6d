/* usage: slow_copy save|restore
 * Rank 1 is killed as rank 0 begins to copy its large state. The copy is held at the first page until the failure is
 * known, and must then not go on to the last. */
#define _GNU_SOURCE
#include <halyard.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static const size_t kBytes = (size_t)72 << 20;
static char* state;
static size_t page;
static int pids[2];
static _Atomic int has_begun, has_failed, has_reached_the_end;

static void must(halyard_status status) {
  if (status != HALYARD_OK) exit(1);
}

static void on_fault(int number, siginfo_t* fault, void* context) {
  (void)number, (void)context;
  const int is_first = (char*)fault->si_addr < state + page;
  has_reached_the_end |= !is_first;
  has_begun = 1;
  while (!has_failed) usleep(1000);
  mprotect(is_first ? state : state + kBytes - page, page, PROT_READ | PROT_WRITE);
}

static void* kill_rank_1(void* nothing) {
  const int victim = 1;
  while (!has_begun) usleep(1000);
  kill(pids[victim], SIGKILL);
  while (halyard_quiet_ranks(HALYARD_DEFAULT_CONTEXT, &victim, 1) == HALYARD_OK) usleep(1000);
  has_failed = 1;
  return nothing;
}

static void hold_the_copy(void) {
  pthread_t killer;
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO}, NULL);
  mprotect(state, page, PROT_NONE);
  mprotect(state + kBytes - page, page, PROT_NONE);
  pthread_create(&killer, NULL, kill_rank_1, NULL);
}

int main(int count, char** arguments) {
  const int restores = strcmp(arguments[count - 1], "save") != 0, pid = getpid();
  int rank;
  uint64_t step;
  halyard_checkpoint checkpoint;
  page = (size_t)getpagesize();
  state = mmap(NULL, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  must(halyard_init_resilient(NULL));
  must(halyard_rank(&rank));
  must(halyard_checkpoint_create(HALYARD_WORLD, NULL, &checkpoint));
  must(halyard_checkpoint_add(checkpoint, "state", state, rank == 0 ? kBytes : page));
  halyard_checkpoint_restore(checkpoint, &step);
  if (restores) must(halyard_checkpoint_save(checkpoint, 1)), must(halyard_checkpoint_wait(checkpoint));
  must(halyard_allgather(HALYARD_WORLD, &pid, pids, sizeof pid));
  if (rank == 0) hold_the_copy();
  const halyard_status status =
      restores ? halyard_checkpoint_restore(checkpoint, &step) : halyard_checkpoint_save(checkpoint, 1);
  if (rank != 0) return pause();
  printf("%s, and the copy %s\n", halyard_status_name(status), has_reached_the_end ? "went on" : "stopped");
  return 1;
}
