#!/usr/bin/env python3
"""A survey runs `./migrate | tee log`. Task 1's program is killed once while it reads its data, before halyard_init, as by the kernel when memory is short.

"A wrapper that exits with 0 cannot hide its program's failure", so that task must run again, or the job must fail.
CONTROL=1 has the kill come just after halyard_init.
"""
import os
import time
from common import CONTROL, Job, compile_c, read, run, sandbox, until, verdict
sandbox()
compile_c("migrate", r"""
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void read_data(void) { /* task 1 is slow the first time, and says who it is */
  if (atoi(getenv("HALYARD_TASK")) != 1 || !access("victim", F_OK)) return;
  FILE* file = fopen("victim", "w");
  fprintf(file, "%d\n", getpid()), fclose(file), sleep(30);
}
int main(int count, char** words) {
  if (count == 1) read_data();
  if (halyard_init(NULL)) return 1;
  if (count > 1) read_data();
  char name[32];
  sprintf(name, "image-%s", getenv("HALYARD_TASK"));
  return fclose(fopen(name, "w")) || halyard_finalize();
}""")
command = ["halyard", "run", "-n", 2, "--tasks", 3, "--ranks-per-task", 1, "--restarts", 3, "--checkpoint-dir", "saved", "--input", "/dev/null",
           "--", "sh", "-c", f"./migrate {'late' * CONTROL} | tee log-$HALYARD_TASK"]
job = Job(*command)
if not until(lambda: (read("victim") or "").endswith("\n"), 30):
    verdict(2, "task 1 did not start: " + job.output)
time.sleep(0.5)
os.kill(int(read("victim")), 9)
status = job.wait(60)
print(job.output)
again, _ = run(*command)
missing = [task for task in range(3) if not os.path.exists(f"image-{task}")]
verdict(int(0 in (status, again) and bool(missing)), f"status {status}, and {again} when run again; tasks with no image: {missing}")
