#!/usr/bin/python3
"""A job with `--input .` keeps its checkpoints and all output elsewhere. Its three hosts are drained, so it moves to three spares. Then a rank is killed.
The job must go on from its checkpoint. CONTROL=1: no host is drained."""
import os
import signal
from rig import CONTROL, Job, PYTHON, main, need, read, send, until, write

PROGRAM = r'''
import os, sys, time, numpy as np, halyard
out = sys.argv[1]
halyard.init(resilient=True)
trace = os.open(out + "/trace", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
total = np.zeros(1)
checkpoint = halyard.Checkpoint({"total": total}, directory=out + "/saved", interval_steps=10)
def work(first):
    for step in range(first, 10**6):
        checkpoint.step(step)
        halyard.world.allreduce(1)
        os.write(trace, f"{halyard.incarnation()} {os.getpid()} {step}\n".encode())
        time.sleep(0.05)
checkpoint.run(work)
'''


def scenario(folder):
    os.makedirs(case := f"{folder}/case")
    write(f"{case}/model.txt", "1 2 3")
    job = Job(folder, [PYTHON, "-B", write(f"{folder}/solve.py", PROGRAM), folder], 3, 3, options=["--input", "."], HALYARD_IGNORE_FILES="trace")
    for m in reversed(range(6)):
        job.launch(m, m if m < 3 else None, prefix=["env", "-C", case])

    def trace():
        return [tuple(map(int, line.split())) for line in read(f"{folder}/trace").split("\n")[:-1]]

    def goes_on(after):
        return until(lambda: sum(each[0] > after for each in trace()) > 90 or not job.running(), 40) and job.running()
    need(lambda: goes_on(-1), 0, "the job did not start: " + job.output())
    for what in ([] if CONTROL else [2, 1, 0]) + ["kill"]:
        old, pid, _ = trace()[-1]
        send([pid], signal.SIGKILL) if what == "kill" else job.command("drain", what, through=5, seconds=30)
        if not goes_on(old):
            job.show(lines=5)
            return True, f"the job did not go on after {what!r}: {job.statuses()}; the input folder has {os.listdir(case)}"
    return False, f"the job went on; the input folder has {os.listdir(case)}"


main(scenario)
