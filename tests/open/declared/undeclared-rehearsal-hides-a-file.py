#!/usr/bin/python3
"""A rehearsal is killed while it has put a file of the user's aside. The file stays hidden. CONTROL=1 sends SIGINT."""
import os
import signal
import subprocess
import time
from pathlib import Path
from common import CONTROL, HALYARD, PRELUDE, TOP, stepping, verdict

job = Path(TOP, "job")
job.mkdir()
(job / "model").write_text("the user's only copy")
Path(TOP, "p.py").write_text(PRELUDE + stepping('file = open("model", "r+"); file.write("T"); file.close()',
                                                'os.path.exists("model") or (Path("../is-aside").touch(), time.sleep(60))'))
rehearsal = subprocess.Popen([HALYARD, "run", "-n", "2", "--rehearse", "--", "/usr/bin/python3", "../p.py"], cwd=job)
while not Path(TOP, "is-aside").exists():
    rehearsal.poll() is None or verdict(2)
    time.sleep(0.05)
rehearsal.send_signal(signal.SIGINT if CONTROL else signal.SIGKILL)
print("status", rehearsal.wait(), os.listdir(job))
verdict(int(not (job / "model").exists()))
