/* Two ranks step with followed pointers that swap, and rank 1 is killed once. Each prints its result, or its error.
 * The first argument chooses the program. With a second, nobody is killed. */
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

static const char* program;
static int rank, must_die;
static uint64_t *now, *next;

static int is(const char* name) { return strcmp(program, name) == 0; }

static halyard_status advance(int dies) {
  uint64_t theirs = 1;
  halyard_status status = halyard_barrier(HALYARD_WORLD);
  if (status) return status;
  if (!is("mid-swap") && (status = halyard_get(HALYARD_DEFAULT_CONTEXT, &theirs, now, sizeof theirs, 1 - rank)))
    return status;
  *next = 3 * *now + theirs;
  uint64_t* const spare = now;
  now = next;
  if (!is("mid-swap")) next = spare;
  if (dies) raise(SIGKILL);
  if ((status = halyard_barrier(HALYARD_WORLD))) return status;
  next = spare;
  return HALYARD_OK;
}

static halyard_status shot(const char* name, uint64_t steps, uint64_t fatal_step) {
  const halyard_checkpoint_options options = {.size = sizeof options, .name = name, .interval_steps = 2};
  halyard_checkpoint checkpoint;
  halyard_status status;
  if ((status = halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint)) ||
      (status = halyard_checkpoint_add_pointer(checkpoint, "now", &now, sizeof *now)) ||
      (status = halyard_checkpoint_add_pointer(checkpoint, "next", &next, sizeof *next)))
    return status;
  *now = 1U + (unsigned)rank;
  for (uint64_t step; halyard_checkpoint_loop(checkpoint, &status, &step);) {
    for (; step < steps && !status; ++step) {
      if ((status = halyard_checkpoint_step(checkpoint, step)) || (status = halyard_checkpoint_wait(checkpoint))) break;
      status = advance(must_die && step == fatal_step);
    }
  }
  return status ? status : halyard_checkpoint_destroy(checkpoint);
}

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  program = argv[1];
  uint32_t incarnation;
  void* levels;
  if (halyard_init_resilient(NULL) || halyard_rank(&rank) || halyard_incarnation(&incarnation) ||
      halyard_alloc(2 * sizeof *now, 0, &levels))
    return 2;
  now = levels, next = now + 1;
  must_die = argc == 2 && rank == 1 && incarnation == 0;

  if (is("skipped-shot") && incarnation == 0) {
    if (shot("first", 3, UINT64_MAX)) return 2;
    halyard_barrier(HALYARD_WORLD);
    if (must_die) raise(SIGKILL);
  }
  const halyard_status status = shot("second", 9, 4);
  if (status) {
    printf("refused: %s\n", halyard_last_error()->message);
    return halyard_abort(3), 3;
  }
  printf("rank %d has %llu\n", rank, (unsigned long long)*now);
  return halyard_finalize() != HALYARD_OK;
}
