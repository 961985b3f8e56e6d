#!/usr/bin/python3
"""A program has two loops on one grid. The first keeps only a field, and its cells are uneven, so --balance moves the cuts. The second also
keeps a history through add_functions, so it cannot be recut. The job is ended by SIGTERM in the second loop, as at a time limit.

The same command must then resume from --checkpoint-dir (Resume), and finish with a calm run's result. With CONTROL=1 there is no --balance."""
import signal
from rig import CONTROL, Job, PYTHON, main, need, send, write

PROGRAM = r'''
import os, pickle, time, numpy as np, halyard
halyard.init(resilient=True)
grid = halyard.Grid((400,))
u = grid.zeros(ghost=1)
field = grid.add_field(u, ghost=1)
grid.commit()
cost = np.where(np.arange(400) < 100, 8e-5, 1e-5)[grid.block.slices].sum()
def loop(checkpoint, name, is_over):
    def work(first):
        print(name, "from step", first, "on a block of", grid.block.shape, flush=True)
        for step in range(first, 10**6):
            checkpoint.step(step)
            if halyard.world.allreduce(int(is_over(step))):
                return
            grid.exchange(u)
            u[field.owned] += 1
            time.sleep(cost * 2)
            if name == "second" and step == 120:
                print("under way", flush=True)
    checkpoint.run(work)
loop(halyard.Checkpoint({"u": u}, name="first"), "first", lambda step: step >= int(os.environ["FIRST_STEPS"]))
history = []
second = halyard.Checkpoint({"u": u}, name="second", interval_steps=50)
second.add_functions("history", lambda: pickle.dumps(history), lambda data: history.extend(pickle.loads(data)))
loop(second, "second", lambda step: step >= 600)
print("result", u[1])
halyard.finalize()
'''


def scenario(folder):
    steps = 200 if CONTROL else 2000

    def start():
        return Job(folder, [PYTHON, write(f"{folder}/solve.py", PROGRAM)], 1, 2,
                   options=["--checkpoint-dir", "/var/tmp/saved", "--input", "/dev/null", *([] if CONTROL else ["--balance"])], FIRST_STEPS=steps).start()
    job = start()
    need(lambda: "under way" in job.output(), 150, "the job did not come to its second loop")
    send([job.launchers[0].pid], signal.SIGTERM)
    job.wait(40)
    need(lambda: CONTROL or "first from step 0 on a block of (200,)" in job.output() and job.output().count("first from") > 2, 0, "the job was not balanced")
    job = start()
    status = job.wait(90)[0]
    for line in dict.fromkeys(line for line in job.output().splitlines() if not line.startswith((" ", "Traceback"))):
        print(" ", line[:400])
    return status != 0 or f"result {steps + 600}.0" not in job.output(), f"the same command, run again, ended with {status}"


main(scenario)
