/* patterned FILE: steps until FILE exists. Its state, input and output are full of patterns that a capture would show.
 * It aborts the job with status 3 if a restored state or rank 0's input is not what it should be. */
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kLines = 8192, kLineBytes = 32 };
static char state[kLines][kLineBytes], expected[kLines][kLineBytes];
static int rank;

static void require(halyard_status status) {
  if (status != HALYARD_OK) fprintf(stderr, "rank %d: %s\n", rank, halyard_last_error()->message), exit(9);
}

static void judge(int is_right, const char* what) {
  if (!is_right) fprintf(stderr, "rank %d: wrong %s\n", rank, what), halyard_abort(3), exit(3);
}

static void fill(char (*lines)[kLineBytes], uint64_t step) {
  memset(lines, 0, sizeof state);
  for (int line = 0; line < kLines; ++line)
    snprintf(lines[line], kLineBytes, "state-pattern %x", (unsigned)(step * 7919 + rank * kLines + line));
}

static void read_input(void) {
  int count = 0;
  for (int number = 0; scanf(" input-pattern %d", &number) == 1; ++count) judge(number == count, "input");
  printf("read %d lines\n", count);
}

int main(int argc, char** argv) {
  uint32_t incarnation = 0;
  halyard_checkpoint checkpoint;
  const halyard_checkpoint_options options = {.size = sizeof options, .description = "patterned", .interval_steps = 5};
  require(halyard_init_resilient(NULL));
  require(halyard_rank(&rank));
  require(halyard_incarnation(&incarnation));
  if (rank == 0) read_input();
  fill(state, 0);
  require(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  require(halyard_checkpoint_add(checkpoint, "state", state, sizeof state));
  halyard_status status = HALYARD_OK;
  for (uint64_t step; halyard_checkpoint_loop(checkpoint, &status, &step);) {
    fill(expected, step);
    judge(memcmp(state, expected, sizeof state) == 0, "state");
    printf("rank %d runs from step %d in incarnation %u\n", rank, (int)step, incarnation);
    for (int64_t stops = 0; !stops && !status; usleep(10000)) {
      if ((status = halyard_checkpoint_step(checkpoint, step))) break;
      printf("output-pattern %d %d\n", rank, (int)step);
      fill(state, ++step);
      stops = argc > 1 && access(argv[1], F_OK) == 0;
      status = halyard_allreduce(HALYARD_WORLD, &stops, &stops, 1, HALYARD_INT64, HALYARD_SUM);
    }
  }
  require(status);
  require(halyard_finalize());
}
