#!/usr/bin/python3
# flake8: noqa
"""A shot builds its stepping function at its first call, and keeps it. A rank is killed at step 75 of a shot of the second sum, which saves
every 10 steps. The restart should go on within that shot. With the argument stamp, the work sets a time of day that the shot reads.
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
put("p.py", r'''
import os, sys, time, numpy as np, halyard
way = sys.argv[1]
halyard.init(resilient=True)
shots = halyard.Shots(2, interval_steps=1)
def make_stepper():
    def advance(u, m): u += m
    return advance
stepper, stamp = None if way == "lazy" else make_stepper(), ""
def shot(k, m):
    global stepper
    if stepper is None: stepper = make_stepper()
    u, first = np.zeros(1), None
    for step in shots.steps(100, {"u": u}, interval_steps=10):
        if first is None:
            first = step
            if (halyard.incarnation(), halyard.rank(), m) == (1, 1, 2): print(stamp, "begins at", step, flush=True)
        time.sleep(.01)
        if (halyard.incarnation(), halyard.rank(), m, step) == (0, 1, 2, 75): os.kill(os.getpid(), 9)
        stepper(u, m)
    return u
def work():
    global stamp
    for m in (1, 2, 3):
        if way == "stamp": stamp = str(halyard.world.allreduce(time.time(), "max"))
        shots.sum(shot, m)
shots.run(work)
halyard.finalize()
''')
ended = job("eager" if CONTROL else (sys.argv[1:] or ["lazy"])[0], options=["--restarts", "1"])
assert ended.returncode == 0, ended.stderr
step = int(re.search(r"begins at (\d+)", ended.stdout)[1])
print("the shot began again at step", step)
sys.exit(int(step == 0))
