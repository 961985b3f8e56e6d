#!/usr/bin/python3
# flake8: noqa
"""A total that steps read by MPI_File_iread_at (Open MPI: aio_read) and write back passes the watch.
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
int main(void) {
  int rank; uint32_t incarnation; halyard_checkpoint cp; double time = 0, total = 0; halyard_status status; uint64_t step;
  MPI_Init(NULL, NULL);
  const halyard_checkpoint_options options = {.size = sizeof options, .interval_steps = 4};
  if (halyard_init_resilient(NULL) || halyard_rank(&rank) || halyard_incarnation(&incarnation) ||
      halyard_checkpoint_create(HALYARD_WORLD, &options, &cp) || halyard_checkpoint_add(cp, "time", &time, sizeof time)) return 1;
  while (halyard_checkpoint_loop(cp, &status, &step)) {
    for (; step < 12 && !status; step++) {
      if ((status = halyard_checkpoint_step(cp, step))) break;
      MPI_File file; MPI_Request request;
      if (MPI_File_open(MPI_COMM_WORLD, "total.bin", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file)) return 1;
      if (step > 0 && getenv("BLOCKING")) MPI_File_read_at(file, 8 * rank, &total, 1, MPI_DOUBLE, MPI_STATUS_IGNORE);
      else if (step > 0) MPI_File_iread_at(file, 8 * rank, &total, 1, MPI_DOUBLE, &request), MPI_Wait(&request, MPI_STATUS_IGNORE);
      total += 1;
      MPI_File_write_at(file, 8 * rank, &total, 1, MPI_DOUBLE, MPI_STATUS_IGNORE);
      MPI_File_close(&file); MPI_Barrier(MPI_COMM_WORLD);
      if (step == 6 && incarnation == 0 && !(status = halyard_checkpoint_wait(cp)) && rank == 1) raise(SIGKILL);
    }
    if (!status && rank == 0) printf("%g\n", total);
  }
  if (status || halyard_finalize()) return 1;
  MPI_Finalize();
}''')
subprocess.check_call([os.environ.get("MPICC", "mpicc"), source, "-o", top + "/p", *pkg("--cflags", "--libs", "halyard")])
ended, _ = job([top + "/p"], **({"BLOCKING": "1"} if CONTROL else {}))
print(f"status {ended.returncode}, result {ended.stdout.split()} (12 is right, or else the status must be 65)")
assert ended.returncode in (0, 65), ended.stderr
sys.exit(int(ended.returncode == 0 and ended.stdout.split()[-1] != "12"))
