#!/usr/bin/python3
# flake8: noqa
"""The library's own halyard_grid_read_npy and halyard_grid_write_npy bypass the watch on undeclared files.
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
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#define M(call) do { if (call) { fprintf(stderr, "%s\n", halyard_last_error()->message); exit(1); } } while (0)
int main(int argc, char** argv) {
  int rank; uint32_t incarnation; halyard_grid grid; halyard_checkpoint cp; static double image[4]; double time = 0; char name[40];
  const int is_total = !strcmp(argv[1], "total");
  M(halyard_init_resilient(NULL)); M(halyard_rank(&rank)); M(halyard_incarnation(&incarnation));
  const halyard_grid_options shape = {.size = sizeof shape, .dimensions = 1, .cells = {8}};
  const halyard_field field = {.size = sizeof field, .type = HALYARD_FIELD_DOUBLE, .data = image};
  M(halyard_grid_create(HALYARD_WORLD, &shape, &grid)); M(halyard_grid_add_field(grid, &field, NULL)); M(halyard_grid_commit(grid));
  if (!is_total && rank == 0 && system("rm -rf snapshots; mkdir snapshots")) return 1;   /* files.md: "clears its output at each start" */
  const halyard_checkpoint_options options = {.size = sizeof options, .interval_steps = 4};
  M(halyard_checkpoint_create(HALYARD_WORLD, &options, &cp)); M(halyard_checkpoint_add(cp, "time", &time, sizeof time));
  halyard_status status; uint64_t step;
  while (halyard_checkpoint_loop(cp, &status, &step)) {
    for (; step < 12 && !status; step++) {
      if ((status = halyard_checkpoint_step(cp, step))) break;
      if (is_total && step > 0) status = halyard_grid_read_npy(grid, 0, "image.npy");   /* files.md: "reads a file and writes it back" */
      for (int i = 0; i < 4; i++) image[i] += 1;
      snprintf(name, sizeof name, is_total ? "image.npy" : "snapshots/%d.npy", (int)step);
      if (!status) status = halyard_grid_write_npy(grid, 0, name);
      if (!status && step == 6 && incarnation == 0 && getenv("KILL") && !(status = halyard_checkpoint_wait(cp)) && rank == 1) raise(SIGKILL);
    }
    int count = 0;
    for (int i = 0; i < 12; i++) snprintf(name, sizeof name, "snapshots/%d.npy", i), count += !access(name, F_OK);
    if (!status && rank == 0) printf("%g\n", is_total ? image[0] : count);
  }
  M(status); M(halyard_finalize());
}''')
subprocess.check_call(["cc", source, "-o", top + "/p", *pkg("--cflags", "--libs", "halyard")])
shows = False
for case in "total", "snapshots":
    ended, _ = job([top + "/p", case], **({} if CONTROL else {"KILL": "1"}))
    print(f"{case}: status {ended.returncode}, result {ended.stdout.split()} (12 is right)")
    assert ended.returncode in (0, 65), ended.stderr
    shows |= ended.returncode == 0 and ended.stdout.split()[-1] != "12"
sys.exit(int(shows))
