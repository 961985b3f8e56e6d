"""With no restarts, one group's save hangs in its function, and another group is healthy.

In the control, that rank is killed instead.
"""
from common import judge

SCRIPT = r'''
cat >p.py <<'END'
import os, time, numpy as np, halyard
halyard.init(resilient=True)
r = halyard.rank(); g = halyard.Group([0, 1] if r < 2 else [2, 3])
u = np.zeros(1); c = halyard.Checkpoint({"u": u}, group=g, name=f"g{r // 2}", interval_steps=5)
def save():
    if r == 0 and u[0] == 10:
        os.kill(os.getpid(), 9) if os.environ.get("CONTROL") == "1" else time.sleep(1000)
    return b"x"
c.add_functions("f", save, lambda b: None)
def work(first):
    for step in range(first, 240):
        c.step(step); g.barrier(); time.sleep(.05); u[0] += 1
    print("finished", r, flush=True)
c.run(work)
END
HALYARD_STEP_TIMEOUT=2s HALYARD_GRACE=2s HALYARD_STARTUP_TIMEOUT=4s timeout 25 halyard run -n 4 -- $py p.py 2>&1 | tee out | tail -n 12; grep -q 'finished 2' out
'''  # noqa: E501

judge(SCRIPT, "the healthy group did not finish")
