#!/usr/bin/python3
"""A program restores and steps two objects by hand, with `directory_interval_steps`, and leaves them to halyard_finalize. Rank 0 has
freed a few small blocks between making the two, so they lie in another order in its memory. No fault is needed.

The job should end with 0. With CONTROL=1 it ends at a step at which the directory has both objects' latest saves."""
from common import CONTROL, compile_c, run, sandbox, verdict

sandbox()
program = compile_c("two", r'''
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#define MUST(call) if (call) fprintf(stderr, "error: %s\n", halyard_last_error()->message), exit(1)

int main(int words, char** word) {
  static uint64_t state[2];
  static char* volatile lines[512];
  halyard_checkpoint objects[2];
  uint64_t step = 0;
  int rank;
  MUST(halyard_init_resilient(NULL));
  MUST(halyard_rank(&rank));
  for (int line = 0; rank == 0 && line < 512; ++line) lines[line] = malloc(1000); /* as if it read the parameters */
  for (int each = 0; each < 2; ++each) {
    halyard_checkpoint_options options = {.size = sizeof options, .name = each ? "particles" : "fields", .directory = "saved",
                                          .interval_steps = 10, .directory_interval_steps = 100};
    MUST(halyard_checkpoint_create(HALYARD_WORLD, &options, &objects[each]));
    MUST(halyard_checkpoint_add(objects[each], "state", &state[each], 8));
    for (int line = 0; each == 0 && line < 512; ++line) free(lines[line]);
  }
  for (int each = 0; each < 2; ++each) MUST(halyard_checkpoint_restore(objects[each], &step) != HALYARD_NO_CHECKPOINT);
  for (step = 0; step < (uint64_t)atoi(word[1]); ++step)
    for (int each = 0; each < 2; ++each) MUST(halyard_checkpoint_step(objects[each], step));
  printf("the steps are done\n"), fflush(stdout);
  MUST(halyard_finalize());
}
''')
status, output = run("halyard", "run", "-n", 2, "--restarts", 1, "--input", "/dev/null", "--", program, 105 if CONTROL else 125, seconds=30)
if output.count("the steps are done") < 2:
    verdict(2, "the steps were not made")
verdict(int(status != 0), "halyard_finalize has not returned in 30 s" if status is None else f"status {status}")
