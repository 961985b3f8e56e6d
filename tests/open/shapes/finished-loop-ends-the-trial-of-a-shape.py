#!/usr/bin/python3
"""A program has two loops, and the second's grid needs an even number of ranks. It runs on four hosts with --min-hosts 2, and loses one
during the second loop. The job shrinks to three ranks, which repeat the last steps of the finished first loop, and save among them.
Then the second loop's grid is refused.

The new shape has done no new work, so the job must go back to four ranks, with a guest, and finish. With CONTROL=1 the first loop
has interval_steps, so that its repeated steps do not save."""
from rig import CONTROL, Job, PYTHON, main, need, write

PROGRAM = r'''
import os, time, halyard
halyard.init(resilient=True)
def loop(name, steps, blocks, interval):
    grid = halyard.Grid((48, 48), blocks=blocks)
    u = grid.zeros(ghost=1)
    field = grid.add_field(u, ghost=1)
    grid.commit()
    checkpoint = halyard.Checkpoint({"u": u}, name=name, interval_steps=interval)
    def work(first):
        print(name, "from step", first, "on", halyard.size(), "ranks", flush=True)
        for step in range(first, steps):
            checkpoint.step(step)
            grid.exchange(u)
            u[field.owned] += 1
            if step == 100:
                print(name, "under way", flush=True)
            time.sleep(12 / (steps - first) if halyard.incarnation() == 1 else 0.01)  # so that a timed save is sure to fall due
    checkpoint.run(work)
loop("first", 600, 0, int(os.environ["INTERVAL"]))
loop("second", 400, (2, 0), 50)
print("done")
halyard.finalize()
'''


def scenario(folder):
    job = Job(folder, [PYTHON, write(f"{folder}/solve.py", PROGRAM)], 4, 4, options=["--min-hosts", "2", "--max-hosts", "4"], INTERVAL=50 * CONTROL).start()
    need(lambda: "second under way" in job.output(), 60, "the job did not come to its second loop")
    job.lose([3])
    statuses = job.wait(150)
    for line in job.output(0).splitlines():
        if not line.startswith((" ", "Traceback")):
            print(" ", line[:200])
    return statuses[0] != 0, f"after the loss of one host the statuses are {statuses}"


main(scenario)
