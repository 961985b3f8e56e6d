"""Whole jobs behind a switch that records their traffic, and flips bits in the launchers'. FLIPS=2000 makes them long."""
import json
import os
import re
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

from harness import Job, Network, enter_private_namespaces, program, send_signal, test_program, until
from harness.switch import Switch

MTU = 9000
FLIPS = int(os.environ.get("FLIPS", 10))  # at least, of each kind
CHANCES = {"rendezvous": 0.1, "control": 0.02, "shards": 0.005, "tools": 0.05}
INPUT_LINES = 50000
PATTERNS = [b"state-pattern", b"input-pattern", b"output-pattern"]


class Wire(unittest.TestCase):
    ENCRYPT = "on"

    @classmethod
    def setUpClass(cls) -> None:
        cls.network = Network(5, mtu=MTU)
        cls.switch = Switch(cls.network, MTU)
        cls.switch.watched = PATTERNS

    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.switch.flips.clear()
        self.switch.seen.clear()
        self.switch.between = None

    def start(self, chances: dict[str, float]) -> Job:
        self.switch.chances = chances
        (self.folder / "input").write_text("".join(f"input-pattern {line}\n" for line in range(INPUT_LINES)))
        job = self.enterContext(Job(4, 4, self.network[:4], environment={"HALYARD_ENCRYPT": self.ENCRYPT, "HALYARD_MOVE_SLOW_HOSTS": "off"},
                                    stdin=self.enterContext(open(self.folder / "input"))))
        job.rendezvous = f"{self.network[1].address}:7000"
        command = [test_program("mesh_patterned"), self.folder / "stop"]
        job.launch_spare("spare", self.network[4], "run", "--restarts", 2, program=command)
        job.launch_all("run", "--restarts", 2, program=command)
        job.await_matches(r"output-pattern \d 20\n", 4)
        return job

    def finish(self, job: Job) -> None:
        (self.folder / "stop").touch()
        job.await_exit(60)
        print(f"HALYARD_ENCRYPT={self.ENCRYPT}: {dict(self.switch.flips)}")

    def ranks_seen_by_top(self, job: Job) -> int:
        top = [*self.network[1].enter, program("halyard"), "top", "--json", "--pid", str(job.pid_of(1))]
        return len(json.loads(subprocess.check_output(top, env=job.environment))["ranks"])

    def test_flips_in_every_kind_cost_no_restart_save_or_line_and_are_counted(self) -> None:
        job = self.start(CHANCES)
        surveys = []
        until(lambda: surveys.append(self.ranks_seen_by_top(job)) or all(self.switch.flips[kind] >= FLIPS for kind in CHANCES),
              lambda: f"more flips than {self.switch.flips}: {job}", 6 * FLIPS + 60, interval=0.05)
        self.finish(job)
        self.assertGreater(surveys.count(4), 0.95 * len(surveys))  # a tool asks only five times
        self.assertEqual(re.findall(r"from step (\d+) in incarnation (\d+)", job.output()), [("0", "0")] * 4, job)
        steps = [[int(step) for step in re.findall(rf"output-pattern {rank} (\d+)\n", job.output())] for rank in range(4)]
        self.assertEqual(steps, [list(range(len(steps[0])))] * 4)
        counted = sum(map(int, re.findall(r"the network damaged (\d+) of", str(job))))
        self.assertGreater(counted, self.switch.flips.total() / 4)

    def test_a_spare_gets_the_right_state_and_input_through_them_and_a_capture_shows_neither(self) -> None:
        job = self.start(CHANCES)
        send_signal(Network.processes(self.network[:1]), signal.SIGKILL)
        del job.launchers[0]
        steps = job.await_matches(r"from step (\d+) in incarnation 1", 4)
        self.finish(job)
        self.assertGreaterEqual(min(map(int, steps)), 10)
        self.assertIn(f"read {INPUT_LINES} lines", job.launchers["spare"].out)
        self.assertEqual(self.switch.seen, set() if self.ENCRYPT == "on" else {b"state-pattern", b"input-pattern"})

    def test_a_link_that_keeps_damaging_is_named_and_saves_go_round_it(self) -> None:
        self.switch.between = {machine.address for machine in self.network[:2]}
        job = self.start({"control": 0.3, "shards": 0.3})
        job.await_matches(r"output-pattern \d 100\n", 4)
        job.launchers[0].wait_for(r"between host 0 \[[\d.]+\] and host 1 \[[\d.]+\] keeps damaging")
        self.finish(job)
        self.assertEqual(re.findall(r"incarnation (\d+)", job.output()), ["0"] * 4, job)


class Checksummed(Wire):
    ENCRYPT = "off"


if __name__ == "__main__":
    enter_private_namespaces()
    unittest.main()
