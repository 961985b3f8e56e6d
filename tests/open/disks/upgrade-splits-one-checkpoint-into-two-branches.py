#!/usr/bin/python3
"""After an upgrade of a job that has both --checkpoint-dir and a shared directory, one place's checkpoints pass for another job's, and leave no room
for the saves.

0.2.0 saves steps 40 and 50 to both places, each of which has the documented room for three checkpoints. The user upgrades both, runs `remove --yes`
on both as CHANGELOG.md suggests, and runs the same command. The job is killed at step 100.

Should: every save reaches both places, as with files that this version has written, and nothing is called another job's.
Does:   the two copies of step 50 get different labels. The job warns that it "also holds step 50 of another job", and never removes that place's 40
        and 50. From the second save on, the local disk gets nothing, or the job fails for lack of room in the shared directory. Which of the two it
        is depends on a random number.

CONTROL=1 has this version write the files. It needs OLD_HALYARD.
"""
import os
import re
import time
from machines import CONTROL, Job, build, disk, main, need, sh, tool, until


def scenario():
    for place in disk(0), "shared":
        os.makedirs(place, exist_ok=True), sh("mount", "-t", "tmpfs", "-o", f"size={7 << 20}", "none", place)  # a checkpoint takes 2 MiB
    work = dict(ranks=2, KIB=1024, STEPS=200, DIRECTORY="shared/saved", DESCRIPTION="one model")
    build("loops.c", old=not CONTROL)
    Job([0], hold=("main", 50), old=not CONTROL, **work).reach().kill()
    build("loops.c")
    for place in "disk0/ck", "shared/saved":
        need(tool("upgrade", place).returncode == 0, "an upgrade failed"), tool("remove", place, "--yes")
    job = Job([0], hold=("main", 100), **work)
    until(lambda: job.events("held") or job.has_ended(), 60)
    time.sleep(1)
    job.kill().show()
    need(job.resumed("main") == 50, "the job did not resume")
    lacking = [place for place in ("disk0/ck", "shared/saved") if not re.search(r"step 100: (saved|complete)", tool("list", place).stdout)]
    if lacking:
        return (True,
                f"after the upgrade, the saves stopped reaching {' and '.join(lacking)}, though there is room for three; "
                f"the job {'went on' if job.events('held') else 'failed'}")
    return False, "step 100 reached both places"


main(scenario)
