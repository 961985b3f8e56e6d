#!/usr/bin/python3
"""An inner loop's checkpoint of d20d084 (format 2) is upgraded, and listed as "a job takes this one", but the job starts that loop at step 0 in silence.

The files are of a loop over shots, with a loop "shot-N" in each, killed at step 80 of shot 2. d20d084 resumes there.
Should: it resumes at 80, or is refused as for format 1. CONTROL=1 gives the upgraded folder the name that this version looks for.
"""
import os
from machines import CONTROL, Job, main, tool, unpack_old_files


def scenario():
    unpack_old_files()
    if tool("upgrade", "shared").returncode:
        return False, "the upgrade was refused"
    tool("list", "shared")
    if CONTROL:
        os.rename("shared/shot-2.checkpoints", "shared/shot-2.step-2.checkpoints")
    job = Job([0], ranks=2, disks=False, program=["./o"], SHAPE="nested", KIB=1, DIRECTORY=os.path.abspath("shared")).finish().show()
    has_told = any("shot-2" in line for line in job.output())
    return job.resumed("inner.step-2") == 0 and not has_told, f"shot 2 went on from step {job.resumed('inner.step-2')}, where 80 was saved"


main(scenario)
