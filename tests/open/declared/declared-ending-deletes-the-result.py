#!/usr/bin/python3
"""A job has finalized, and is still plotting. The command is started again by mistake, and opens the report. The first job exits with 0 and deletes
its own result, so the second, once refused, has nothing to put back. CONTROL=1 starts the second after the first's exit."""
import os
from common import CONTROL, TOP, run, verdict

import threading
import time
P = '''
def wait_for(name):
    while not os.path.exists("../" + name): time.sleep(.02)
is_first = os.environ["JOB"] == "first"
if rank == 0: report = halyard.open_file("report"); print("head", file=report)
if not is_first: open("../opened", "w").close(); wait_for("ended")  # a long set-up
c = halyard.Checkpoint(state, interval_steps=10, directory="../ck")
def work(first):
    for step in range(first, 30):
        c.step(step); world.barrier()
        if rank == 0: print(step, file=report)
c.run(work)
if rank == 0: report.close()
halyard.finalize()
open("../finalized", "w").close()
if os.environ.get("CONTROL") != "1": wait_for("opened")
'''
results = []


def first():
    results.append(run("job", P, ranks=1, restarts=0, JOB="first"))
    open(TOP + "/job/ended", "w").close()


thread = threading.Thread(target=first)
thread.start()
while not os.path.exists(TOP + ("/job/ended" if CONTROL else "/job/finalized")) and thread.is_alive():
    time.sleep(.02)
status, files, _ = run("job", P, ranks=1, restarts=0, JOB="second")
thread.join()
print(files)
verdict(2 if results[0][0] or not status else int(not files["report"].endswith(b"29\n")))
