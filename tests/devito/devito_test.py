"""halyard.devito, with the Devito of $PYTHON. It is skipped where that has none."""
import os
import re
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from harness import Job, LoopbackJob, Network, enter_private_namespaces
from harness.network import SKIPPED

HERE = Path(__file__).parent
PYTHON = [os.environ["PYTHON"], "-B"]
SETTINGS = {"DEVITO_MPI": "diag2", "OMPI_MCA_mpi_yield_when_idle": "1",
            "PYTHONPATH": str(Path(os.environ["BINARIES"]).parent / "python")}


class Case(unittest.TestCase):
    def setUp(self) -> None:
        self.settings = SETTINGS | {"TMPDIR": self.enterContext(tempfile.TemporaryDirectory())}  # for compiled operators

    def output(self, ranks: int, script: str, *arguments: object, restarts: int = 0, **settings: str) -> str:
        words = ["-n", ranks, "--restarts", restarts, "--", *PYTHON, HERE / script, *arguments]
        with LoopbackJob(["run"], words, **self.settings | settings) as job:
            self.assertEqual(job.finish(), 0, job)
            return job.output()

    def digest(self, ranks: int, *arguments: object, **settings: str) -> str:
        return re.findall(r"digest (\w+)", self.output(ranks, "shot.py", *arguments, **settings))[0]


class Examples(Case):
    def test_they_give_the_bits_that_they_give_with_mpi(self) -> None:
        for physics, ranks, mode in ("acoustic", 4, "overlap2"), ("acoustic", 1, "diag2"), ("elastic", 2, "diag2"), ("tti", 3, "overlap2"):
            with self.subTest(physics=physics, ranks=ranks):
                self.assertEqual(*[self.digest(ranks, carrier, physics, 20, 150, DEVITO_MPI=mode) for carrier in ("mpi", "halyard")])


class Operators(Case):
    def test_each_resumes_from_its_own_checkpoint(self) -> None:
        self.assertRegex(self.output(4, "operators.py", restarts=6), "".join(f"case {case} from step [123]0\n" for case in range(6)))

    def test_what_precedes_the_loop_sees_the_inputs_and_not_the_checkpoint(self) -> None:
        for case in "normalized", "elastic":
            with self.subTest(case):
                self.assertRegex(self.output(2, "preludes.py", case, restarts=1), "right from step [123]0")

    def test_a_run_is_known_by_each_number_and_by_no_padding(self) -> None:
        for dt, padding, step in (0.25, 1, 0), (0.5, 1, 0), (0.25, 2, 10):
            self.assertIn(f"from step {step}", self.output(2, "names.py", self.settings["TMPDIR"], dt, padding))

    def test_a_rank_may_be_killed_while_it_compiles(self) -> None:
        self.assertIn("right from step 0", self.output(2, "preludes.py", "normalized", "compiling", restarts=1))

    def test_or_while_it_compiles_an_operator_of_the_set_up(self) -> None:
        self.assertIn("right from step 0", self.output(2, "preludes.py", "normalized", "compiling", "set-up", restarts=1))

    def test_mistakes_are_refused(self) -> None:
        self.output(2, "mistakes.py")


class Rounding(Case):
    def test_with_fast_math(self) -> None:
        self.output(2, "rounding.py", restarts=1)

    def test_with_safe_math(self) -> None:
        self.output(2, "rounding.py", restarts=1, DEVITO_SAFE_MATH="1")


class Survey(Case):
    def fills_disk(self, mebibytes: int) -> bool:
        disk = self.enterContext(tempfile.TemporaryDirectory())
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mebibytes}m,mode=700", "none", disk], check=True)
        self.addCleanup(subprocess.run, ["umount", disk])
        words = ["-n", 2, "--restarts", 1, "--checkpoint-dir", disk, "--", *PYTHON, HERE / "survey.py"]
        with LoopbackJob(["run"], words, **self.settings) as job:
            self.assertEqual(job.finish(), 0, job)
            self.assertRegex(job.output(), "the last went on from step [123]0")
            return "No space left" in "\n".join(job.errors)


class FullDisk(Survey):
    def test_a_survey_goes_on_and_survives_a_restart(self) -> None:
        self.assertTrue(self.fills_disk(7))


class Room(Survey):
    def test_for_six_checkpoints(self) -> None:
        self.assertFalse(self.fills_disk(7), "the disk is full")

    def test_for_all(self) -> None:
        self.assertFalse(self.fills_disk(100))


class LostHost(Case):
    def test_the_acoustic_example_gives_the_same_bits(self) -> None:
        shot = ["acoustic", 20, 200]
        expected = self.digest(4, "mpi", *shot)
        job = self.enterContext(Job(3, 4, Network(3), environment=self.settings | {"HALYARD_COMPRESS": "on"}))
        job.launch_all("run", "--restarts", 2, program=[*PYTHON, HERE / "shot.py", "halyard", *shot, "halt"])
        job.await_matches("half way", 1)
        job.machines[1].plug(False)
        job.launchers.pop(1).close()
        job.await_exit(LoopbackJob.LONGEST)
        self.assertRegex(job.output(), f"digest {expected} from step [1-5]0,", job)


if __name__ == "__main__":
    if subprocess.run([*PYTHON, "-c", "import devito, mpi4py"], env=os.environ | SETTINGS, capture_output=True).returncode:
        print(f"skipped: {PYTHON[0]} has no Devito, or no mpi4py")
        sys.exit(SKIPPED)
    if any(word.startswith(("LostHost", "FullDisk", "Room")) for word in sys.argv):
        enter_private_namespaces()
    unittest.main()
