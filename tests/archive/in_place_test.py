"""`halyard checkpoint upgrade`, on the jobs that commits 3db911ab and 48d5a931 have left unfinished. See old_work.py."""
import fcntl
import glob
import os
import re
import shutil
import subprocess
import sys
import tempfile
import unittest
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import HANG_SECONDS, Job, Started, program, test_program, until
from jobs import Test as WithDisks
from jobs import halyard
from old_work import ARCHIVES, CASES, OLD


def contents(folder: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in folder.rglob("*-step-*")} | {path: path.read_bytes() for path in folder.rglob("done-tasks-*")}


def results_in(said: str) -> list[str]:
    return sorted(re.findall(r"task \w+ gives \w+", said))


class OldWork:
    """One case of one archive, in a folder of its own."""

    def __init__(self, test: unittest.TestCase, archive: str, name: str, within: Path | None = None) -> None:
        self.test, self.archive, self.case = test, archive, CASES[name]
        scratch = test.enterContext(tempfile.TemporaryDirectory(dir=within))
        subprocess.run(["tar", "--no-same-owner", "-C", scratch, "-xf", OLD / f"{archive}.tar.xz", name], check=True)
        self.now, self.early = Path(scratch, name, "now"), Path(scratch, name, "early")
        self.results = results_in(Path(scratch, name, "result").read_text())

    def upgrade(self, *folders: Path) -> None:
        """Each by itself, as its own host would."""
        for folder in folders or sorted(self.now.iterdir()):
            result = halyard("checkpoint", "upgrade", folder)
            self.test.assertEqual((result.returncode, result.stderr), (0, ""), result)

    def run(self, success: bool = True, disks: Sequence[object] = (), **variables: object) -> str:
        work = os.environ["PYTHON"] if self.case.shape == "python" else test_program("archive_work")
        with self.case.start(self.now, program("halyard"), work, disks, **variables) as job:
            job.await_exit(HANG_SECONDS, success)
            return str(job)

    def assert_resumes(self, disks: Sequence[object] = ()) -> str:
        """From where it had stopped in each loop, to the old version's own result, and with no task done again."""
        said = self.run(disks=disks)
        tasks = "12" if self.case.is_survey else ["none"]
        loops = [f"steps from {40 if self.case.shape == 'down' else 60}", *["shots from 1"] * (self.case.shape in ("nested", "python"))]
        self.test.assertEqual(sorted(re.findall(r"task \w+: .* from \d+", said)), sorted(f"task {task}: {loop}" for task in tasks for loop in loops), said)
        self.test.assertEqual(results_in(said), self.results[self.case.is_survey:], said)
        return said


class Test(WithDisks):
    def each(self, name: str, archives: Sequence[str] = tuple(ARCHIVES)) -> Iterator[OldWork]:
        return (OldWork(self, archive, name) for archive in archives if name in ARCHIVES[archive])

    def with_each(self, name: str, check: Callable[[OldWork], None]) -> None:
        """A job mostly waits, so the archives take their turns side by side."""
        with ThreadPoolExecutor() as pool:
            list(pool.map(check, list(self.each(name))))

    def assert_resumes_once_upgraded(self, name: str) -> None:
        def check(work: OldWork) -> None:
            before = contents(work.now)
            self.assertIn("halyard checkpoint upgrade", work.run(success=False))
            self.assertEqual(contents(work.now), before)
            for folder in work.now.iterdir():
                verified = halyard("checkpoint", "verify", folder)
                self.assertEqual((verified.returncode, "damaged" in verified.stdout), (1, False), verified)
                self.assertIn(f"halyard checkpoint upgrade {folder}", verified.stdout)
            work.upgrade()
            after = contents(work.now)
            for folder in work.now.iterdir():
                has_receipts = work.case.disks in (0, work.case.hosts)  # a job in which some host has no disk writes none
                self.assertEqual((verified := halyard("checkpoint", "verify", folder)).returncode, not has_receipts, verified)
                self.assertIn("nothing to upgrade", halyard("checkpoint", "upgrade", folder).stdout)
            self.assertEqual(contents(work.now), after)
            work.assert_resumes()
        self.with_each(name, check)


class SharedDirectories(Test):
    def test_a_grid(self) -> None:
        self.assert_resumes_once_upgraded("shared")

    def test_a_loop_that_counts_down(self) -> None:
        self.assert_resumes_once_upgraded("shared-down")

    def test_an_inner_loop(self) -> None:
        self.assert_resumes_once_upgraded("shared-nested")

    def test_a_survey(self) -> None:
        self.assert_resumes_once_upgraded("shared-survey")


class LocalDisks(Test):
    def test_copies(self) -> None:
        self.assert_resumes_once_upgraded("copies")

    def test_compressed_fields(self) -> None:
        self.assert_resumes_once_upgraded("compressed")

    def test_a_loop_that_counts_down(self) -> None:
        self.assert_resumes_once_upgraded("down")

    def test_beside_a_shared_directory(self) -> None:
        self.assert_resumes_once_upgraded("both")


class InnerLoopsAndTasks(Test):
    def test_an_inner_loop(self) -> None:
        self.assert_resumes_once_upgraded("nested")

    def test_a_survey(self) -> None:
        self.assert_resumes_once_upgraded("survey")


class InPython(Test):
    def test_an_inner_loop_in_a_shared_directory(self) -> None:
        self.assert_resumes_once_upgraded("shared-python")

    def test_a_survey_on_local_disks(self) -> None:
        self.assert_resumes_once_upgraded("python-survey")


class SomeDisks(Test):
    def test_shards_that_were_upgraded_apart_make_up_for_a_lost_disk_on_other_hosts(self) -> None:
        def check(work: OldWork) -> None:
            work.upgrade()
            work.assert_resumes(disks=[3, "empty", 5, 0, 4, 2])
        self.with_each("code", check)

    def test_one_that_has_been_forgotten_stops_the_job_until_it_is_upgraded_too(self) -> None:
        def check(work: OldWork) -> None:
            work.upgrade(work.now / "0", work.now / "1")
            forgotten = contents(work.now / "2")
            said = work.run(success=False, HALYARD_STARTUP_TIMEOUT="10s")
            self.assertIn(f"halyard checkpoint upgrade {work.now / '2'}", said)
            self.assertEqual((contents(work.now / "2"), " from " in said.replace("resume from", "")), (forgotten, False), said)
            work.upgrade(work.now / "2")
            work.assert_resumes()
        self.with_each("copies", check)


class Newcomers(Test):
    """Their old files are another program's."""

    def start(self, job: Job, name: str, *role: object) -> Started:
        return job.start(name, None, ["run", "-n", 3, "--hosts", 3, "--rendezvous", job.rendezvous, *role, "--restarts", 3, "--checkpoint-dir",
                                      self.folder / name, "--", test_program("checkpoint_cases"), "every=10", "step_ms=5"])

    def start_job(self) -> Job:
        job = self.enterContext(Job(3, environment={"HALYARD_MOVE_SLOW_HOSTS": "off"}))
        for host in range(3):
            self.start(job, str(host), "--host-index", host)
        job.await_matches("saved", 1)
        return job

    def assert_leaves(self, job: Job, *role: object) -> None:
        shutil.copytree(OldWork(self, "format-3", "copies").now / "0", self.folder / "old")
        before, launcher = contents(self.folder / "old"), self.start(job, "old", *role)
        self.assertEqual(launcher.wait(HANG_SECONDS), 1, job)
        self.assertIn(f"halyard checkpoint upgrade {self.folder / 'old'}", launcher.err.splitlines()[-1])
        self.assertEqual(contents(self.folder / "old"), before)

    def saves_on(self, disk: str) -> set[str]:
        """Unlike a Path's, this glob passes over a folder that is renamed meanwhile."""
        return {Path(path).name.partition(".")[0] for path in glob.glob(f"{self.folder / disk}/*/*.receipt")}

    def await_new_save(self, job: Job, disk: str, earlier: set[str]) -> None:
        until(lambda: self.saves_on(disk) - earlier, lambda: str(job))

    def test_a_spare_leaves_at_once_and_fails_no_drain(self) -> None:
        job = self.start_job()
        self.assert_leaves(job, "--spare")
        self.start(job, "new", "--spare").wait_for("waits as a spare")
        self.assertEqual(halyard("drain", "--pid", job.launchers["0"].process.pid, 2).returncode, 0, job)
        self.await_new_save(job, "new", self.saves_on("new"))

    def test_a_replacement_leaves_and_joins_once_it_has_been_upgraded(self) -> None:
        job = self.start_job()
        job.launchers["2"].close()
        self.assert_leaves(job, "--host-index", 2)
        self.assertEqual(halyard("checkpoint", "upgrade", self.folder / "old").returncode, 0)
        earlier = self.saves_on("old")
        self.start(job, "old", "--host-index", 2)
        self.await_new_save(job, "old", earlier)


class Backups(Test):
    """The old files do not show that `now` descends from `early`."""

    def assert_further_work_wins(self, name: str) -> None:
        def check(work: OldWork) -> None:
            work.upgrade(*work.now.iterdir(), *work.early.iterdir())
            shutil.copytree(work.early, work.now, dirs_exist_ok=True)
            work.assert_resumes()
        self.with_each(name, check)

    def test_the_further_work_wins_in_a_shared_directory(self) -> None:
        self.assert_further_work_wins("shared")

    def test_and_if_it_counts_down(self) -> None:
        self.assert_further_work_wins("shared-down")

    def test_and_on_local_disks(self) -> None:
        self.assert_further_work_wins("copies")

    def test_and_if_it_counts_down_on_local_disks(self) -> None:
        self.assert_further_work_wins("down")


class Countdowns(Test):
    def assert_wins_over_what_this_version_has_made_of_a_backup(self, name: str) -> None:
        def check(work: OldWork) -> None:
            work.upgrade(*work.now.iterdir(), *work.early.iterdir())
            further = work.now.rename(work.now.with_name("further"))
            work.early.rename(work.now)
            self.assertIn("steps from 80", work.run(success=False, STOP=55))
            shutil.copytree(further, work.now, dirs_exist_ok=True)
            work.assert_resumes()
        self.with_each(name, check)

    def test_in_a_shared_directory(self) -> None:
        self.assert_wins_over_what_this_version_has_made_of_a_backup("shared-down")

    def test_on_local_disks(self) -> None:
        self.assert_wins_over_what_this_version_has_made_of_a_backup("down")

    def test_a_disk_with_one_checkpoint_cannot_see_the_direction_and_is_outvoted(self) -> None:
        work = OldWork(self, "format-3", "down")
        for path in set(work.now.glob("0/*/*-step-*")) - set(work.now.glob("0/*/*-step-40.*")):
            path.unlink()
        work.upgrade(*work.now.iterdir(), *work.early.iterdir())
        shutil.copytree(work.early, work.now, dirs_exist_ok=True)
        work.assert_resumes()


class OtherWork(Test):
    def test_an_inner_loop_of_format_3_is_refused_inside_a_loop_of_another_description(self) -> None:
        for is_outer_removed_first in False, True:
            work = OldWork(self, "format-3", "shared-nested")
            for action in sorted(["upgrade", "remove"], reverse=not is_outer_removed_first):
                work.upgrade() if action == "upgrade" else shutil.rmtree(work.now / "saved/shots.checkpoints")
            said = work.run(success=False, MODEL="another model")
            self.assertEqual(("steps from" in said, "inside a loop" in said), (False, True), said)

    def test_where_no_file_shows_the_description_the_user_may_vouch_for_it(self) -> None:
        work = OldWork(self, "format-3", "shared-nested")
        shutil.rmtree(work.now / "saved/shots.checkpoints")
        work.upgrade()
        self.assertIn("HALYARD_SAME_WORK", work.run(success=False))
        said = work.run(HALYARD_SAME_WORK="on")
        self.assertEqual(("steps from 60" in said, work.results[0] in said), (True, True), said)


class Mishaps(Test):
    def assert_loses_nothing_if_killed(self, name: str, folder: str) -> None:
        """At each call that changes a name or ends a write, in turn."""
        if subprocess.run(["sh", "-c", "strace -o /dev/null true"], capture_output=True).returncode != 0:
            self.skipTest("needs strace")
        work = OldWork(self, "format-3-then-4", name)
        calm = Path(shutil.copytree(work.now / folder, work.now.with_name("calm")))
        work.upgrade(calm)
        original = work.now.joinpath(folder).rename(work.now.with_name("original"))
        expected = {path.relative_to(calm): data for path, data in contents(calm).items()}
        for call in "fsync", "rename":
            for count in range(1, sys.maxsize):
                copy = Path(shutil.copytree(original, work.now / folder))
                killed = subprocess.run(["strace", "-fo", "/dev/null", "-e", f"inject=/^{call}:signal=KILL:when={count}",
                                         program("halyard"), "checkpoint", "upgrade", copy], capture_output=True,
                                        env=os.environ | {"ASAN_OPTIONS": "detect_leaks=0"})
                work.upgrade(copy)
                self.assertEqual({path.relative_to(copy): data for path, data in contents(copy).items()}, expected, (call, count))
                self.assertEqual(list(copy.rglob("*.new")), [])
                shutil.rmtree(copy)
                if killed.returncode == 0:
                    break
            self.assertGreater(count, 4)

    def test_one_that_is_killed_at_any_point_ends_alike_when_it_is_run_again(self) -> None:
        self.assert_loses_nothing_if_killed("shared", "saved")
        self.assert_loses_nothing_if_killed("copies", "1")

    def test_a_full_disk_fails_it_and_loses_nothing(self) -> None:
        for name in "shared", "copies":
            disk = self.small_disk(name, 16 << 20)
            work = OldWork(self, "format-4", name, disk)
            before = contents(work.now)
            (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free))
            for folder in work.now.iterdir():
                result = halyard("checkpoint", "upgrade", folder)
                self.assertEqual((result.returncode, "No space left" in result.stderr), (1, True), result)
            self.assertEqual(contents(work.now), before)
            os.truncate(disk / "filler", (disk / "filler").stat().st_size - 300_000)  # room for one file
            work.upgrade()
            (disk / "filler").unlink()
            work.assert_resumes()

    def test_it_changes_nothing_beside_a_live_job(self) -> None:
        """These are the locks that the old versions' ranks and launchers hold."""
        for name, pattern, lock in (("shared-nested", "saved/steps.step-1.*/lock", fcntl.lockf), ("copies", "0/*/lock", fcntl.flock)):
            work = OldWork(self, "format-4", name)
            before, path = contents(work.now), next(work.now.glob(pattern))
            with open(path) as file:
                lock(file, fcntl.LOCK_SH)
                result = halyard("checkpoint", "upgrade", path.parent.parent)
            self.assertEqual((result.returncode, "a job is using" in result.stderr, contents(work.now)), (1, True, before), result)

    def test_it_says_so_if_the_folder_above_is_named(self) -> None:
        work = OldWork(self, "format-4", "shared")
        self.assertIn("no checkpoint is there at all", halyard("checkpoint", "upgrade", work.now).stdout)

    def test_a_damaged_file_stays_as_it_is_and_the_job_does_without_it(self) -> None:
        work = OldWork(self, "format-4", "copies")
        damaged = next(work.now.glob("1/*/*-step-60.rank-1.part"))
        damaged.write_bytes(bad := damaged.read_bytes()[:-40] + b"damage" + damaged.read_bytes()[-34:])
        result = halyard("checkpoint", "upgrade", work.now / "1")
        self.assertEqual((result.returncode, f"{damaged} is damaged" in result.stderr, damaged.read_bytes()), (0, True, bad), result)
        work.upgrade(work.now / "0", work.now / "2")
        work.assert_resumes()


if __name__ == "__main__":
    unittest.main()
