"""A job of climb.cc whose shape changes, on machines made of network namespaces."""
import re
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any, Iterable

from harness import Network, expect, test_program, until
from spares.cluster import Cluster


class Climb(Cluster):
    def __init__(self, network: Network, folder: Path, arguments: Iterable[str] = (), **keywords: Any) -> None:
        keywords.setdefault("program", [test_program("resize_climb"), folder, *arguments])
        super().__init__(network, folder, **keywords)

    def __str__(self) -> str:
        return "".join(f"\n== machine {name}\n" + "\n".join(
            [line for line in launcher.out.splitlines() if not line.startswith("step ")][-12:])
            for name, launcher in self.launchers.items())

    def begin_resize(self, *arguments: Any) -> subprocess.Popen:
        return subprocess.Popen([self.halyard, "resize", *map(str, arguments)], env=self.environment, text=True,
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def resize(self, *arguments: Any) -> tuple[int, str]:
        command = self.begin_resize(*arguments)
        said = command.communicate(timeout=100)[0]
        return command.returncode, said

    def steps(self, ranks: int | None = None) -> list[int]:
        return [int(step) for step in re.findall(rf"(?m)^step (\d+) of {ranks or '[0-9]+'}$", self.everything_said())]

    def await_steps(self, ranks: int, count: int = 5) -> None:
        before = len(self.steps(ranks))
        until(lambda: len(self.steps(ranks)) >= before + count, lambda: f"steps of {ranks} ranks: {self}", 60, interval=0.05)
        self.check_safety()

    def shares(self) -> dict[int, int]:
        """How many ranks each machine runs, if any."""
        counts = {machine: sum(bool(launcher.pids_of(rank)) for rank in range(16)) for machine, launcher in self.launchers.items()}
        return {machine: count for machine, count in counts.items() if count}

    def end(self, ranks: int) -> None:
        self.ranks = ranks
        self.finish()
        expect(set(self.steps()) >= set(range(max(self.steps()))), f"a step was skipped: {self}")


class ResizeTest(unittest.TestCase):
    network: Network

    def climb(self, *arguments: str, hosts: int = 3, ranks: int = 6, spares: Iterable[int] = (), **keywords: Any) -> Climb:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        job = self.enterContext(Climb(self.network, folder, arguments, hosts=hosts, ranks=ranks, **keywords))
        self.addCleanup(self.repair_network)
        return job.start_all(spares)

    def repair_network(self) -> None:
        self.network.heal()
        for machine in self.network:
            machine.plug(True)

    def resize(self, job: Climb, *arguments: Any) -> None:
        status, said = job.resize(*arguments)
        self.assertEqual(status, 0, f"{said}{job}")

    def assert_refused(self, job: Climb, arguments: list[Any], words: str) -> None:
        status, said = job.resize(*arguments)
        self.assertNotEqual(status, 0, f"{said}{job}")
        self.assertRegex(said, words, job)

    def assert_no_step_repeated(self, job: Climb) -> None:
        steps = job.steps()  # once, since the job may still be stepping
        self.assertEqual(sorted(steps), list(range(len(steps))), job)
