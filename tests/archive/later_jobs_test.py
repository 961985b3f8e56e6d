"""What a job makes of the folders that it finds under --checkpoint-dir: an older format's, backups, and those on full disks."""
import contextlib
import itertools
import os
import shutil
import subprocess
import tempfile
import time
import unittest
from collections.abc import Sequence
from pathlib import Path

from harness import Job, test_program, until
from jobs import halyard

SURVEY = "--tasks", 2, "--ranks-per-task", 3


def result_of(rank: int) -> str:
    total = rank
    for step in range(36):
        total = (total * 31 + step % 6) % 2**64
    return f"rank {rank} has {total:x}"


class Test(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        shutil.copy(test_program("archive_nested"), self.folder / "nested")

    def new_job(self, hosts: int, **settings: str) -> Job:
        return self.enterContext(Job(hosts, 3, environment={"PATH": f"{self.folder}:{os.environ['PATH']}"} | settings))

    def launch(self, job: Job, disks: Sequence[str], options: Sequence[object], command: str = "nested") -> None:
        for host, disk in enumerate(disks):
            job.start(host, None, ["run", "-n", 3, *(job.host_arguments(host) if len(disks) > 1 else []), *options,
                                   "--checkpoint-dir", self.folder / disk, "--", *command.split()])

    def run_job(self, disks: Sequence[str], *options: object, command: str = "nested", success: bool = True, **settings: str) -> str:
        job = self.new_job(len(disks), **settings)
        self.launch(job, disks, options, command)
        job.await_exit(120, success)
        return str(job)

    def leave_unfinished(self, disks: Sequence[str], *options: object) -> None:
        self.run_job(disks, *options, success=False, STOP="1")

    def assert_resumes(self, said: str, task: str = "none") -> None:
        for line in "outer from 2", "inner from 4", *map(result_of, range(3)):
            self.assertIn(f"task {task}: {line}", said)


class Format3(Test):
    def setUp(self) -> None:
        super().setUp()
        self.unpack_and_upgrade("disks-of-format-3", "*/[012]")

    def unpack_and_upgrade(self, archive: str, disks: str) -> None:
        subprocess.run(["tar", "--no-same-owner", "-xzf", Path(__file__).parent / f"old/{archive}.tar.gz", "-C", self.folder], check=True)
        for disk in self.folder.glob(disks):
            self.assertIn("upgraded", halyard("checkpoint", "upgrade", disk).stdout)

    def test_a_job_resumes_with_its_inner_loop_and_without_one_disk(self) -> None:
        self.assertEqual(halyard("checkpoint", "verify", self.folder / "job/0").returncode, 0)
        self.assert_resumes(self.run_job(["job/2", "empty", "job/0"]))

    def test_a_survey_resumes_without_its_done_task(self) -> None:
        said = self.run_job(["survey/1", "survey/2", "survey/0"], *SURVEY)
        self.assert_resumes(said, "1")
        self.assertNotIn("task 0: rank", said)

    def test_other_arguments_are_refused_unless_it_is_the_same_work(self) -> None:
        disks = ["job/0", "job/1", "job/2"]
        self.assertIn("other arguments", self.run_job(disks, command="nested 2", success=False))
        self.assert_resumes(self.run_job(disks, command="nested 2", HALYARD_SAME_WORK="on"))

    def test_the_same_work_is_remembered_for_that_command_alone(self) -> None:
        disks = ["job/0", "job/1", "job/2"]
        self.run_job(disks, command="nested 2", HALYARD_SAME_WORK="on")
        for folder in filter(Path.is_dir, list(self.folder.glob("job/*/*"))):
            shutil.rmtree(folder)
        self.unpack_and_upgrade("disks-of-format-3", "job/*")
        self.assertIn("other arguments", self.run_job(disks, command="nested 3", success=False))
        self.assert_resumes(self.run_job(disks, command="nested 2"))

    def run_described(self, description: str, success: bool = True, **settings: str) -> str:
        if not (self.folder / "described").exists():
            self.unpack_and_upgrade("described-disk-of-format-3", "described")
        return self.run_job(["described"], success=success, DESCRIPTION=description, **settings)

    def test_an_inner_loop_resumes_with_a_described_loop_around_it(self) -> None:
        self.assert_resumes(self.run_described("one model"))

    def test_it_starts_afresh_inside_a_loop_of_another_description_and_leaves_the_files(self) -> None:
        self.assertNotIn(" from ", self.run_described("another model", success=False, STOP="1"))
        self.assert_resumes(self.run_described("another model"))
        self.assert_resumes(self.run_described("one model"))


class Backups(Test):
    def test_one_that_is_put_back_beside_damaged_files_is_used_whichever_is_found_first(self) -> None:
        self.leave_unfinished("a")
        own, = (self.folder / "a").iterdir()
        twin = Path(shutil.copytree(own, own.with_name(own.name[:-16] + "1" * 16)))
        for path in *own.glob("*.rank-1.part"), *twin.glob("*.rank-2.part"):
            with open(path, "r+b") as file:
                file.write(b"damage")
        self.assert_resumes(self.run_job("a"))

    def test_verify_fails_one_that_lacks_a_file(self) -> None:
        self.leave_unfinished("abc")
        self.assertEqual(halyard("checkpoint", "verify", self.folder / "b").returncode, 0)
        next(self.folder.glob("b/*/*-step-1.rank-2.part")).unlink()
        result = halyard("checkpoint", "verify", self.folder / "b")
        self.assertEqual((result.returncode, "lacks 1 of this disk's files" in result.stdout), (1, True), result)

    def test_and_one_of_several_machines_whichever_lacks_a_file(self) -> None:
        self.leave_unfinished("abc")
        backup = self.folder / "backup"
        for disk in "abc":
            shutil.copytree(self.folder / disk, backup, dirs_exist_ok=True)
        self.assertEqual(halyard("checkpoint", "verify", backup).returncode, 0)
        copies = list(backup.glob("*/*-step-1.rank-2.part"))
        self.assertGreater(len(copies), 1)
        for copy in copies:
            away = copy.rename(self.folder / "away")
            result = halyard("checkpoint", "verify", backup)
            self.assertEqual((result.returncode, f"files in {copy.parent}" in result.stdout), (1, True), result)
            away.rename(copy)

    def test_and_one_that_was_cut_short_before_any_receipt(self) -> None:
        self.leave_unfinished("a")
        for path in set(self.folder.glob("a/*/*-step-*")) - set(self.folder.glob("a/*/*.rank-0.part")):
            path.unlink()
        self.assertEqual(halyard("checkpoint", "verify", self.folder / "a").returncode, 1)


class Strangers(Test):
    def test_a_scripts_second_program_is_not_taken_for_its_first_under_a_new_name(self) -> None:
        shutil.copy(self.folder / "nested", self.folder / "second")
        (self.folder / "both").write_text("nested && second\n")
        self.run_job("a", command=f"sh {self.folder}/both", success=False, STOP="1")
        self.assertEqual(self.run_job("a", command=f"sh {self.folder}/both").count(result_of(0)), 2)

    @unittest.skipUnless(os.geteuid() == 0, "it needs root")
    def test_another_users_folder_is_passed_over_whatever_its_name(self) -> None:
        (foreign := self.folder / "a/job.123").mkdir(parents=True)
        os.chown(foreign, 1234, 1234)
        self.assertIn(result_of(0), self.run_job("a"))

    def test_a_renamed_program_is_refused_and_an_unrelated_one_starts_afresh(self) -> None:
        self.leave_unfinished("a")
        shutil.copy(self.folder / "nested", self.folder / "renamed")
        self.assertIn("give it its former name", self.run_job("a", command="renamed", success=False))
        self.assertIn("starts afresh", self.run_job("a", command="renamed with-arguments"))
        self.assert_resumes(self.run_job("a"))

    def test_a_survey_waits_for_a_spare_that_knows_of_more_done_tasks_than_its_hosts(self) -> None:
        self.leave_unfinished("ab", *SURVEY)
        self.run_job("c", *SURVEY)
        job = self.new_job(2)
        job.start("spare", None, ["run", "-n", 3, "--hosts", 2, "--spare", "--rendezvous", job.rendezvous, *SURVEY,
                                  "--checkpoint-dir", self.folder / "c", "--", "nested"])
        time.sleep(5)  # so that it calls as seldom as it ever does
        self.launch(job, "ab", SURVEY)
        job.await_exit(120)
        self.assertNotIn("task 1: rank", str(job))


class FullDisks(Test):
    def mount(self, name: str) -> Path:
        (disk := self.folder / name).mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "nr_inodes=200,mode=700", "none", disk], capture_output=True).returncode:
            self.skipTest("a small file system cannot be mounted")
        self.addCleanup(subprocess.run, ["umount", "--lazy", disk])
        return disk

    def fill(self, disk: Path) -> None:
        with contextlib.suppress(OSError):
            for number in itertools.count():
                (disk / f"filler-{number}").touch()

    def test_one_with_no_room_for_a_folder_is_still_read(self) -> None:
        disk = self.mount("a")
        self.leave_unfinished(["a/saved"])
        inner = next(disk.rglob("*step-4*")).name.split("-")[1]
        for older in list(disk.rglob(f"*{inner}*step-2*")):  # which the job would remove for room
            older.unlink()
        self.fill(disk)
        said = self.run_job(["a/saved"], success=False)
        self.assert_resumes(said)
        self.assertIn("could not be written to --checkpoint-dir", said)

    def test_it_fails_no_task(self) -> None:
        ((disk := self.mount("a")) / "saved").mkdir()
        self.fill(disk)
        self.assertIn("No space left", self.run_job(["a/saved", "b"], *SURVEY))

    def test_a_done_task_is_noted_once_it_has_room(self) -> None:
        ((disk := self.mount("a")) / "saved").mkdir()
        self.fill(disk)
        (self.folder / "task").write_text("test $HALYARD_TASK = 0 || sleep 1000\n")
        job = self.new_job(1)
        self.launch(job, ["a/saved"], SURVEY, f"sh {self.folder}/task")
        job.launchers[0].wait_for("cannot record")
        time.sleep(3)
        for path in list(disk.glob("filler-*")):
            path.unlink()
        until(lambda: list(disk.glob("saved/done-tasks-*")), "a ledger", 30)

    def test_it_is_used_once_it_has_room(self) -> None:
        self.fill(disk := self.mount("a"))
        job = self.new_job(1)
        self.launch(job, ["a/saved"], [], f"{test_program('store_large_state')} 1 1000000")
        job.launchers[0].wait_for("No space left")
        for path in list(disk.glob("filler-*")):
            path.unlink()
        deadline = time.monotonic() + 60
        while "saved;" not in halyard("checkpoint", "list", disk / "saved").stdout:
            self.assertLess(time.monotonic(), deadline, "no save has reached the disk")


if __name__ == "__main__":
    unittest.main()
