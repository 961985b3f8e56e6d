"""The one rank that owns a probe writes a whole file in some steps; the job is resumed on fewer ranks, all files are right, and it
ends with 65.

In the control, rank 0 owns the cell.
"""
from common import judge

SCRIPT = r'''
cat >p.py <<'END'
import os, numpy as np, halyard
halyard.init(resilient=True)
grid = halyard.Grid((60,))
u = grid.zeros(ghost=1); heat = grid.add_field(u, ghost=1); grid.commit()
c = halyard.Checkpoint({"u": u}, interval_steps=100)
probe = 0 if os.environ.get("CONTROL") == "1" else 59
cells = range(60)[grid.block.slices[0]]
def work(first):
    for step in range(first, 300):
        c.step(step)
        if step % 25 == 0 and probe in cells:
            with open(f"probe-{step:03}", "w") as file: print(u[1 + cells.index(probe)], file=file)
        grid.exchange(u); u[heat.owned] += 1
        if step == 155 and os.environ.get("KILL"): c.wait(); halyard.world.barrier(); os.kill(os.getpid(), 9)
c.run(work)
END
words=(--checkpoint-dir saved --input /dev/null -- $py p.py)
KILL=1 run -n 4 "${words[@]}"; [ -e probe-150 ] || exit 2
run -n 3 "${words[@]}"; status=$?
echo "status $status:" $(cat probe-*); [ $status = 0 ]
'''

judge(SCRIPT, "the smaller job failed, though its files are right")
