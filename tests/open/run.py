#!/usr/bin/env python3
"""Runs one script of this suite against an installation of a build, in network and PID namespaces that nothing outlives.

The status is 1 if the bug shows, 0 if it does not, 77 if this machine cannot run the script, and otherwise 2.
"""
import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
SKIPPED = 77
PYTHON = "/usr/bin/python3"  # the scripts' jobs use this one
UNSHARE = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
LONGEST_SECONDS = 280  # a test runs its script twice


def succeeds(*command: str) -> bool:
    return shutil.which(command[0]) is not None and subprocess.run(command, capture_output=True).returncode == 0


# What a row of bugs.txt may ask for.
NEEDS = {
    "cgroup": lambda: os.access("/sys/fs/cgroup/memory/tasks", os.W_OK),
    "devito": lambda: succeeds(os.environ.get("DEVITO_PYTHON", PYTHON), "-c", "from devito import Operator"),
    "fortran": lambda: shutil.which("gfortran"),
    "fuse": lambda: os.path.exists("/dev/fuse") and succeeds("pkg-config", "fuse3"),
    "loop": lambda: os.path.exists("/dev/loop-control") and shutil.which("mkfs.ext4"),
    "mpi": lambda: succeeds(PYTHON, "-c", "import mpi4py"),
    "old-release": lambda: os.environ.get("OLD_HALYARD"),
    "slurm": lambda: shutil.which("slurmctld"),
    "strace": lambda: shutil.which("strace"),
}


def needs_by_script() -> dict[str, list[str]]:
    rows = (line.split() for line in (HERE / "bugs.txt").read_text().splitlines() if line and not line.startswith("#"))
    return {row[0]: row[4:] for row in rows}


def run(script: Path, prefix: Path, is_control: bool) -> int:
    environment = os.environ | {
        "PATH": f"{prefix}/bin:{os.environ['PATH']}", "PKG_CONFIG_PATH": str(next(prefix.rglob("pkgconfig"))),
        "PYTHONPATH": ":".join(map(str, prefix.glob("lib/python*/*-packages"))), "PYTHONDONTWRITEBYTECODE": "1",
        "HALYARD_SOURCE": str(HERE.parents[1]), "CONTROL": "1" if is_control else ""}
    environment.pop("HALYARD_INPUTS", None)  # some bugs need a job that has declared none
    interpreter = "bash" if script.suffix == ".sh" else PYTHON
    command = ["timeout", "-s", "KILL", str(LONGEST_SECONDS), *UNSHARE, "bash", "-c", 'ip link set lo up && "$@"; exit', "-", interpreter, script]
    status = subprocess.run(command, env=environment, stdin=subprocess.DEVNULL).returncode
    return status if status in (0, 1) else 2


def main() -> int:
    needs = needs_by_script()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path)
    parser.add_argument("name", choices=needs, metavar="name", help="a name in bugs.txt")
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    options = parser.parse_args()
    lacking = [need for need in needs[options.name] if not NEEDS[need]()]
    if os.geteuid() != 0 or not succeeds(*UNSHARE, "true"):
        lacking.append("root")
    if lacking:
        print("skipped: it needs", ", ".join(lacking))
        return SKIPPED
    (script,) = (path for path in HERE.glob(f"*/{options.name}.*") if path.suffix in (".py", ".sh"))
    with tempfile.TemporaryDirectory(dir="/tmp") as prefix:  # the scripts hide /var/tmp
        os.chmod(prefix, 0o755)
        if subprocess.run(["cmake", "--install", options.build, "--prefix", prefix], stdout=subprocess.DEVNULL).returncode != 0:
            return 2
        return run(script, Path(prefix), options.control)


if __name__ == "__main__":
    sys.exit(main())
