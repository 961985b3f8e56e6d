#!/usr/bin/python3
"""A job with --resume-step second:40 is moved to spares by drains, and stopped before that loop. The next job runs on the spares. CONTROL=1: one
first machine stays.
"""
import subprocess

import common  # noqa: F401
from machines import CONTROL, Job, main, need, until


def scenario():
    base, work = ["--input", "/dev/null"], dict(SHAPE="later", STEPS=55, restarts=3)
    right = Job([9], disks=False, **work).finish().result()
    Job([0, 1], options=base, hold=("second", 50), MISTAKE="second 45", **work).reach().kill()
    job = Job([0, 1], spares=[2, 3], options=base + ["--resume-step", "second:40"], PACE_MS=100, **{**work, "STEPS": 5000})
    need(until(lambda: job.events("saved"), 30), "no step")
    for m in (0, 1)[:2 - CONTROL]:
        done = subprocess.run(["halyard", "drain", str(m), "--pid", str(job.launchers[m].pid)], env=job.environment, capture_output=True, text=True, timeout=60)
        need(done.returncode == 0, f"drain: {done.stderr}")
    job.kill().show()
    last = Job([1, 2, 3][not CONTROL:][:2], spares=[3] * CONTROL, options=base, **work).finish().show()
    return last.resumed("second") != 40, (
        f"statuses {last.statuses()}; 'second' took up step {last.resumed('second')}, where 40 was chosen; "
        f"right result: {last.result() == right}")


main(scenario)
