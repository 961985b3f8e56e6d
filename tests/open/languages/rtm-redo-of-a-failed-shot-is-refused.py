#!/usr/bin/python3
# flake8: noqa
"""One shot's SEG-Y file is cut short, so its task of halyard-rtm fails. The user replaces the file, and gives --redo for that task.
With CONTROL=1 the first file is whole, so that the first survey ends well.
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
def run(*words): return subprocess.run(["halyard", "run", "-n", "4", *words], cwd=top, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=300)
def store(data):
    with open(f"{top}/shot-2.sgy", "wb") as file: file.write(data)
assert run("--", "halyard-seismic", "--size", "80x1x40", "--steps", "300", "--shots", "4", "--traces", "shot.sgy").returncode == 0
pool = ["--tasks", "4", "--ranks-per-task", "1", "--restarts", "1", "--checkpoint-dir", "saved"]
rtm = ["--", "halyard-rtm", "--size", "80x1x40", "--traces", *(f"shot-{n}.sgy" for n in (1, 2, 3, 4)), "--segy", "image.sgy"]
with open(f"{top}/shot-2.sgy", "rb") as file: good = file.read()
store(good if CONTROL else good[:5000])
assert (run(*pool, *rtm).returncode == 0) == CONTROL
store(good)
later = run(*pool, "--redo", "1", *rtm)
print("status", later.returncode, *re.findall(r"halyard-rtm: .*cannot be stacked.*", later.stderr)[:1])
sys.exit(int(later.returncode != 0 or not os.path.exists(f"{top}/image.sgy")))
