"""For the scripts that build or write a program of their own."""
import glob
import os
import subprocess
import tempfile

from common import TOP


def pkg(*words):
    return subprocess.check_output(["pkg-config", *words], text=True).split()


def put(name, text):
    with open(f"{TOP}/{name}", "w") as file:
        file.write(text)
    return f"{TOP}/{name}"


def job(command, ranks=2, **variables):
    """Returns how it ended, and its folder."""
    folder = tempfile.mkdtemp(dir=TOP)
    path = ":".join(glob.glob(pkg("--variable=libdir", "halyard")[0] + "/python3*/*-packages"))
    return subprocess.run(["halyard", "run", "-n", str(ranks), "--restarts", "2", "--", *command], cwd=folder,
                          env={**os.environ, "PYTHONPATH": path, **variables},
                          stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120), folder
