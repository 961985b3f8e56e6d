#!/usr/bin/env python3
"""Each task's script is `./solve && store-the-result`, where the second part takes 3 s. The OpenSHMEM program ends by shmem_global_exit(0). No fault is made.

If the job ends with 0, or the tasks count as done, the results must have been stored. CONTROL=1 has the program call shmem_finalize.
"""
import os
import time
from common import CONTROL, build, run, sandbox, verdict, write
sandbox()
write("solve.c", r"""
#include <shmem.h>
#include <stdio.h>
int main(int count, char** words) {
  shmem_init();
  fclose(fopen(words[1], "w"));
  if (count == 2) shmem_global_exit(0);
  shmem_finalize();
}""")
build("oshcc solve.c -o solve")
write("task.sh", f"./solve scratch-$HALYARD_TASK {'finalize' * CONTROL} && sleep 3 && mv scratch-$HALYARD_TASK image-$HALYARD_TASK\n")
command = ["halyard", "run", "-n", 2, "--tasks", 2, "--ranks-per-task", 1, "--checkpoint-dir", "saved", "--input", "/dev/null", "--", "sh", "task.sh"]
statuses = [run(*command)[0], run(*command)[0]]
time.sleep(4)
missing = [task for task in range(2) if not os.path.exists(f"image-{task}")]
verdict(int(0 in statuses and bool(missing)), f"two jobs end with {statuses}, and these tasks have no result: {missing}")
