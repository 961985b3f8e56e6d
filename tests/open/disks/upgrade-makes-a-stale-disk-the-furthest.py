#!/usr/bin/python3
"""After `halyard checkpoint upgrade`, a lost host's old disk passes for the furthest work, so a job that 0.2.0 resumes is refused.

0.2.0 runs an adjoint iteration, whose one loop counts its steps up and down in turn, on three hosts and a spare with --checkpoint-dir. A host is lost
after 80 steps, on the way down. The job is killed after 330, on the way up. The user upgrades each of the four disks, and runs the same command on
the four machines.

Should: it goes on after 330 steps, as 0.2.0 does from a copy of the same disks.
Does:   "the checkpoint of step 20 has been lost: only 1 of the 3 disks that held step 20 are in this job; add the other machines", which are all
        there. The cure that it offers, HALYARD_FORCE_RESUME=on, goes back to the 80 steps of the old disk.

CONTROL=1 loses the host after 120 steps, on the way up. It needs OLD_HALYARD.
"""
from machines import CONTROL, Job, build, main, need, tool


def scenario():
    work = dict(program=["./sweeps"], restarts=3)
    build("sweeps.c", old=True)
    old = Job([0, 1, 2], [3], hold=("main", 120 if CONTROL else 80), old=True, **work).reach()
    old.kill([2]).reach("main", 330).kill().show()
    build("sweeps.c")
    for m in range(4):
        need(tool("upgrade", f"disk{m}/ck").returncode == 0, "an upgrade failed")
    new = Job([0, 1, 2], [3], **work).finish(90).show()
    if new.resumed("main") == 330:
        return False, "the job went on after 330 steps"
    if new.resumed("main") is not None:
        return True, f"after the upgrade the job went on after {new.resumed('main')} steps, where 330 were saved"
    forced = Job([0, 1, 2], [3], HALYARD_FORCE_RESUME="on", **work).finish(90).show()
    return True, f"after the upgrade the job was refused, with every disk there; forced, it went on after {forced.resumed('main')} steps, where 330 were saved"


main(scenario)
