#!/usr/bin/env python3
"""Every launcher of a job on three hosts is given `--allow-missing` and the same file as its standard input, which rank 0 reads. Host 0 never comes,
and a spare takes its place.

The job should run, since the spare has the file. CONTROL=1 has host 2 be the missing one.
"""
from common import CONTROL, Job, compile_c, sandbox, verdict, write
sandbox()
program = compile_c("reader", r"""
#include <halyard.h>
#include <stdio.h>
int main(void) {
  int rank, value = 0;
  if (halyard_init(NULL) || halyard_rank(&rank)) return 1;
  if (rank == 0 && scanf("%d", &value) == 1) printf("read %d\n", value);
  return halyard_finalize();
}""")
write("parameters", "42\n")
places = ["--host-index 1", f"--host-index {0 if CONTROL else 2}", "--spare"]
jobs = [Job("sh", "-c", f"exec halyard run -n 3 --hosts 3 {place} --rendezvous 127.0.0.1:7000 --restarts 3 --allow-missing -- {program} <parameters",
            HALYARD_SECRET="a secret that is long enough", HALYARD_STARTUP_TIMEOUT="20s") for place in places]
statuses = [job.wait(70) for job in jobs]
print(output := "".join(job.output for job in jobs))
verdict(int(statuses != [0] * 3 or "read 42" not in output), f"statuses {statuses}, and rank 0 {'read' if 'read 42' in output else 'did not get'} its input")
