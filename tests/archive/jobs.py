"""Jobs of ../checkpoint/cases.cc, and the files that they leave."""
import subprocess

import cases
from cases import SPARE
from faults_test import LONGEST
from harness import program

SHORT = {"directory": "saved", "every": 10, "steps": 35}


def hosts(names):
    return {name: index for index, name in enumerate(names)}


def spares(names):
    return dict.fromkeys(names, SPARE)


def step_of(path):
    return int(path.name.partition("-step-")[2].partition(".")[0])


def halyard(*arguments):
    return subprocess.run([program("halyard"), *map(str, arguments)], capture_output=True, text=True, timeout=LONGEST)


class Test(cases.Test):
    def endless(self, ranks, machines=None, **more):
        return self.job(ranks, machines, restarts=9, **{"directory": "saved", "every": 10, "step_ms": 2} | more)

    def file(self, member, step):
        return next(self.folder.glob(f"a/saved/*/members/{member}/*-step-{step}.part"))

    def files(self, *disks):
        return {path: path.read_bytes() for disk in disks or "a" for path in (self.folder / disk).rglob("*.part")}

    def assert_resumes(self, job, saved):
        (step, origin), = job.first_restores()
        self.assertTrue(step >= saved and origin == "directory", f"{step} from {origin}, but {saved} was saved")
