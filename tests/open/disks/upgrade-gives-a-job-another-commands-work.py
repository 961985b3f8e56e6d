#!/usr/bin/python3
"""`upgrade` of format 2 drops the files' command, so the job resumes a trial's state, and ends with 0 and a wrong result.

d20d084 ran `./o survey-A` on three hosts and a spare with local directories, to step 50. Then `./o trial-B` ran alone on the spare's machine, to step 20.
From these disks d20d084 resumes survey-A at 50, rightly. The user upgrades all four, "the spares' included", as CHANGELOG.md says, and runs `./o survey-A`.
Should: it resumes at 50, or is refused. CONTROL=1 leaves the spare's disk out.
"""
import os
from machines import CONTROL, Job, fold, main, tool, unpack_old_files


def scenario():
    unpack_old_files()
    if tool("upgrade", "shared", *[f"disk{m}/ck" for m in range(3 if CONTROL else 4)]).returncode:
        return False, "the upgrade was refused"
    job = Job([0, 1, 2], disks=False, program=["./o", "survey-A"], GAIN=1, KIB=1, DIRECTORY=os.path.abspath("shared")).finish().show()
    right = 0
    for step in range(100):
        right = fold(right, step + 1)
    return 0 in job.statuses() and job.result() != right, f"statuses {job.statuses()}, from step {job.resumed('main')}, result {job.result()} for {right}"


main(scenario)
