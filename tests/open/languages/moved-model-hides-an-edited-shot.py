#!/usr/bin/python3
# flake8: noqa
"""A job with a description is killed in shot 2. The user corrects data/shot-0, and takes the same model from backup/, an older copy of the folder.
The shots are still read from data/. The job should be refused, or give the new total.
Exits with 1 if the bug shows, 0 if not, 2 if it could not run. CONTROL=1 leaves the trigger out."""
import glob, os, re, subprocess, sys, tempfile
CONTROL = os.environ.get("CONTROL") == "1"
def hook(*error): sys.__excepthook__(*error); sys.stdout.flush(); os._exit(2)
sys.excepthook = hook
libdir = subprocess.check_output(["pkg-config", "--variable=libdir", "halyard"], text=True).strip()
temporary = tempfile.TemporaryDirectory(prefix="halyard-find-"); top = temporary.name
ENV = {**os.environ, "PYTHONDONTWRITEBYTECODE": "1", "OPENBLAS_NUM_THREADS": "1",
       "PYTHONPATH": ":".join(glob.glob(libdir + "/python3*/*-packages") + os.environ.get("PYTHONPATH", "").split(":"))}
def put(name, text):
    with open(f"{top}/{name}", "w") as file: file.write(text)
def job(*words, options=(), python=sys.executable, **variables):
    return subprocess.run(["halyard", "run", "-n", "2", *options, "--", python, "p.py", *map(str, words)], cwd=top, env={**ENV, **variables},
                          stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=300)
import shutil, time
put("p.py", r'''
import os, sys, numpy as np, halyard
halyard.init(resilient=True)
total = np.zeros(1)
outer = halyard.Checkpoint({"total": total}, name="stack", directory="saved", description="four shots", interval_steps=1)
outer.add_input(sys.argv[1])
def one_shot(shot):
    with open(path := f"data/shot-{shot}") as file: data = int(file.read())
    u = np.zeros(1)
    inner = halyard.Checkpoint({"u": u}, name="shot", interval_steps=5)
    inner.add_input(path)
    def propagate(first):
        for step in range(first, 10):
            inner.step(step)
            u[0] += data
            if (shot, step, sys.argv[2]) == (2, 7, "die"): inner.wait(), outer.wait(), halyard.world.barrier(), os.kill(os.getpid(), 9)
    inner.run(propagate)
    inner.close()
    return u[0]
def stack(first):
    for shot in range(first, 4):
        outer.step(shot)
        total[0] += one_shot(shot)
    if halyard.rank() == 0: print(int(total[0]))
outer.run(stack)
halyard.finalize()
''')
os.mkdir(f"{top}/data"), put("data/model", "a model")
for shot in range(4): put(f"data/shot-{shot}", str(shot + 1))
shutil.copytree(f"{top}/data", f"{top}/backup"), time.sleep(.1)
first = job("data/model", "die")
assert first.returncode == 137, first.stderr
put("data/shot-0", "9"), time.sleep(.1)
later = job("data/model" if CONTROL else "backup/model", "live")
assert later.returncode == 0 or "another input" in later.stderr, later.stderr
print(f"status {later.returncode}, total '{later.stdout.strip()}', where the data gives 180")
sys.exit(int(later.returncode == 0 and later.stdout.strip() != "180"))
