/* An adjoint iteration in one checkpoint loop: its steps count up to 50 and down again, four times. The state says how
 * far it has come. It appends what it sees to the file RECORD, with the steps made so far in place of the step, and
 * idles once it has saved the place that the file HOLD names. */
#include <fcntl.h>
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int rank, record;
static void say(const char* kind, uint64_t made) {
  dprintf(record, "0 %d 0 0 %d main %s %lu 0\n", rank, getpid(), kind, (unsigned long)made);
}
static void must(halyard_status status) {
  if (status) fprintf(stderr, "error: %s\n", halyard_last_error()->message), exit(1);
}
static int is_held(uint64_t made) {
  long at = -1;
  FILE* file = fopen(getenv("HOLD"), "r");
  if (file && fscanf(file, "%*s %ld", &at) != 1) at = -1;
  if (file) fclose(file);
  return at == (long)made;
}

int main(void) {
  static uint64_t made;
  record = open(getenv("RECORD"), O_WRONLY | O_APPEND);
  must(halyard_init_resilient(NULL)), must(halyard_rank(&rank));
  halyard_checkpoint checkpoint;
  must(halyard_checkpoint_create(
      HALYARD_WORLD, &(halyard_checkpoint_options){.size = sizeof(halyard_checkpoint_options), .interval_steps = 10},
      &checkpoint));
  must(halyard_checkpoint_add(checkpoint, "made", &made, sizeof made));
  halyard_status status = HALYARD_OK;
  for (uint64_t step; halyard_checkpoint_loop(checkpoint, &status, &step);) {
    say("restored", made);
    for (; made < 400 && !status; made++) {
      step = made % 100 <= 50 ? made % 100 : 100 - made % 100;
      if ((status = halyard_checkpoint_step(checkpoint, step)) || (status = halyard_checkpoint_wait(checkpoint))) break;
      if (rank == 0 && is_held(made)) say("held", made);
      while (is_held(made)) usleep(20000);
      status = halyard_barrier(HALYARD_WORLD);
    }
  }
  must(status), say("result", made), must(halyard_finalize());
}
