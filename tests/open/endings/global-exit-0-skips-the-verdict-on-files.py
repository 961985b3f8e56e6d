#!/usr/bin/env python3
"""The set-up clears the snapshots' folder, and a rank is killed once. The program ends by shmem_global_exit(0), or returns 0 with no halyard_finalize.

The job must not end with 0 and lack snapshots. CONTROL=1 has it finalize."""
import os
from common import CONTROL, build, run, sandbox, verdict, write
sandbox()
write("p.c", r"""
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <shmem.h>
int main(void) {
  int rank; uint32_t incarnation; halyard_checkpoint cp; double time = 0; halyard_status status; uint64_t step;
  halyard_checkpoint_options options = {sizeof options}; options.interval_steps = 4;
  if ((getenv("PLAIN") ? halyard_init_resilient(NULL) : (shmem_init(), 0)) || halyard_rank(&rank) || halyard_incarnation(&incarnation) ||
      halyard_checkpoint_create(HALYARD_WORLD, &options, &cp) || halyard_checkpoint_add(cp, "time", &time, sizeof time)) return 1;
  if (rank == 0) { if (system("rm -rf snapshots; mkdir snapshots")) return 1; }
  while (halyard_checkpoint_loop(cp, &status, &step))
    for (; step < 12 && !status; step++) {
      if ((status = halyard_checkpoint_step(cp, step))) break;
      if (rank == 0) { char name[40]; sprintf(name, "snapshots/%d", (int)step); FILE* f = fopen(name, "w"); fputs("data", f); fclose(f); }
      status = halyard_barrier(HALYARD_WORLD);
      if (!status && step == 6 && incarnation == 0 && getenv("KILL") && !(status = halyard_checkpoint_wait(cp)) && rank == 1) raise(SIGKILL);
    }
  if (status) return fprintf(stderr, "%s\n", halyard_last_error()->message), 1;
  if (getenv("PLAIN")) return halyard_barrier(HALYARD_WORLD) || (!getenv("GLOBAL") && halyard_finalize());
  shmem_barrier_all();
  if (getenv("GLOBAL") && rank == 0) shmem_global_exit(0);
  shmem_finalize();
}""")
build("cc p.c -o p $(pkg-config --cflags --libs halyard halyard-shmem) -Wl,-rpath,$(pkg-config --variable=libdir halyard)")
found = []
for variables in {}, {"PLAIN": "1"}:
    status, output = run("halyard", "run", "-n", 2, "--restarts", 2, "--", "./p", KILL="1", **variables, **({} if CONTROL else {"GLOBAL": "1"}))
    if status not in (0, 65):
        verdict(2, f"the job ended with {status}")
    found.append((status, len(os.listdir("snapshots"))))
verdict(int(any(status == 0 and count != 12 for status, count in found)), f"the statuses, and the snapshots of 12, are {found}")
