"""`halyard checkpoint remove`, and what `list` says of branches. The jobs run old/work.c, which saves every ten steps."""
import os
import re
import shutil
import signal
import unittest
from pathlib import Path

from harness import HANG_SECONDS, Job, program, send_signal, test_program, until
from jobs import Test as WithDisks
from jobs import halyard
from old_work import CASES

ABANDONED = "on an abandoned branch, which ends at step 30"
TWO_BRANCHES = [(60, "a job takes this one"), (50, "an ancestor"), (30, ABANDONED), (20, ABANDONED)]


class Test(WithDisks):
    case, places = "shared", ["saved"]

    def start(self, folder: Path, **variables: object) -> Job:
        return self.enterContext(CASES[self.case].start(folder, program("halyard"), test_program("archive_work"), **variables))

    def work(self, name: str = "work", **variables: object) -> str:
        job = self.start(self.folder / name, **variables)
        job.await_exit(HANG_SECONDS, "STOP" not in variables)
        return str(job)

    def make_two_branches(self) -> None:
        """The one that ran last has got less far."""
        self.work("backup", STOP=15)
        shutil.copytree(self.folder / "backup", self.folder / "work")
        self.work("backup", STOP=65)
        self.work(STOP=35)
        shutil.copytree(self.folder / "backup", self.folder / "work", dirs_exist_ok=True)

    def listed(self, place: str | None = None) -> list[tuple[int, str]]:
        said = halyard("checkpoint", "list", self.folder / "work" / (place or self.places[0])).stdout
        return [(int(step), standing) for step, standing in re.findall(r"step (\d+): [^;]*; ([^;]*);", said)]

    def remove(self, *options: object, status: int = 0) -> str:
        results = [halyard("checkpoint", "remove", self.folder / "work" / place, *options) for place in self.places]
        self.assertEqual({result.returncode for result in results}, {status}, results)
        return "".join(result.stdout + result.stderr for result in results)

    def steps_of_files(self) -> set[int]:
        return {int(re.findall(r"-step-(\d+)\.", path.name)[0]) for path in (self.folder / "work").rglob("*-step-*")}


class Branches(Test):
    def test_the_list_names_the_one_that_a_job_takes_and_only_yes_removes_the_other(self) -> None:
        self.make_two_branches()
        self.assertEqual(self.listed(), TWO_BRANCHES)
        self.assertRegex(self.remove(), "would remove step 30 .*\nwould remove step 20 .*\n(.*\n)?nothing has been removed")
        self.assertEqual(self.steps_of_files(), {20, 30, 50, 60})
        self.assertIn("removing step 30", self.remove("--yes"))
        self.assertEqual((self.listed(), self.steps_of_files()), (TWO_BRANCHES[:2], {50, 60}))
        self.assertIn("no abandoned branch", self.remove("--yes"))
        said = self.work()
        self.assertEqual(("steps from 60" in said, "warning" in said), (True, False), said)

    def test_a_branch_stays_if_the_one_that_has_beaten_it_is_damaged(self) -> None:
        self.make_two_branches()
        for path in (self.folder / "work").rglob("*-step-[56]0*.part"):
            with open(path, "r+b") as file:
                file.seek(5000)
                file.write(b"damage")
        self.assertIn("no abandoned branch", self.remove("--yes"))
        self.assertEqual(self.steps_of_files(), {20, 30, 50, 60})

    def test_another_models_checkpoints_are_no_abandoned_branch(self) -> None:
        self.work("backup", STOP=65, MODEL="another")
        self.work(STOP=35)
        shutil.copytree(self.folder / "backup", self.folder / "work", dirs_exist_ok=True)
        self.assertIn("no abandoned branch", self.remove("--yes"))
        self.assertEqual(self.steps_of_files(), {20, 30, 50, 60})

    def test_nor_are_those_of_another_input(self) -> None:
        given = self.folder / "input"
        for name, stop in ("backup", 65), ("work", 35):
            given.write_text(name)
            self.work(name, STOP=stop, HALYARD_INPUTS=given)
        shutil.copytree(self.folder / "backup", self.folder / "work", dirs_exist_ok=True)
        self.assertIn("no abandoned branch", self.remove("--yes"))
        self.assertEqual(self.steps_of_files(), {20, 30, 50, 60})

    def test_a_step_that_two_jobs_have_saved_needs_a_run(self) -> None:
        self.work("backup", STOP=15)
        shutil.copytree(self.folder / "backup", self.folder / "work")
        self.work("backup", STOP=25)
        self.work("backup", STOP=45)
        self.work(STOP=35)
        shutil.copytree(self.folder / "backup", self.folder / "work", dirs_exist_ok=True)
        run = re.findall(r"--run: (\d+), \d+", self.remove("--step", 30, "--yes", status=1))[0]
        self.assertEqual([step for step, _ in self.listed()].count(30), 2)
        self.remove("--step", 30, "--run", run, "--yes")
        self.assertEqual([step for step, _ in self.listed()].count(30), 1)

    def test_one_that_was_cut_short_is_finished_by_the_next(self) -> None:
        self.make_two_branches()
        for path in list((self.folder / "work").rglob("*-step-30*.part")):
            path.unlink()
        self.remove("--yes")
        self.assertEqual(self.steps_of_files(), {50, 60})

    def test_it_is_refused_beside_a_job_even_if_that_is_suspended(self) -> None:
        job = self.start(self.folder / "work", HOLD=25)
        until(lambda: "holding" in job.output(), lambda: str(job))
        send_signal([job.pid_of(0)] if len(self.places) == 1 else [], signal.SIGSTOP)
        self.assertIn("a job is using", self.remove("--step", 10, "--yes", status=1))
        self.assertEqual(self.steps_of_files(), {10, 20})

    def test_a_job_goes_back_once_its_latest_step_has_been_removed(self) -> None:
        self.work(STOP=35)
        self.assertRegex(self.remove("--step", 30), "would remove step 30 .* a job takes this one")
        self.remove("--step", 30, "--yes")
        self.assertEqual(self.steps_of_files(), {20})
        said = self.work()
        self.assertEqual(("steps from 20" in said, "warning" in said), (True, False), said)


class OnLocalDisks(Branches):
    case, places = "copies", ["0", "1", "2"]


class OnDisksWithShards(Test):
    case, places = "code", list("012345")

    def test_a_share_of_a_further_branch_does_not_abandon_the_only_one_that_can_be_rebuilt(self) -> None:
        self.work("backup", STOP=65)
        self.work(STOP=35)
        for disk in "012":
            shutil.copytree(self.folder / "backup" / disk, self.folder / "work" / disk, dirs_exist_ok=True)
        self.assertNotIn("removing", self.remove("--yes"))
        self.assertIn((30, "on another branch, which ends at step 30 and may be needed"), self.listed())


class ChosenSteps(Test):
    case = "shared-nested"

    def test_a_step_that_several_objects_have_needs_a_name_and_one_that_none_has_is_an_error(self) -> None:
        self.work(STOP=95)
        self.assertRegex(self.remove("--step", 90, "--yes", status=1), "--name: 'steps.step-0', 'steps.step-1'")
        for wrong in ("--step", 91), ("--step", 90, "--name", "typo"), ("--step", 90, "--run", 7):
            self.assertIn("no such checkpoint", self.remove(*wrong, "--yes", status=1))
        self.remove("--step", 90, "--name", "steps.step-1", "--yes")
        self.assertEqual([path.parent.name for path in self.folder.rglob("*-step-90.manifest")], ["steps.step-0.checkpoints"])

    def test_a_step_with_a_leading_zero_is_decimal(self) -> None:
        self.work(STOP=25)
        self.assertIn("would remove step 20 ", self.remove("--step", "020"))

    def test_the_users_own_files_stay(self) -> None:
        self.work(STOP=25)
        own = self.folder / "work/saved/steps.step-1.checkpoints/notes-on-step-20.txt"
        own.touch()
        self.remove("--step", 20, "--yes")
        self.assertTrue(os.path.exists(own))


if __name__ == "__main__":
    unittest.main()
