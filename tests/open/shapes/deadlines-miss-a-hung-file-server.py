#!/usr/bin/python3
"""Rank 0 writes a line of a declared report at each step, to a file server (FUSE here). Both deadlines are set, to 3 s, and
HALYARD_STARTUP_TIMEOUT to 8 s. The server stops answering. The lines are buffered, so the call that hangs is the flush at the next save.

docs/cluster.md says that the deadlines restart a job in which a rank is stuck "on a file server". So within 50 s the job must restart, or
end with an error. With CONTROL=1 the program flushes each line itself, so that the same hang comes in its own code."""
import os
from rig import CONTROL, HERE, Job, PYTHON, main, need, now, sh, until, write

PROGRAM = r'''
import os, time, numpy as np, halyard
halyard.init(resilient=True)
print("start", halyard.incarnation(), flush=True)
total = np.zeros(1)
checkpoint = halyard.Checkpoint({"total": total}, interval_steps=100)
report = halyard.open_file("server/report.txt") if halyard.rank() == 0 else None
def work(first):
    for step in range(first, 10**6):
        checkpoint.step(step)
        total[0] += halyard.world.allreduce(1)
        if report:
            print(step, total[0], file=report, flush=os.environ["FLUSH"] == "1")
            if step == 130:
                print("under way", flush=True)
        time.sleep(0.02)
checkpoint.run(work)
'''


def scenario(folder):
    sh("cc", "-O2", f"{HERE}/slowdisk.c", *sh("pkg-config", "--cflags", "--libs", "fuse3").split(), "-o", f"{folder}/slowdisk")
    for name in "files", "knobs", "server":
        os.mkdir(f"{folder}/{name}")
    sh(f"{folder}/slowdisk", f"{folder}/files", f"{folder}/knobs", f"{folder}/server")
    job = Job(folder, [PYTHON, write(f"{folder}/solve.py", PROGRAM)], 3, 3, FLUSH=int(CONTROL),
              HALYARD_STEP_TIMEOUT="3s", HALYARD_OUTSIDE_TIMEOUT="3s", HALYARD_STARTUP_TIMEOUT="8s").start()
    need(lambda: "under way" in job.output(), 40, "the job did not start")
    need(lambda: "start 1" not in job.output(), 0, "the job restarted by itself")
    began = now()
    write(f"{folder}/knobs/stall")
    has_acted = until(lambda: "start 1" in job.output() or len(job.running()) < 3, 50)
    waited = now() - began
    job.show()
    os.remove(f"{folder}/knobs/stall")
    return (not has_acted,
            f"the job restarted or ended after {waited:.0f} s" if has_acted else f"with deadlines of 3 s, the job has stood for {waited:.0f} s without a word")


main(scenario)
