#!/bin/bash
# Tasks that call halyard.init(MPI.COMM_WORLD) declare their shot with add_input, and a done task is skipped in silence though its shot has changed
# Exits with 1 if the bug shows, 0 if not, 2 if it could not run. CONTROL=1 leaves the trigger out.
top=$(mktemp -d) && cd "$top" || exit 2
trap 'rm -rf "$top"' EXIT
exec </dev/null
export PYTHONPATH=$(echo "$(pkg-config --variable=libdir halyard)"/python3*/*-packages) OPENBLAS_NUM_THREADS=1 PYTHONDONTWRITEBYTECODE=1
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
unset PYTHONUNBUFFERED
py=/usr/bin/python3
run() { timeout 100 halyard run "$@"; }
control() { [ "$CONTROL" = 1 ]; }
cat >comm.py <<'END'
from mpi4py import MPI
import halyard, numpy as np, os
halyard.init(None if os.environ.get("CONTROL") == "1" else MPI.COMM_WORLD)
t=os.environ["HALYARD_TASK"]
x=np.zeros(1); c=halyard.Checkpoint({"x":x},interval_steps=4,directory="own"+t); c.add_input("shot"+t)
def w(f):
    for s in range(f,12): c.step(s)
c.run(w)
open("out"+t,"w").write(open("shot"+t).read())
END
echo old >shot0; echo m >model
words=(-n 2 --ranks-per-task 2 --tasks 1 --checkpoint-dir saved --input model -- $py comm.py)
run "${words[@]}" || exit 2
echo new >shot0
run "${words[@]}" 2>said; status=$?; cat said
echo "status $status, result $(cat out0)"; [ $status != 0 ] || grep -q new out0 || grep -q 'not been checked' said
