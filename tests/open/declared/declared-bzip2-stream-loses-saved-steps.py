#!/usr/bin/python3
"""libbz2 writes to a FILE from halyard_file_open. One kill loses the saved steps, with status 0."""
import os
import subprocess
import sys
from common import CONTROL, TOP
from programs import job, pkg, put

source = put('z.c', r'''
#include <halyard.h>
#include <bzlib.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
int main(int c, char** v) {
  uint32_t life; uint64_t step, sum = 0; halyard_checkpoint ck; FILE* f; int e;
  const halyard_checkpoint_options o = {.size = sizeof o, .interval_steps = 4};
  if (halyard_init_resilient(NULL) || halyard_incarnation(&life) || halyard_checkpoint_create(HALYARD_WORLD, &o, &ck) ||
      halyard_checkpoint_add(ck, "sum", &sum, sizeof sum) || halyard_file_open("out", &f)) return 1;
  BZFILE* b = BZ2_bzWriteOpen(&e, f, 9, 0, 0);
  halyard_status s;
  while (halyard_checkpoint_loop(ck, &s, &step))
    for (; step < 12 && !s; step++) {
      if ((s = halyard_checkpoint_step(ck, step))) break;
      char line[40]; int n = sprintf(line, "step %d\n", (int)step);
      BZ2_bzWrite(&e, b, line, n);
      if (getenv("KILL") && life == 0 && step == 6) { halyard_checkpoint_wait(ck); raise(SIGKILL); }
    }
  if (b) { BZ2_bzWriteClose(&e, b, 0, NULL, NULL); if (fclose(f)) return 1; }
  return s || halyard_finalize();
}
''')
program = TOP + '/z'
subprocess.check_call(['cc', source, '-o', program, *pkg('--cflags', '--libs', 'halyard'), '-lbz2', '-Wl,-rpath,' + pkg('--variable=libdir', 'halyard')[0]])


def files(folder):
    return {name: open(f"{folder}/{name}", "rb").read() for name in os.listdir(folder) if name[0] != "."}


shows = False
for case in os.environ.get("CASES", 'bzip2').split():
    calm, one = job([program], 1)
    ended, other = job([program], 1, **({} if CONTROL else {"KILL": "1"}))
    assert calm.returncode == 0 and ended.returncode in (0, 65), calm.stderr + ended.stderr
    right, got = files(one), files(other)
    wrong = {name: (right.get(name), got.get(name)) for name in {*right, *got} if right.get(name) != got.get(name)}
    print(f"{case}: status {ended.returncode};", f"calm and restarted differ: {wrong}" if wrong else "the same bytes")
    shows |= ended.returncode == 0 and bool(wrong)
sys.exit(int(shows))
