#!/usr/bin/env python3
"""A survey declares its model with --input. Its tasks are short, and have no checkpoint. The model is overwritten while the survey runs.

The job must not end with 0 and tasks of both models. Nor may the same command, once the model has been put back.
CONTROL=1 gives each task a checkpoint object.
"""
import os
import time
from common import CONTROL, Job, compile_c, read, run, sandbox, until, verdict, write
sandbox()
compile_c("shot", r"""
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char** words) {
  int model = 0;
  uint64_t step;
  halyard_checkpoint checkpoint;
  halyard_status status = 0;
  if (halyard_init_resilient(NULL) || fscanf(fopen("model", "r"), "%d", &model) != 1) return 1;
  if (count > 1 && (halyard_checkpoint_create(HALYARD_WORLD, NULL, &checkpoint) || halyard_checkpoint_add(checkpoint, "model", &model, sizeof model))) return 1;
  while (count > 1 && halyard_checkpoint_loop(checkpoint, &status, &step)) continue;
  if (status) return fprintf(stderr, "%s\n", halyard_last_error()->message), 1;
  usleep(300000);
  char name[32];
  sprintf(name, "image-%s", getenv("HALYARD_TASK"));
  FILE* image = fopen(name, "w");
  return fprintf(image, "%d", model) < 0 || fclose(image) || halyard_finalize();
}""")
write("model", "1500")
time.sleep(0.2)
command = ["halyard", "run", "-n", 1, "--tasks", 8, "--ranks-per-task", 1, "--checkpoint-dir", "saved", "--input", "model", "--", "./shot",
           *["saves"] * CONTROL]


def models():
    return [read(f"image-{task}") for task in range(8)]


job = Job(*command)
if not until(lambda: os.path.exists("image-2"), 30):
    verdict(2, "the survey did not get going: " + job.output)
write("new", "2500"), os.replace("new", "model")
first, at_first = job.wait(60), models()
print(job.output)
write("model", "1500")
time.sleep(0.2)
second, _ = run(*command)
is_wrong = (first == 0 and len(set(at_first)) > 1) or (second == 0 and set(models()) != {"1500"})
verdict(int(is_wrong), f"status {first}, and {second} with the model put back; the images are of the models {models()}")
