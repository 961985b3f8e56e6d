#!/usr/bin/python3
"""A job of 04cf411e (OLD_HALYARD) keeps an undeclared report open, and is killed. The job that resumes it empties the report,
and ends with 0. CONTROL=1 runs both with this build."""
import os
from common import CONTROL, HALYARD, run, stepping, verdict

program = stepping("print(step, file=file)", 'file = open("report", "w")', "file.close()")
first = HALYARD if CONTROL else os.environ["OLD_HALYARD"] + "/bin/halyard"
run("job", program, KILL="8", restarts=0, halyard=first, DIRECTORY="../saved")[0] or verdict(2)
status, files, _ = run("job", program, DIRECTORY="../saved")
verdict(2 if status not in (0, 65) else int(status == 0 and len(files["report"].split()) != 12))
