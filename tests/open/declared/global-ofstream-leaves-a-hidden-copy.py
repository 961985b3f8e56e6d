#!/usr/bin/python3
"""No fault. A declared file that a global destructor or an exit handler closes leaves a hidden full copy after a good job."""
import os
import subprocess
import sys
from common import CONTROL, TOP
from programs import job, pkg, put

source = put("p.cc", r'''
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <halyard/ofstream.hpp>
static halyard::ofstream report;
int main(void) {
  int rank; uint32_t incarnation; halyard_checkpoint cp; double time = 0; halyard_status status; uint64_t step;
  halyard_checkpoint_options options = {sizeof options}; options.interval_steps = 4;
  if (halyard_init_resilient(NULL) || halyard_rank(&rank) || halyard_incarnation(&incarnation) ||
      halyard_checkpoint_create(HALYARD_WORLD, &options, &cp) || halyard_checkpoint_add(cp, "time", &time, sizeof time)) return 1;
  if (rank == 0) { report.open("report.txt"); }
  while (halyard_checkpoint_loop(cp, &status, &step))
    for (; step < 12 && !status; step++) {
      if ((status = halyard_checkpoint_step(cp, step))) break;
      if (rank == 0) { report << step << "\n"; }
      status = halyard_barrier(HALYARD_WORLD);
      if (!status && step == 6 && incarnation == 0 && getenv("KILL") && !(status = halyard_checkpoint_wait(cp)) && rank == 1) raise(SIGKILL);
    }
  if (status) return fprintf(stderr, "%s\n", halyard_last_error()->message), 1;
  if (rank == 0) { if (getenv("CLOSE")) report.close(); }
  return halyard_finalize();
}''')
subprocess.check_call(["c++", source, "-o", TOP + "/p", *pkg("--cflags", "--libs", "halyard")])

ended, folder = job([TOP + "/p"], **({"CLOSE": "1"} if CONTROL else {}))
assert ended.returncode == 0, ended.stderr
print(left := os.listdir(folder))
sys.exit(int(left != ["report.txt"]))
