/* After a save, every rank but the first is put out of the job. It restores by hand, and ends with no exit
 * handlers once halyard_is_out has said yes, or with an argument at its first error. */
#include <halyard.h>
#include <stdio.h>
#include <unistd.h>

static halyard_status save_and_resign(halyard_checkpoint checkpoint, int rank) {
  uint64_t step;
  halyard_status status = halyard_checkpoint_restore(checkpoint, &step);
  if (status != HALYARD_NO_CHECKPOINT) return status;
  if ((status = halyard_checkpoint_save(checkpoint, 7)) || (status = halyard_checkpoint_wait(checkpoint)))
    return status;
  halyard_barrier(HALYARD_WORLD); /* which the first to resign may break */
  if (rank != 0) halyard_resign();
  return halyard_barrier(HALYARD_WORLD);
}

int main(int argc, char** argv) {
  (void)argv;
  setvbuf(stdout, NULL, _IOLBF, 0);
  int rank, out = 0;
  uint32_t incarnation;
  halyard_checkpoint checkpoint;
  uint64_t state = 0, step = 0;
  if (halyard_init_resilient(NULL) || halyard_rank(&rank) || halyard_incarnation(&incarnation) ||
      halyard_checkpoint_create(HALYARD_WORLD, NULL, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", &state, sizeof state))
    return 1;

  if (incarnation == 0) state = 100U + (unsigned)rank;
  halyard_status status =
      incarnation == 0 ? save_and_resign(checkpoint, rank) : halyard_checkpoint_restore(checkpoint, &step);
  if (argc > 1 && incarnation == 0 && rank != 0) _exit(1);
  if (halyard_is_out(&out) || out) _exit(1);
  if (status) printf("rank %d ended: %s\n", rank, halyard_status_name(status));
  if (!status) printf("rank %d restored %d %s\n", rank, (int)step, state == 100U + (unsigned)rank ? "right" : "wrong");
  return status || halyard_finalize();
}
