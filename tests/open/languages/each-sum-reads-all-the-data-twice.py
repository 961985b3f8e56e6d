#!/usr/bin/python3
# flake8: noqa
"""No fault. A shot looks one trace header up in a list of 200,000 dicts. A sum of two such shots should take no time, and keep a step deadline of 2 s.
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
import sys, time, halyard
headers = [dict(shot=i // 1000, sx=1. * i, sy=2., gx=3., gy=4.) for i in range(int(sys.argv[1]))]
halyard.init(resilient=True)
shots = halyard.Shots(2)
def shot(k, m): return m * headers[k]["sx"]
def work():
    for m in range(3):
        began = time.monotonic()
        shots.sum(shot, m)
        if halyard.rank() == 0: print(time.monotonic() - began, flush=True)
shots.run(work)
halyard.finalize()
''')
count = 2 if CONTROL else 200_000
ended = job(count)
assert ended.returncode == 0, ended.stderr
seconds = min(map(float, ended.stdout.split()))
timed = job(count, HALYARD_STEP_TIMEOUT="2s")
print(f"the quickest sum took {seconds:.3f} s; with the deadline the status is {timed.returncode}", timed.stderr[:200])
sys.exit(int(seconds > .5))
