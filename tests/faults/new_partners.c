/* usage: new_partners STAGE...
 * For each stage, every rank prints a line and waits for SIGUSR1. Then ranks 1 and $PARTNER, which are no neighbours in
 * the world's tree, make a `group`, a `put` or `connect`; or all ranks `save` a checkpoint, or pass a `barrier`; or
 * rank 1 crashes, and the others `rejoin`, or all start again and `finalize`. Each prints the status. */
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void* word;

static halyard_status run(const char* stage, int rank, halyard_checkpoint checkpoint) {
  if (strcmp(stage, "barrier") == 0) return halyard_barrier(HALYARD_WORLD);
  if (strcmp(stage, "rejoin") == 0 || strcmp(stage, "finalize") == 0) {
    if (rank == 1) raise(SIGKILL);
    halyard_barrier(HALYARD_WORLD);
    if (strcmp(stage, "finalize") == 0) _exit(1);
    const halyard_status status = halyard_rejoin();
    return status ? status : halyard_barrier(HALYARD_WORLD);
  }
  const int pair[] = {1, atoi(getenv("PARTNER"))};
  const int is_of_pair = rank == pair[0] || rank == pair[1];
  halyard_group group;
  if (strcmp(stage, "put") == 0) {
    const halyard_status status = rank == 1 ? halyard_put(NULL, word, &rank, sizeof rank, pair[1]) : HALYARD_OK;
    return status ? status : halyard_quiet(NULL);
  }
  if (strcmp(stage, "connect") == 0) return is_of_pair ? halyard_connect(pair, 2) : HALYARD_OK;
  if (strcmp(stage, "group") == 0) return is_of_pair ? halyard_group_create(pair, 2, 0, &group) : HALYARD_OK;
  const halyard_status status = halyard_checkpoint_save(checkpoint, 1);
  return status ? status : halyard_checkpoint_wait(checkpoint);
}

static halyard_status report(int rank, const char* stage, halyard_status status) {
  printf("rank %d after %s: %s\n", rank, stage, halyard_status_name(status));
  return status;
}

int main(int count, char** arguments) {
  sigset_t go;
  sigemptyset(&go);
  sigaddset(&go, SIGUSR1);
  sigprocmask(SIG_BLOCK, &go, NULL);
  setvbuf(stdout, NULL, _IOLBF, 0);

  static char state[4096];
  int rank, number;
  uint64_t step;
  halyard_checkpoint checkpoint;
  uint32_t incarnation;
  const halyard_init_options options = {.size = sizeof options, .will_rejoin = strcmp(arguments[1], "rejoin") == 0};
  if (halyard_init(&options) || halyard_rank(&rank) || halyard_incarnation(&incarnation)) return 1;
  if (incarnation != 0 && strcmp(arguments[1], "finalize") == 0) return report(rank, "finalize", halyard_finalize());
  if (incarnation != 0) return halyard_barrier(HALYARD_WORLD);
  if (halyard_checkpoint_create(HALYARD_WORLD, NULL, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", state, sizeof state) ||
      halyard_checkpoint_restore(checkpoint, &step) != HALYARD_NO_CHECKPOINT)
    return 1;
  if (strcmp(arguments[1], "put") == 0 && halyard_alloc(sizeof(int), 0, &word)) return 1;
  for (int stage = 1; stage < count; ++stage) {
    printf("%d before %s\n", getpid(), arguments[stage]);
    sigwait(&go, &number);
    report(rank, arguments[stage], run(arguments[stage], rank, checkpoint));
  }
  pause();
}
