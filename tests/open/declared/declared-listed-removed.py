#!/usr/bin/python3
"""Steps write 3000 declared snapshots, and later steps read and remove them. After a kill those of the lost steps do not come back."""
from common import compare

compare('''
N = 3000
c = halyard.Checkpoint(state, interval_steps=50)
def work(first):
    for step in range(first, 2 * N):
        c.step(step); die(c, str(step))
        if rank == 0 and step < N:
            with halyard.open_file(f"u{step}") as file: print(step, file=file)
        elif rank == 0:
            name = f"u{2 * N - 1 - step}"
            state["x"] += int(open(name).read()); os.remove(name)
    if rank == 0: open("result.txt", "w").write(str(state["x"]))
c.run(work)
halyard.finalize()
''', "3720,4220")
