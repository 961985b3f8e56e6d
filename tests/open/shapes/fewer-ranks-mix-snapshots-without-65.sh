#!/bin/bash
# A job whose ranks each write a snapshot is killed on 4 ranks and resumed on fewer, and the repeated steps have files of both shapes with status 0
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
cat >snap.py <<'END'
import os, sys, numpy as np, halyard
halyard.init(resilient=True)
grid = halyard.Grid((60, 48))
u = grid.zeros(ghost=1); heat = grid.add_field(u, ghost=1); grid.commit()
c = halyard.Checkpoint({"u": u}, interval_steps=100)
def work(first):
    for step in range(first, 300):
        c.step(step)
        if step % 25 == 0:
            n = "-".join(map(str, grid.block.first)) if os.environ.get("PLACE") else halyard.rank()
            np.savez(f"snap-{step:03}-{n}.npz", first=grid.block.first, u=u[heat.owned])
        grid.exchange(u)
        if step == 155 and os.environ.get("KILL"): c.wait(); halyard.world.barrier(); os.kill(os.getpid(), 9)
c.run(work)
END
shows=0
try() {
  mkdir "$1" && cd "$1" || exit 2
  words=(--checkpoint-dir saved --input /dev/null -- $py ../snap.py)
  KILL=1 PLACE=$2 run -n 4 "${words[@]}"; [ -e snap-150-0.npz -o -e snap-150-0-0.npz ] || exit 2
  PLACE=$2 run -n $3 "${words[@]}"; status=$?
  count=$(ls snap-125-* | wc -l); echo "$1: status $status, $count files of step 125 for $3 ranks"
  [ $status = 0 -a $count != $3 ] && shows=1
  cd ..
}
if control; then try by-rank "" 3; else try by-place 1 3; try one-rank "" 1; fi
exit $shows
