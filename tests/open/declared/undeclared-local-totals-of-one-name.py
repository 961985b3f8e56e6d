#!/usr/bin/python3
"""Each rank keeps a total on a disk of its own, under the same path. One is killed before its step has added to its own,
and the other's then counts that step twice, with status 0. CONTROL=1 kills nobody."""
from common import compare_unless_named

OWN_DISK = 'mkdir -p local disk-$HALYARD_RANK && mount --bind disk-$HALYARD_RANK local && hostname host-$HALYARD_RANK && exec "$@"'
compare_unless_named('''from pathlib import Path
total = Path("local/total")
c = halyard.Checkpoint(state, interval_steps=5)
def work(first):
    for step in range(first, 12):
        c.step(step); world.barrier()
        if rank == 1: die(c, str(step))
        total.write_text(str(int(total.read_text()) + 1 if step else 1))
        if rank == 0: die(c, str(step))
c.run(work)
halyard.finalize()
''', "5", wrapper=["unshare", "--mount", "--uts", "sh", "-c", OWN_DISK, "-"])
