#!/usr/bin/python3
"""After `upgrade`, the two old checkpoints on a once lost host's disk are never removed, so with room for three no save reaches the disks.

0.2.0 runs on three hosts and a spare, loses host 2 at step 50, and is killed at step 100. All four disks are upgraded, and `remove --yes` is run on
each, as CHANGELOG.md says. The same command then runs on the same machines. Each disk has room for three and a half checkpoints.
Should: its saves reach the disks, and it ends with 0. CONTROL=1 has this version make the same history, with no upgrade. It needs OLD_HALYARD, the
        prefix of 48d5a931.
"""
import shutil
from machines import CONTROL, Job, build, disk, main, need, sh, tool


def scenario():
    for m in range(4):
        sh("mount", "-t", "tmpfs", "-o", "size=100m", "none", disk(m))
    work = dict(restarts=3, KIB=2048, STEPS=200)
    build("loops.c", old=not CONTROL)
    first = Job([0, 1, 2], [3], hold=("main", 50), old=not CONTROL, **work).reach()
    first.kill([2]).reach("main", 100).kill()
    two = max(shutil.disk_usage(disk(m)).used for m in range(4))
    build("loops.c")
    for m in range(4):
        need(tool("upgrade", f"disk{m}/ck", quiet=True).returncode == 0, "an upgrade failed"), tool("remove", f"disk{m}/ck", "--yes", quiet=True)
        sh("mount", "-o", f"remount,size={two * 7 // 4}", disk(m))
    second = Job([0, 1, 2], [3], **work).finish().show()
    need(second.resumed("main") == 100, "the job did not resume")
    missed = [e.step for e in second.events("saved") if "in_directory=0" in e.text]
    return bool(missed), f"the job ended with {second.statuses()}, and these saves missed the disks: {missed}"


main(scenario)
