#!/usr/bin/python3
"""A shared directory that has no rename cannot be upgraded, so 0.2.0's work there cannot be resumed.

0.2.0 saves step 50 to a FUSE mount that has no rename, as mounts of object stores lack it. Both versions' manuals say that a shared directory "needs
no rename". The user runs `halyard checkpoint upgrade` on it, and then the job.

Should: the job resumes from step 50 (CHANGELOG.md: "run this on each shared directory"; it names no condition but room for one file).
Does:   the upgrade fails with "Function not implemented; ... put that right and run this again", and the job is refused until the upgrade has been run.

CONTROL=1 gives the mount a rename. It needs OLD_HALYARD, and libfuse3.
"""
import os
import subprocess
from machines import CONTROL, HERE, Job, build, main, need, sh, tool


def scenario():
    sh("cc", f"{HERE}/bucket.c", "-o", "bucket", *sh("pkg-config", "--cflags", "--libs", "fuse3").split())
    os.mkdir("objects"), os.mkdir("shared")
    subprocess.run(["./bucket", "objects", "shared"], env={**os.environ, **({"RENAME": "1"} if CONTROL else {})}, check=True)
    work = dict(ranks=2, DIRECTORY="shared/saved", disks=False)
    build("loops.c", old=True)
    Job([0], hold=("main", 50), old=True, **work).reach().kill()
    need(Job([0], hold=("main", 50), old=True, **work).reach().kill().resumed("main") == 50, "0.2.0 does not resume there")
    build("loops.c")
    status = tool("upgrade", "shared/saved").returncode
    job = Job([0], **work).finish().show()
    if job.resumed("main") == 50:
        return False, "the job resumed from step 50"
    return True, f"0.2.0 resumes from this directory, but the upgrade exited with {status}, and this version's job with {job.statuses()[0]}"


main(scenario)
