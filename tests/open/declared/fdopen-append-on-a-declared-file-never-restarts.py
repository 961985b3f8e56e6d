#!/usr/bin/python3
"""With fdopen(descriptor, "a") on a declared file, every restart fails."""
import subprocess
import sys
from common import CONTROL, TOP
from programs import job, pkg, put

source = put("p.c", r'''
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static FILE* out; static int file;
static int flush(void* unused) { return out && fflush(out) ? 5 : 0; }
int main(void) {
  int rank; uint32_t incarnation; halyard_checkpoint cp; double time = 0; halyard_status status; uint64_t step;
  halyard_checkpoint_options options = {sizeof options}; options.interval_steps = 4;
  if (halyard_init_resilient(NULL) || halyard_rank(&rank) || halyard_incarnation(&incarnation) ||
      halyard_checkpoint_create(HALYARD_WORLD, &options, &cp) || halyard_checkpoint_add(cp, "time", &time, sizeof time)) return 1;
  if (rank == 0) { if (halyard_file_open_descriptor("out", flush, NULL, &file)) return 1;
    out = fdopen(file, getenv("MODE")); }
  while (halyard_checkpoint_loop(cp, &status, &step))
    for (; step < 12 && !status; step++) {
      if ((status = halyard_checkpoint_step(cp, step))) break;
      if (rank == 0) { fprintf(out, "%d\n", (int)step); }
      status = halyard_barrier(HALYARD_WORLD);
      if (!status && step == 6 && incarnation == 0 && getenv("KILL") && !(status = halyard_checkpoint_wait(cp)) && rank == 1) raise(SIGKILL);
    }
  if (status) return fprintf(stderr, "%s\n", halyard_last_error()->message), 1;
  if (rank == 0) { fflush(out); out = NULL; if (halyard_file_close_descriptor(file)) return 1; }
  return halyard_finalize();
}''')
subprocess.check_call(["cc", source, "-o", TOP + "/p", *pkg("--cflags", "--libs", "halyard")])

ended, folder = job([TOP + "/p"], KILL="1", MODE="w" if CONTROL else "a")
got = open(folder + "/out").read().split()
print(f"status {ended.returncode}:", got, ended.stderr[-400:], sep="\n")
sys.exit(int(ended.returncode != 0 or got != [str(each) for each in range(12)]))
