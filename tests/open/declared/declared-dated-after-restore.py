#!/usr/bin/python3
"""A save-only loop writes a small dated file whole at the top of its body. One kill gives 65, of which the calm run does not warn."""
from common import compare

compare('''
c = halyard.Checkpoint(state)
def work(first):
    if rank == 0:
        with halyard.open_file("../info") as f: print(time.time(), file=f)
    for step in range(first, 30):
        world.barrier()
        if step % 10 == 9: c.save(step + 1)
        die(c, str(step))
c.run(work)
halyard.finalize()
''', "15")
