#!/usr/bin/python3
"""A closed first loop has written snapshots, which the second reads and removes. One kill gives 65 for a right result."""
from common import compare

compare('''
with closing(halyard.Checkpoint(state, name="forward", interval_steps=10, directory="../ck")) as c:
    def forward(first):
        for step in range(first, 25):
            c.step(step); world.barrier()
            with halyard.open_file(f"snap-{rank}-{step}") as f: print(step, file=f)
    c.run(forward)
with closing(halyard.Checkpoint(state, name="backward", interval_steps=5, directory="../ck")) as c:
    def backward(first):
        for step in range(first, 25):
            c.step(step); world.barrier(); die(c, str(step))
            name = f"snap-{rank}-{24-step}"
            state["x"] += int(open(name).read()); os.remove(name)
        if rank == 0: open("result.txt", "w").write(str(state["x"]))
    c.run(backward)
halyard.finalize()
''', "22")
