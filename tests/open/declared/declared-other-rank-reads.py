#!/usr/bin/python3
"""Rank 0's set-up writes a declared table with a dated heading, and closes it. Each step of rank 1 reads it. After a restart it reads a part."""
from common import compare

compare('''
if rank == 0:
    with halyard.open_file("../table.bin", "wb") as file:
        file.write(b"%020d" % time.time_ns()); file.write(bytes([1]) * (32 << 20))
world.barrier()
c = halyard.Checkpoint(state, interval_steps=10)
def work(first):
    for step in range(first, 20):
        c.step(step)
        if rank == 1:
            for _ in range(10): state["x"] += np.fromfile("../table.bin", np.uint8, offset=20).sum(dtype=np.int64) >> 20
        world.barrier(); die(c, str(step))
    if rank == 1: open("result.txt", "w").write(str(state["x"]))
c.run(work)
halyard.finalize()
''', "12")
