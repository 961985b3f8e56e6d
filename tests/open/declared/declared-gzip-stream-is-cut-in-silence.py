#!/usr/bin/python3
"""A zlib stream over halyard_file_open_descriptor loses the saved steps with status 0."""
import gzip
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
#include <zlib.h>
static gzFile out; static int file;
static int flush(void* unused) { return getenv("NO_FLUSH") || !out ? 0 : gzflush(out, Z_SYNC_FLUSH) ? 5 : 0; }
int main(void) {
  int rank; uint32_t incarnation; halyard_checkpoint cp; double time = 0; halyard_status status; uint64_t step;
  halyard_checkpoint_options options = {sizeof options}; options.interval_steps = 4;
  if (halyard_init_resilient(NULL) || halyard_rank(&rank) || halyard_incarnation(&incarnation) ||
      halyard_checkpoint_create(HALYARD_WORLD, &options, &cp) || halyard_checkpoint_add(cp, "time", &time, sizeof time)) return 1;
  if (rank == 0) { if (halyard_file_open_descriptor("out.gz", flush, NULL, &file)) return 1;
    out = gzdopen(dup(file), "w"); }
  while (halyard_checkpoint_loop(cp, &status, &step))
    for (; step < 12 && !status; step++) {
      if ((status = halyard_checkpoint_step(cp, step))) break;
      if (rank == 0) { gzprintf(out, "%d\n", (int)step); }
      status = halyard_barrier(HALYARD_WORLD);
      if (!status && step == 6 && incarnation == 0 && getenv("KILL") && !(status = halyard_checkpoint_wait(cp)) && rank == 1) raise(SIGKILL);
    }
  if (status) return fprintf(stderr, "%s\n", halyard_last_error()->message), 1;
  if (rank == 0) { gzclose(out); out = NULL; if (halyard_file_close_descriptor(file)) return 1; }
  return halyard_finalize();
}''')
subprocess.check_call(["cc", source, "-o", TOP + "/p", *pkg("--cflags", "--libs", "halyard"), "-lz"])

shows = False
for variables in {}, {"NO_FLUSH": "1"}:
    ended, folder = job([TOP + "/p"], **variables, **({} if CONTROL else {"KILL": "1"}))
    assert ended.returncode in (0, 65), ended.stderr
    try:
        got = gzip.open(folder + "/out.gz", "rt").read().split()
    except Exception as error:
        got = error
    print(variables, f"status {ended.returncode}:", got)
    shows |= ended.returncode == 0 and got != [str(each) for each in range(12)]
sys.exit(int(shows))
