#!/usr/bin/env python3
"""A survey declares its model with --input, and each task declares its own gather with halyard_checkpoint_add_input. The user corrects gather 1, and
runs the same command.

The job must redo that task, refuse, or at least say that it has not checked. CONTROL=1 gives the gathers to --input too.
"""
import time
from common import CONTROL, compile_c, read, run, sandbox, verdict, write
sandbox()
compile_c("shot", r"""
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
int main(void) {
  char gather[32], image[32];
  sprintf(gather, "gathers/%s", getenv("HALYARD_TASK")), sprintf(image, "image-%s", getenv("HALYARD_TASK"));
  int value = 0, sum = 0;
  uint64_t step;
  halyard_checkpoint checkpoint;
  halyard_status status;
  const halyard_checkpoint_options options = {.size = sizeof options, .interval_steps = 5};
  if (halyard_init_resilient(NULL) || fscanf(fopen(gather, "r"), "%d", &value) != 1 || halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "sum", &sum, sizeof sum) || halyard_checkpoint_add_input(checkpoint, gather))
    return 1;
  while (halyard_checkpoint_loop(checkpoint, &status, &step))
    for (; step < 20 && !status; step++) status = halyard_checkpoint_step(checkpoint, step), sum += value;
  FILE* file = status ? NULL : fopen(image, "w");
  return !file || fprintf(file, "%d", sum) < 0 || fclose(file) || halyard_finalize();
}""")
write("model", "1500"), [write(f"gathers/{task}", "1") for task in range(3)], time.sleep(0.2)
command = ["halyard", "run", "-n", 2, "--tasks", 3, "--ranks-per-task", 1, "--checkpoint-dir", "saved", "--input", "model", *["--input", "gathers"] * CONTROL,
           "--", "./shot"]
if run(*command)[0] != 0:
    verdict(2, "the first survey failed")
write("gathers/1", "5"), time.sleep(0.2)
status, output = run(*command)
is_silent = all("tasks:" in line for line in output.splitlines())
verdict(int(status == 0 and read("image-1") != "100" and is_silent),
        f"status {status}, {'no' if is_silent else 'a'} message, and task 1's result is {read('image-1')}, for 100")
