#!/usr/bin/env python3
"""Each task's script sends its program's output through a compressor by bash's process substitution: `./solve > >(xz >shot-N.xz)`. No fault is made.

The same line gives a whole file in a terminal, and under mpirun or mpiexec. If the job ends with 0, each file must be whole.
CONTROL=1 writes the same as a pipeline, `./solve | xz >shot-N.xz`.
"""
import lzma
import time
from common import CONTROL, compile_c, read, run, sandbox, verdict, write
sandbox()
compile_c("solve", r"""
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
int main(void) {
  if (halyard_init(NULL)) return 1;
  for (int i = 0; i < 100000; i++) printf("%d %ld\n", i, random());
  return halyard_finalize();
}""")
write("task.sh", "./solve | xz >shot-$HALYARD_TASK.xz\n" if CONTROL else "./solve > >(xz >shot-$HALYARD_TASK.xz)\n")
status, output = run("halyard", "run", "-n", 2, "--tasks", 4, "--ranks-per-task", 1, "--checkpoint-dir", "saved", "--", "bash", "task.sh")
time.sleep(5)  # a compressor that was spared may finish


def lines(task):
    try:
        return lzma.decompress(read(f"shot-{task}.xz", "rb")).count(b"\n")
    except lzma.LZMAError:
        return "cut short"


found = [lines(task) for task in range(4)]
verdict(int(status == 0 and found != [100000] * 4), f"status {status}, and the four files' lines are {found}")
