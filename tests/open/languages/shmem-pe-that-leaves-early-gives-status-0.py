#!/usr/bin/python3
"""PE 1 of three returns 0 from main, with no shmem_finalize and before its part of the work. The others have chosen SHMEMX_FAILURE_RETURNS,
are told that it has failed, work on for 3 s, and finalize. The job should fail, or restart. With CONTROL=1 the PE returns 1."""
from common import CONTROL, run, sandbox, verdict, write

sandbox()

write("early.c", r'''
#include <shmemx.h>
#include <stdio.h>
#include <unistd.h>
static long total;
int main(void) {
  shmemx_set_failure_mode(SHMEMX_FAILURE_RETURNS);
  shmem_init();
  if (shmem_my_pe() == 1) return STATUS;
  shmem_long_atomic_add(&total, 1, 0);
  shmem_barrier_all();
  sleep(3); /* the manual allows the PEs one second */
  if (shmem_my_pe() == 0) printf("total %ld of 3, failed PE %d\n", total, shmemx_failed_pe());
  shmem_finalize();
}
''')
if run(f"oshcc -DSTATUS={int(CONTROL)} early.c -o early")[0]:
    verdict(2, "cannot build")
status, output = run("halyard run -n 3 --restarts 1 -- ./early")
verdict(*((1, "status 0, though a PE has left without finalizing and was reported as failed") if status == 0 else (0, f"status {status}")))
