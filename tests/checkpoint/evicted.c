/* After a save, every rank but the first is put out of the job while it still runs.
 * Each rank prints the step that it has restored from then on, and checks its state.
 * With an argument, rank 1 stops after the loop instead. */
#include <halyard.h>
#include <signal.h>
#include <stdio.h>

int main(int argc, char** argv) {
  (void)argv;
  setvbuf(stdout, NULL, _IOLBF, 0);
  int rank;
  uint32_t incarnation;
  halyard_checkpoint checkpoint;
  uint64_t state = 0, step;
  if (halyard_init_resilient(NULL) || halyard_rank(&rank) || halyard_incarnation(&incarnation) ||
      halyard_checkpoint_create(HALYARD_WORLD, NULL, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", &state, sizeof state))
    return 1;

  halyard_status status;
  while (halyard_checkpoint_loop(checkpoint, &status, &step)) {
    if (step > 0) {
      printf("rank %d restored %d %s\n", rank, (int)step, state == 100U + (unsigned)rank ? "right" : "wrong");
      continue;
    }
    state = 100U + (unsigned)rank;
    if ((status = halyard_checkpoint_save(checkpoint, 7)) || (status = halyard_checkpoint_wait(checkpoint))) continue;
    halyard_barrier(HALYARD_WORLD); /* which the first to resign may break */
    if (argc == 1 && rank != 0 && incarnation == 0) halyard_resign();
    status = halyard_barrier(HALYARD_WORLD);
  }
  if (status) printf("rank %d ended: %s\n", rank, halyard_last_error()->message);
  if (argc > 1 && rank == 1 && incarnation == 0) raise(SIGSTOP);
  return status || halyard_finalize();
}
