#!/usr/bin/python3
# flake8: noqa
"""Snapshots that one step makes whole by MPICH's MPI-IO end a restarted job with 65.
Exits with 1 if the bug shows, 0 if not, 2 if it could not run. CONTROL=1 leaves the trigger out."""
import glob, os, subprocess, sys, tempfile
CONTROL = os.environ.get("CONTROL") == "1"
def hook(*error): sys.__excepthook__(*error); sys.stdout.flush(); os._exit(2)
sys.excepthook = hook
def pkg(*words): return subprocess.check_output(["pkg-config", *words], text=True).split()
temporary = tempfile.TemporaryDirectory(prefix="halyard-find-"); top = temporary.name
ENV = {**os.environ, "PYTHONDONTWRITEBYTECODE": "1", "OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
       "PYTHONPATH": ":".join(glob.glob(pkg("--variable=libdir", "halyard")[0] + "/python3*/*-packages") + os.environ.get("PYTHONPATH", "").split(":"))}
def put(name, text):
    with open(f"{top}/{name}", "w") as file: file.write(text)
    return f"{top}/{name}"
def job(command, ranks=2, options=(), **variables):
    """Returns how it ended, and its folder."""
    folder = tempfile.mkdtemp(dir=top)
    return subprocess.run(["halyard", "run", "-n", str(ranks), "--restarts", "2", *options, "--", *command], cwd=folder, env={**ENV, **variables},
                          stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120), folder
source = put("p.c", r'''
#include <halyard.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
int main(int argc, char** argv) {
  int rank; uint32_t incarnation; halyard_checkpoint cp; double time = 0, u[16]; halyard_status status; uint64_t step; MPI_Datatype block;
  MPI_Init(NULL, NULL);
  const halyard_checkpoint_options options = {.size = sizeof options, .interval_steps = 4};
  if (halyard_init_resilient(NULL) || halyard_rank(&rank) || halyard_incarnation(&incarnation) ||
      halyard_checkpoint_create(HALYARD_WORLD, &options, &cp) || halyard_checkpoint_add(cp, "time", &time, sizeof time)) return 1;
  MPI_Type_create_subarray(2, (int[]){8, 4}, (int[]){8, 2}, (int[]){0, 2 * rank}, MPI_ORDER_C, MPI_DOUBLE, &block); MPI_Type_commit(&block);
  while (halyard_checkpoint_loop(cp, &status, &step))
    for (; step < 12 && !status; step++) {
      if ((status = halyard_checkpoint_step(cp, step))) break;
      MPI_File file; char name[40]; sprintf(name, "snapshot-%d", (int)step);
      for (int i = 0; i < 16; i++) u[i] = step + rank + i;
      if (MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file)) return 1;
      if (!strcmp(argv[1], "ordered")) MPI_File_write_ordered(file, u, 16, MPI_DOUBLE, MPI_STATUS_IGNORE);
      else {
        MPI_File_set_view(file, 0, MPI_DOUBLE, block, "native", MPI_INFO_NULL);
        (strcmp(argv[1], "collective") ? MPI_File_write : MPI_File_write_all)(file, u, 16, MPI_DOUBLE, MPI_STATUS_IGNORE);
      }
      MPI_File_close(&file); MPI_Barrier(MPI_COMM_WORLD);
      if (step == 6 && incarnation == 0 && getenv("KILL") && !(status = halyard_checkpoint_wait(cp)) && rank == 1) raise(SIGKILL);
    }
  if (status || halyard_finalize()) return 1;
  MPI_Finalize();
}''')
subprocess.check_call([os.environ.get("MPICC", "mpicc.mpich"), source, "-o", top + "/p", *pkg("--cflags", "--libs", "halyard")])
def files(folder): return {name: open(f"{folder}/{name}", "rb").read() for name in os.listdir(folder)}
shows = False
for case in "independent", "ordered", "collective":
    (calm, one), (ended, other) = job([top + "/p", case]), job([top + "/p", case], **({} if CONTROL else {"KILL": "1"}))
    assert calm.returncode == 0 and ended.returncode in (0, 65), calm.stderr + ended.stderr
    print(f"{case}: status {ended.returncode}, the same files: {files(one) == files(other)}, a calm run warns: {'warning' in calm.stderr}", *[line[:170] for line in ended.stderr.splitlines() if "the file" in line][:1])
    shows |= ended.returncode != 0
sys.exit(int(shows))
