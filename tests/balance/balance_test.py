"""`halyard run --balance` with rod.c. The policy's own tests are in tests/launch/balance_test.cc."""
import json
import re
import subprocess
import tempfile
import unittest
from pathlib import Path

from harness import Job, program, test_program, until


class Rod(Job):
    def __init__(self, folder: Path) -> None:
        super().__init__(4, 4, cwd=folder)
        self.stop_file = folder / "stop"

    def said(self) -> str:
        return "".join(launcher.out + launcher.err for launcher in self.launchers.values())

    def await_words(self, words: str, count: int = 1) -> None:
        until(lambda: len(re.findall(words, self.said())) >= count, lambda: f"{words}: {self}", 120, interval=0.1)

    def lengths(self, block: int) -> list[int]:
        found = re.findall(rf"block {block} has (\d+) cells from step (\d+)", self.said())
        return [int(length) for length, _ in sorted(found, key=lambda each: int(each[1]))]


class Case(unittest.TestCase):
    def start(self, kind: str, *options: str) -> Rod:
        job = self.enterContext(Rod(Path(self.enterContext(tempfile.TemporaryDirectory()))))
        job.launch_all("run", "--restarts", 1, *options, program=[test_program("balance_rod"), kind])
        return job

    def finish(self, job: Rod) -> None:
        job.stop_file.touch()
        self.assertEqual([launcher.wait() for launcher in job.launchers.values()], [0] * 4, job)
        steps = sorted(map(int, re.findall(r"(?m)^step (\d+)$", job.said())))
        self.assertEqual(steps, list(range(len(steps))), job)


class DearEnds(Case):
    def test_get_short_blocks_but_only_if_the_user_asks(self) -> None:
        unasked, job = self.start("plain"), self.start("plain", "--balance")
        job.await_words(r"the move changed the job's pace by \+")
        self.assertIn("since some blocks cost more than the rest", job.said())
        job.await_words("block . has", 8)
        for block in 0, 3:
            self.assertLess(job.lengths(block)[1], 45, job)
        self.assertEqual(unasked.lengths(0), [60], unasked)

        top = [program("halyard"), "top", "--json", "--pid", str(unasked.launchers[0].process.pid)]
        shown = json.loads(subprocess.check_output(top))
        self.assertGreaterEqual(shown["step"]["slowest_seconds"], 0.048)  # the sleep of an outer block
        self.assertGreaterEqual(shown["step"]["seconds"], 0.04)
        computing = {rank["rank"]: rank["step"]["computing"] for rank in shown["ranks"]}
        self.assertGreater(computing[0], computing[1])
        self.finish(unasked)
        self.finish(job)


class GoingBack(Case):
    def test_follows_blocks_that_turn_out_slower(self) -> None:
        job = self.start("fussy", "--balance")
        job.await_words("block 0 has", 3)
        job.await_words("its earlier blocks were better")
        self.assertRegex(job.said(), r"(?s)pace by -\d+%, so there will be no other.*its earlier blocks were better")
        self.assertEqual(job.lengths(0)[::2], [60, 60], job)
        self.finish(job)


class Refusals(Case):
    def test_a_job_that_cannot_be_recut_is_told_so_and_runs_on(self) -> None:
        jobs = {"the job keeps its 4 ranks": self.start("unmarked", "--balance"),
                "the job is not balanced": self.start("two-grids", "--balance")}
        for words, job in jobs.items():
            job.await_words(words)
            self.finish(job)
            self.assertEqual(job.lengths(0), [60], job)

    def test_it_needs_restarts(self) -> None:
        ran = subprocess.run([program("halyard"), "run", "-n", "2", "--balance", "true"], capture_output=True, text=True)
        self.assertNotEqual(ran.returncode, 0)
        self.assertIn("--balance needs --restarts", ran.stderr)


if __name__ == "__main__":
    unittest.main()
