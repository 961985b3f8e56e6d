#!/usr/bin/python3
"""A program keeps two receivers' traces, one row for each step, with mark_cells, and has a description. It runs 21 steps on 4 ranks under
--checkpoint-dir. The user then asks for 300 steps, so the traces have more rows. On 4 ranks that is refused, with "another number of rows".

Here it is run on 6 ranks. It must be refused too, or give the right traces. With CONTROL=1 it is run on 4."""
from rig import CONTROL, Job, PYTHON, main, need, write

PROGRAM = r'''
import sys, numpy as np, halyard
halyard.init(resilient=True)
steps = int(sys.argv[1])
grid = halyard.Grid((60,))
u = grid.zeros(ghost=1)
field = grid.add_field(u, ghost=1)
grid.commit()
receivers = [[x] for x in (25, 26) if x in range(60)[grid.block.slices[0]]]
traces = np.zeros((steps, len(receivers)))
checkpoint = halyard.Checkpoint({"u": u, "traces": traces}, interval_steps=5, description="two receivers")
checkpoint.mark_cells("traces", grid, receivers, axis=1)
def work(first):
    for step in range(first, steps):
        checkpoint.step(step)
        u[field.owned] += 1
        traces[step] += u[1]
    if receivers:
        print("trace", *traces[:, 0])
checkpoint.run(work)
halyard.finalize()
'''


def scenario(folder):
    def run(ranks, steps):
        write(f"{folder}/m0.out")
        job = Job(folder, [PYTHON, write(f"{folder}/solve.py", PROGRAM), str(steps)], 1, ranks, restarts=0,
                  options=["--checkpoint-dir", "/var/tmp/saved"]).start()
        return job.wait(60)[0], job.output().splitlines()
    need(lambda: run(4, 21)[0] == 0, 0, "the first job failed")
    status, lines = run(4 if CONTROL else 6, 300)
    for line in dict.fromkeys(line for line in lines if not line.startswith((" ", "Traceback"))):
        print(" ", line[:600])
    if status == 0:
        is_right = "trace " + " ".join(str(step + 1.0) for step in range(300)) in lines
        return not is_right, f"status 0, and the trace is {'right' if is_right else 'wrong: its new rows hold bytes from beyond the saved ones'}"
    return status is None or status > 128, f"the second job ended with {status}"


main(scenario)
