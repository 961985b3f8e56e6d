"""An outer loop has a short stage and then a long one, with an inner loop. A drain in that waits for HALYARD_STARTUP_TIMEOUT, and
repeats the steps meanwhile.

In the control, the outer loop has saved.
"""
from common import judge

SCRIPT = r'''
cat >p.py <<'END'
import os, time, numpy as np, halyard
halyard.init(resilient=True)
total = np.zeros(1); outer = halyard.Checkpoint({"total": total}, name="stages", interval_steps=1 if os.environ.get("CONTROL") == "1" else 0)
def stages(first):
    for stage in range(first, 2):
        outer.step(stage)
        if stage == 0: total[0] += 1; continue
        u = np.zeros(1); inner = halyard.Checkpoint({"u": u}, name="steps")
        def steps(first):
            for step in range(first, 100000):
                inner.step(step); time.sleep(.05)
                if halyard.rank() == 0: print("step", step, "life", halyard.incarnation(), flush=True)
                if halyard.world.allreduce(int(os.path.exists("stop"))): break
        inner.run(steps); inner.close()
outer.run(stages)
END
export HALYARD_STARTUP_TIMEOUT=12s
for i in 0 1 2; do host $i -n 3 --hosts 3 --restarts 2 -- $py p.py; done
await 'grep -q "step 20 " log0'
began=$SECONDS
if [ "$1" = notice ]; then kill -TERM ${pid[2]}; else timeout 60 halyard drain 2; fi
await 'grep -q "life 1" log0'; touch stop; finish 0
grep -v '^step' log0; repeated=$(grep ^step log0 | cut -d' ' -f2 | sort | uniq -d | wc -l)
echo "$((SECONDS - began)) s, $repeated steps repeated"; [ $repeated = 0 ]
'''  # noqa: E501

judge(SCRIPT, "the drain repeated steps")
