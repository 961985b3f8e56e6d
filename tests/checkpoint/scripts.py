"""Jobs of small Python programs, in a folder of the test's own."""
import os
import subprocess
import tempfile
import textwrap
import unittest
from pathlib import Path

from harness import Job

PYTHON = os.environ["PYTHON"]

HEAD = """import os, signal, sys, time
import numpy as np
import halyard
STEPS = int(os.environ.get("STEPS", 12))
def say(*words):
    if halyard.rank() == 0:
        print(*words, flush=True)
def die_once():
    if (halyard.rank(), halyard.incarnation()) == (1, 0):
        os.kill(os.getpid(), signal.SIGKILL)
def hold(name):
    say("holding", name)
    while not os.path.exists(name):
        time.sleep(0.01)
def loop(checkpoint, advance, steps=STEPS):
    def work(first):
        say("from", first)
        for step in range(first, steps):
            checkpoint.step(step)
            checkpoint.wait()
            advance(step)
    checkpoint.run(work)
"""

# Adds its argument to the state at each step.
COUNT = """
halyard.init(resilient=True)
gain, u = int(sys.argv.pop()), np.zeros(int(os.environ.get("CELLS", 1)), int)
checkpoint = halyard.Checkpoint({"u": u}, directory=os.environ.get("DIRECTORY", "saved"), interval_steps=5,
                                description=os.environ.get("DESCRIPTION"))
def advance(step):
    if str(step) == os.environ.get("HOLD"):
        hold("go")
    u[...] += gain
loop(checkpoint, advance)
say("result", u[0])
halyard.finalize()
"""


class Test(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory())).resolve()

    def write(self, text: str, name: str = "main.py") -> None:
        (self.folder / name).parent.mkdir(exist_ok=True)
        (self.folder / name).write_text(HEAD + textwrap.dedent(text))

    def start(self, *words: object, ranks: int = 2, hosts: int = 1, options: str = "", within: str = ".",
              program: str = PYTHON, **variables: object) -> Job:
        variables["OMP_NUM_THREADS"] = 1
        job = self.enterContext(Job(hosts, environment={name: str(value) for name, value in variables.items()},
                                    cwd=self.folder / within))
        for host in range(hosts):
            job.start(host, None, ["run", "-n", ranks, *(job.host_arguments(host) if hosts > 1 else []),
                                   *options.format(host=host).split(), "--", program, *(words or ["main.py"])])
        return job

    def outcome(self, job: Job) -> tuple[int, list[str], str]:
        status = max(abs(launcher.wait()) for launcher in job.launchers.values())
        return status, job.launchers[0].out.splitlines(), "".join(launcher.err for launcher in job.launchers.values())

    def lines(self, job: Job) -> list[str]:
        status, lines, errors = self.outcome(job)
        self.assertEqual(status, 0, errors)
        return lines

    def files(self) -> dict[str, bytes]:
        return {str(path): path.read_bytes() for path in self.folder.glob("saved/**/*-step-*")}

    def assert_fails(self, job: Job, pattern: str) -> None:
        status, lines, errors = self.outcome(job)
        self.assertNotEqual(status, 0, lines)
        self.assertRegex(errors, pattern)

    def mount(self, *arguments: object, on: str) -> Path:
        (self.folder / on).mkdir()
        subprocess.run(["mount", *map(str, arguments), self.folder / on], check=True)
        self.addCleanup(subprocess.run, ["umount", "--quiet", "--lazy", self.folder / on])
        return self.folder / on

    def mount_twice(self) -> None:
        """Each overlay keeps its own locks, and both write to one folder."""
        for name in "empty", "store", "work-one", "work-two":
            (self.folder / name).mkdir()
        for name in "one", "two":
            layers = f"lowerdir={self.folder}/empty,upperdir={self.folder}/store,workdir={self.folder}/work-{name},index=off"
            try:
                self.mount("-t", "overlay", "-o", layers, "none", on=name)
            except subprocess.CalledProcessError:
                self.skipTest("no overlay can be mounted here")
