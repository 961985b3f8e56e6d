#!/usr/bin/env python3
"""A job's script runs two Open MPI programs in turn, `./solve first; ./solve second`. One rank of the first is killed once, between MPI_Init and halyard_init.

"The rank fails when its next program tries to join", so the job should restart and finish. CONTROL=1 has the kill come just after halyard_init.
"""
import os
from common import CONTROL, build, run, sandbox, verdict, write
sandbox()
write("solve.c", r"""
#include <halyard.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
static void read_model(int rank) {
  usleep(300000);
  if (rank == 1 && !mkdir("once", 0777)) raise(SIGKILL);
  MPI_Barrier(MPI_COMM_WORLD);
}
int main(int count, char** words) {
  int rank;
  MPI_Init(NULL, NULL), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (count == 2) read_model(rank);
  if (halyard_init(NULL)) return 1;
  if (count > 2) read_model(rank);
  if (halyard_finalize()) return 1;
  printf("%s is done\n", words[1]);
  return MPI_Finalize();
}""")
build("mpicc.openmpi solve.c $(pkg-config --cflags --libs halyard) -Wl,-rpath,$(pkg-config --variable=libdir halyard) -o solve")
late = "late" * CONTROL
status, output = run("halyard", "run", "-n", 2, "--restarts", 3, "--", "sh", "-c", f"./solve first {late}; ./solve second {late}", seconds=30,
                     HALYARD_STARTUP_TIMEOUT="8s")
if not os.path.exists("once"):
    verdict(2, "the first program did not start")
is_right = status == 0 and "first is done" in output and "second is done" in output
verdict(int(not is_right), "the job still hangs after 30 s, with no message" if status is None else f"the job ends with {status}")
