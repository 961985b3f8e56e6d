#!/usr/bin/python3
"""A program takes the names of its two fields from a Python set, so each process adds them to the checkpoint in an order of its own.
Restarts allow that. docs/known-issues.md says that a resizing then fails, and so the job goes back.

The job grows from one rank to four. It must end with the right fields, whether or not the resizing succeeds. The order is random, and the
fault needs rank 0 to draw its old order again and another rank the other, as happens in 7 jobs of 16. So PYTHONHASHSEED fixes the draw.
With CONTROL=1 the names are sorted."""
from rig import CONTROL, Job, PYTHON, main, need, sh, write

PROGRAM = r'''
import os, time, halyard
halyard.init(resilient=True)
grid = halyard.Grid((40, 40))
names = {"salt", "heat"}
state = {name: grid.zeros(ghost=1) for name in (sorted(names) if os.environ["SORTS"] == "1" else names)}
fields = {name: grid.add_field(state[name], ghost=1, name=name) for name in sorted(names)}
grid.commit()
state["heat"][...] = 1000
checkpoint = halyard.Checkpoint(state)
def work(first):
    for step in range(first, 200):
        checkpoint.step(step)
        grid.exchange()
        state["heat"][...] += 1
        if step == 10:
            print("under way", flush=True)
        time.sleep(0.015)
    sums = [fields[name].gather().mean() for name in ("heat", "salt")]
    if halyard.rank() == 0:
        print("means", *sums)
checkpoint.run(work)
halyard.finalize()
'''


def scenario(folder):
    seeds = {sh("env", f"PYTHONHASHSEED={seed}", PYTHON, "-c", 'print({"salt", "heat"})'): seed for seed in range(1, 20)}
    one, other = need(lambda: len(seeds) == 2 and seeds.values(), 0, "the set has only one order")
    command = f'PYTHONHASHSEED=$((HALYARD_RANK == 2 ? {other} : {one})) exec {PYTHON} {write(f"{folder}/solve.py", PROGRAM)}'
    job = Job(folder, ["sh", "-c", command], 1, 1, SORTS=int(CONTROL)).start()
    need(lambda: "under way" in job.output(), 40, "the job did not start")
    print(job.command("resize", "-n", 4)[1])
    status, means = job.wait(60)[0], [line for line in job.output().splitlines() if line.startswith("means")]
    job.show()
    return (status, means) != (0, ["means 1200.0 0.0"]), f"the job ended with {status} and {means}, where a calm one has 1200.0 and 0.0"


main(scenario)
