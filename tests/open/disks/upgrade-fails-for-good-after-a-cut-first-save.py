#!/usr/bin/python3
"""1ca4a8b (format 1) was killed in the first save of its second loop: two of three members had their files. `upgrade` fails at every try, and the job
is refused and told to run it.

1ca4a8b resumes from the same files, and begins the second loop afresh. CONTROL=1 takes the cut save's files away, as if the kill had come a moment sooner.
"""
import glob
import os
from machines import CONTROL, Job, main, tool, unpack_old_files


def scenario():
    unpack_old_files()
    if CONTROL:
        for name in glob.glob("shared/second.*/*-step-*"):
            os.remove(name)
    tool("upgrade", "shared"), tool("upgrade", "shared")
    job = Job([0], ranks=3, disks=False, program=["./o"], SHAPE="later", STEPS=30, KIB=1, DIRECTORY=os.path.abspath("shared")).finish().show()
    return job.statuses() != [0], f"the job ended with {job.statuses()}"


main(scenario)
