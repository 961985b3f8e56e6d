#!/usr/bin/python3
"""1ca4a8b was killed in its save of step 20. `upgrade` turns that never confirmed save into a damaged checkpoint with no label. After the job has
gone on to step 90, `verify` still fails, `remove --yes` leaves it, and `export` with no --step takes it for the latest and fails. CONTROL=1 takes the
cut save's files away first.
"""
import glob
import os
from machines import CONTROL, Job, main, need, tool, unpack_old_files


def scenario():
    unpack_old_files()
    if CONTROL:
        for name in glob.glob("shared/second.*/*-step-20.*"):
            os.remove(name)
    need(tool("upgrade", "shared").returncode == 0, "the upgrade failed")
    job = Job([0], ranks=3, disks=False, program=["./o"], SHAPE="later", KIB=1, DIRECTORY=os.path.abspath("shared")).finish().show()
    need(job.statuses() == [0], "the job failed")
    tool("remove", "shared", "--yes")
    verified = tool("verify", "shared").returncode
    exported = tool("export", "shared", "u", "u.npy", "--name", "second").stdout  # this program has no field, so it is the step that counts
    return "step 20" in exported, f"verify gave {verified}, and export said: {exported.strip()[:80]}"


main(scenario)
