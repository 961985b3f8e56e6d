#!/usr/bin/python3
"""Steps write snapshots, which are read at the end. A trial from step 5, with another setting, writes some of them over.
The user goes back to step 10, and that job reads the trial's, with status 0. CONTROL=1 leaves the trial out."""
from common import CONTROL, run, stepping, verdict

PROGRAM = stepping('Path(f"u-{step}").write_text(os.environ.get("GAIN", "1"))',
                   after='print("sum", sum(int(Path(f"u-{step}").read_text()) for step in range(12)))')


def job(*options, **variables):
    return run("job", PROGRAM, restarts=0, options=["--input", "/dev/null", *options], DIRECTORY="../saved", **variables)


job(KILL="11")[0] or verdict(2)
CONTROL or job("--resume-step", "5", GAIN="7", KILL="8")[0] or verdict(2)
status, _, said = job("--resume-step", "10")
verdict(2 if status not in (0, 65) else int(status == 0 and "sum 12" not in said))
