#!/bin/bash
# A staggered velocity that keeps its ghost cells along x only is resumed on other blocks, and the result is wrong with status 0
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
cat >stag.py <<'END'
import sys, numpy as np, halyard
halyard.init(resilient=True)
grid = halyard.Grid((40, 60))
p, vx = grid.zeros(ghost=1), grid.zeros(ghost=1)
field = grid.add_field(p, ghost=1)
grid.commit()
i, j = np.ogrid[grid.block.slices]
p[field.owned] = np.sin(0.3 * i + 0.1 * j)
checkpoint = halyard.Checkpoint({"p": p, "vx": vx}, directory="saved", description="waves along x", interval_steps=5)
checkpoint.mark_field("vx", field)
def work(first):
    for step in range(first, int(sys.argv[1])):
        checkpoint.step(step)
        grid.exchange(p)
        vx[:-1, 1:-1] += 0.5 * (p[1:, 1:-1] - p[:-1, 1:-1])  # every face of the block's cells, so the low one is a ghost cell
        p[1:-1, 1:-1] += 0.5 * (vx[1:-1, 1:-1] - vx[:-2, 1:-1])
    field.write_npy("end.npy", p)
    if halyard.rank() == 0: print("result", float(np.abs(np.load("end.npy")).sum()))
checkpoint.run(work)
END
calm=$(run -n 4 -- $py stag.py 21) || exit 2
rm -rf saved
run -n $(control && echo 4 || echo 2) -- $py stag.py 11 >/dev/null || exit 2
resumed=$(run -n 4 -- $py stag.py 21) || exit 0
echo "calm: $calm; resumed: $resumed"
[ "$calm" = "$resumed" ]
