#!/usr/bin/env python3
"""A solver has the usual handler for SIGTERM: it leaves its checkpoint loop at the next step, by exit(0), and does not finalize. The survey is
stopped as systemd or Slurm stops it, by SIGTERM to the launcher and to the ranks. The same command then resumes it.

The launcher had notice, and the rank left an open loop, so that task is not done. CONTROL=1 signals only the launcher, which passes the signal on.
"""
import signal
import os
import time
from common import CONTROL, Job, compile_c, read, run, sandbox, until, verdict
sandbox()
compile_c("solve", r"""
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static volatile sig_atomic_t must_stop;
static void on_sigterm(int number) { must_stop = 1; }
int main(void) {
  uint64_t step, state = 0;
  halyard_checkpoint checkpoint;
  halyard_status status;
  const halyard_checkpoint_options options = {.size = sizeof options, .interval_steps = 10};
  signal(SIGTERM, on_sigterm);
  if (halyard_init_resilient(NULL) || halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", &state, sizeof state))
    return 1;
  while (halyard_checkpoint_loop(checkpoint, &status, &step))
    for (; step < 40 && !status; step++) {
      if (must_stop) exit(0);
      status = halyard_checkpoint_step(checkpoint, step);
      if (step == 15) { FILE* file = fopen("pid", "w"); fprintf(file, "%d\n", getpid()), fclose(file); }
      for (int i = 0; i < (step == 15 ? 20 : 1); i++) usleep(50000);
    }
  char name[32];
  sprintf(name, "image-%s", getenv("HALYARD_TASK"));
  return status || fclose(fopen(name, "w")) || halyard_finalize();
}""")
command = ["halyard", "run", "-n", 1, "--tasks", 2, "--ranks-per-task", 1, "--restarts", 3, "--checkpoint-dir", "saved", "--input", "/dev/null", "--",
           "./solve"]
job = Job(*command)
if not until(lambda: (read("pid") or "").endswith("\n"), 30):
    verdict(2, "the survey did not get going: " + job.output)
job.process.send_signal(signal.SIGTERM)
if not CONTROL:
    time.sleep(0.1), os.kill(int(read("pid")), signal.SIGTERM)
first = job.wait(60)
print(job.output)
second, _ = run(*command)
missing = [task for task in range(2) if not os.path.exists(f"image-{task}")]
verdict(int(second == 0 and bool(missing)), f"the jobs end with {first} and {second}, and these tasks have no image: {missing}")
