"""The user goes back to an older checkpoint with --resume-step, and every later restart and job stays on that branch."""
import unittest
from collections.abc import Callable, Iterable
from pathlib import Path

import later_jobs_test
from cases import Case
from faults_test import LONGEST
from jobs import Test, halyard
from local_disks_test import OnLocalDisks


def damage(parts: Iterable[Path]) -> None:
    for path in parts:
        with open(path, "r+b") as file:
            file.seek(5000)
            file.write(b"damage")


class Scenarios:
    """Each begins with steps 100 and 200 saved."""
    has_disk = has_directory = False

    def start_job(self, step: object = None, restarts: int = 0, **arguments: object) -> Case:
        environment = {} if step is None else {"HALYARD_RESUME_STEP": str(step)}
        arguments = {"every": 10} | arguments | {"directory": "saved"} if self.has_disk else {"every": 10} | arguments
        job = self.enterContext((OnLocalDisks if self.has_disk else Case)(2, 1, restarts, environment, arguments))
        job.add(self.folder / "a", 0, **{"directory": "shared"} if self.has_directory else {})
        return job

    def resumes_at(self, step: object = None, **arguments: object) -> int:
        job = self.start_job(step, **arguments).finish()
        self.said = job.launchers["a"].err
        (restored, _), = job.first_restores()
        return restored

    def places(self) -> list[Path]:
        return [self.folder / "a" / name for name, is_used in (("saved", self.has_disk), ("shared", self.has_directory)) if is_used]

    def setUp(self) -> None:
        super().setUp()
        self.resumes_at(every=100, steps=205)

    def test_later_jobs_follow_the_choice_and_the_other_branch_can_still_be_had(self) -> None:
        self.assertEqual(self.resumes_at(100, steps=135), 100)
        self.assertEqual(self.resumes_at(steps=155), 130)
        self.assertIn("also holds step 200 of another job", self.said)
        self.assertEqual(self.resumes_at(200, steps=215), 200)
        self.assertEqual(self.resumes_at(steps=215), 210)

    def test_a_job_that_ends_before_its_first_save_has_recorded_it(self) -> None:
        self.resumes_at(100, steps=105)
        self.assertEqual(self.resumes_at(steps=105), 100)

    def test_the_same_command_goes_on_once_that_step_has_gone(self) -> None:
        self.resumes_at(100, steps=135)
        self.assertEqual(self.resumes_at(100, steps=145), 130)
        self.assertIn("an earlier job has gone on from step 100", self.said)

    def test_a_restart_does_not_go_back_again(self) -> None:
        job = self.start_job(100, restarts=1, step_ms=20, stop=self.stop)
        job.await_save_after(100)
        saved = job.kill_and_await_restore(1)
        self.finish(job)
        self.assertEqual(job.restores(0)[0][0], 100)
        self.assertGreaterEqual(job.restores(0)[1][0], saved)

    def test_a_step_or_an_object_that_is_not_there_is_named(self) -> None:
        before = sorted(self.files().values())
        job = self.start_job(150, start_again=1, steps=300)
        job.await_exit(LONGEST, success=False)
        self.assertRegex(str(job.events("error")), "asks for step 150 of 'group-0', but there is no such checkpoint")
        self.assertTrue(sorted(self.files().values()) == before, "it has changed the checkpoints")
        self.assertEqual(self.resumes_at("grop-0:100", steps=205), 200)
        self.assertIn("does not name 'group-0'", self.said)
        self.assertEqual(self.resumes_at("other:7,group-0:100", steps=105), 100)

    def test_a_damaged_choice_gives_way_to_its_ancestor_whose_work_carries_it_on(self) -> None:
        earlier = {path.name for path in self.folder.rglob("*.part")}
        self.resumes_at(100, steps=105)
        damage(path for path in self.folder.rglob("*.part") if path.name not in earlier)
        self.assertEqual(self.resumes_at(steps=135), 100)
        self.assertEqual(self.resumes_at(steps=135), 130)

    def test_a_damaged_branch_does_not_give_way_to_the_one_that_was_left(self) -> None:
        self.resumes_at(100, steps=135)
        damage(self.folder.rglob("*step-1[0-3]0*.part"))
        job = self.start_job(steps=300)
        job.await_exit(LONGEST, success=False)
        self.assertRegex(str(job.events("error")), "damaged")
        self.assertEqual(self.resumes_at(200, steps=205), 200)

    def assert_stays_rejected(self, lose: Callable[[Path], object]) -> None:
        self.resumes_at(100, steps=135)
        for path in list(self.folder.rglob("*step-1[0-3]0*")):
            lose(path)
        for place in self.places():
            self.assertRegex(halyard("checkpoint", "list", place).stdout, "step 200: .* --resume-step has left")
            self.assertNotIn("step 200", halyard("checkpoint", "remove", "--yes", place).stdout)
        job = self.start_job(steps=300)
        job.await_exit(LONGEST, success=False)
        self.assertRegex(str(job.events("error")), "damaged")
        self.assertEqual(self.resumes_at(200, steps=215), 200)
        self.assertEqual(self.resumes_at(steps=215), 210)

    def test_nor_does_one_of_which_no_label_can_be_read(self) -> None:
        self.assert_stays_rejected(lambda path: path.write_bytes(b""))

    def test_nor_does_one_whose_files_have_all_gone(self) -> None:
        self.assert_stays_rejected(Path.unlink)

    def test_work_that_starts_once_every_checkpoint_has_gone_is_not_rejected(self) -> None:
        self.resumes_at(100, steps=135)
        for path in list(self.folder.rglob("*step-*")):
            path.unlink()
        self.start_job(steps=35).finish()
        self.assertEqual(self.resumes_at(steps=35), 30)

    def test_the_tools_know_what_a_job_takes_beside_a_damaged_choice(self) -> None:
        earlier = {path.name for path in self.folder.rglob("*.part")}
        self.resumes_at(100, steps=105)
        for path in list(self.folder.rglob("*.part")):
            if path.name not in earlier:
                path.write_bytes(b"")
        for place in self.places():
            said = halyard("checkpoint", "list", place).stdout
            self.assertRegex(said, "step 200: .* --resume-step has left")
            self.assertRegex(said, "step 100: .* a job takes this one")
            self.assertNotIn("removing", halyard("checkpoint", "remove", "--yes", place).stdout)
        self.assertEqual(self.resumes_at(steps=105), 100)

    def test_a_damaged_one_is_not_replaced_by_another(self) -> None:
        damage(self.folder.rglob("*step-100*.part"))
        job = self.start_job(100, start_again=1, steps=300)
        job.await_exit(LONGEST, success=False)
        self.assertRegex(str(job.events("error")), "asks for step 100 .* damaged")
        self.assertEqual(self.resumes_at(steps=205), 200)


class InADirectory(Scenarios, Test):
    has_directory = True


class OnDisks(Scenarios, Test):
    has_disk = True


class InBothPlaces(Scenarios, Test):
    has_disk = has_directory = True


class Setting(later_jobs_test.Test):
    def test_inner_loops_of_the_branch_that_was_left_are_computed_again(self) -> None:
        self.leave_unfinished("a")
        said = self.run_job("a", "--resume-step", 2)
        for line in "outer from 2", later_jobs_test.result_of(0):
            self.assertIn(line, said)
        self.assertNotIn("inner from", said)

    def test_an_inner_loop_can_be_chosen_by_its_name(self) -> None:
        self.leave_unfinished("a")
        said = self.run_job("a", "--resume-step", "inner.step-2:2")
        for line in "outer from 2", "inner from 2", later_jobs_test.result_of(0):
            self.assertIn(line, said)

    def test_a_survey_must_name_the_task(self) -> None:
        said = self.run_job("a", *later_jobs_test.SURVEY, "--resume-step", 2, success=False)
        self.assertIn("must name a task's object, as in outer.task-0:2", said)

    def test_bad_values_are_refused(self) -> None:
        for value in "-1", "ten", "a:", "1,2", "a:1,a:2":
            result = halyard("run", "-n", 1, f"--resume-step={value}", "--", "true")
            self.assertTrue(result.returncode != 0 and "--resume-step" in result.stderr, result)


if __name__ == "__main__":
    unittest.main()
