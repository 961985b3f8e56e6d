#!/usr/bin/python3
"""Steps write whole snapshots, which are read and removed at the end. A checkpoint of 0.3.0 (OLD_HALYARD) resumes with 65.
CONTROL=1 resumes with 0.3.0."""
import os
from common import CONTROL, HALYARD, differs, run, stepping, verdict

OLD = os.environ["OLD_HALYARD"] + "/bin/halyard"
program = stepping('Path(f"out/{step}").write_text("x")', 'os.makedirs("out", exist_ok=True)',
                   'Path("image").write_text("".join(each.read_text() for each in Path("out").iterdir())); shutil.rmtree("out")')
calm = run("calm", program, halyard=OLD)
run("killed", program, KILL="8", restarts=0, halyard=OLD, DIRECTORY="../saved")
verdict(2 if calm[0] else int(differs(calm, run("killed", program, halyard=OLD if CONTROL else HALYARD, DIRECTORY="../saved"))))
