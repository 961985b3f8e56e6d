#!/usr/bin/python3
"""Each restart leaves a whole copy of a set-up's closed file, and of a report with timings. CONTROL=1 has one kill in place of four."""
from common import CONTROL, TOP, run, verdict

status, files, output = run("killed", '''
if rank == 0:
    with halyard.open_file("mesh", "wb") as mesh: mesh.write(bytes(1 << 20))
    report = halyard.open_file("report")
c = halyard.Checkpoint(state, interval_steps=10)
def work(first):
    for step in range(first, 60):
        c.step(step); world.barrier(); die(c, str(step))
        if rank == 0: print(step, time.time(), "x" * 20000, file=report)
    if rank == 0: open("../ratio", "w").write(str(sum({os.stat(n).st_ino: os.path.getsize(n) for n in os.listdir()}.values()) /
                                                  (os.path.getsize("mesh") + os.path.getsize("report"))))
c.run(work)
halyard.finalize()
''', KILL="55" if CONTROL else "25,35,45,55")
if status:
    verdict(2)
ratio = float(open(TOP + "/killed/ratio").read())
print("room taken, in copies:", ratio)
verdict(int(ratio > 2.5))
