"""A file in the program's directory is restored only into the ranks and blocks that it belongs to, and is never lost."""
import os
import shutil
import signal
import subprocess
import time
import unittest
import unittest.mock
from pathlib import Path

from cases import SPARE
from faults_test import LONGEST
from harness import Job, test_program
from jobs import SHORT, Test, halyard, hosts, spares, step_of


class OneDirectory(Test):
    def test_the_only_checkpoint_is_known_to_have_been_saved_and_starting_again_leaves_it(self):
        once = SHORT | {"steps": 15}
        self.job(3, **once).finish()
        self.file(1, 10).unlink()
        before = self.files()
        self.assert_fails(self.job(3, **once), "no checkpoint.*step 10")
        self.assertEqual(self.job(3, start_again=1, **SHORT).finish().first_restores(), {(0, "lost")})
        self.assertLessEqual(before.items(), self.files().items())
        self.assertEqual(self.job(3, **SHORT).finish().first_restores(), {(30, "directory")})

    def test_going_back_to_the_checkpoint_before_is_said_and_leaves_the_newer_files(self):
        self.job(3, **SHORT).finish()
        away = self.file(1, 30)
        away.rename(self.folder / "away")
        job = self.job(3, **SHORT | {"steps": 21}).finish()
        self.assertEqual(job.first_restores(), {(20, "directory")})
        self.assertRegex(job.launchers["a"].err, "step 30 in .* are missing or damaged")
        (self.folder / "away").rename(away)
        self.assertEqual(self.job(3, **SHORT).finish().first_restores(), {(30, "directory")})

    def test_a_backup_that_is_copied_in_beside_damaged_checkpoints_is_restored(self):
        self.job(3, **SHORT).finish()
        shutil.copytree(self.folder / "a/saved", self.folder / "backup")
        longer = SHORT | {"steps": 75}
        self.job(3, **longer).finish()
        for step in 60, 70:
            os.truncate(self.file(1, step), 4096)
        self.assert_fails(self.job(3, **longer), "no checkpoint.*step 70")
        shutil.copytree(self.folder / "backup", self.folder / "a/saved", dirs_exist_ok=True)
        job = self.job(3, **SHORT | {"steps": 55}).finish()
        self.assertEqual(job.first_restores(), {(30, "directory")})
        self.assertRegex(job.launchers["a"].err, "step 70 in .* are missing or damaged, so the one of step 30")
        self.assertEqual(self.job(3, **longer).finish().first_restores(), {(50, "directory")})

    def test_a_failed_read_is_an_error_and_changes_nothing(self):
        self.job(3, **SHORT).finish()
        before, unreadable = self.files(), self.file(1, 30)
        unreadable.rename(self.folder / "away")
        unreadable.mkdir()  # it can be opened, but each read fails
        self.assert_fails(self.job(3, start_again=1, **SHORT), "no resources.*cannot read the checkpoint .*step-30")
        unreadable.rmdir()
        (self.folder / "away").rename(unreadable)
        self.assertEqual(self.files(), before)

    def test_so_it_is_if_a_power_loss_has_undone_the_newest_mark(self):
        self.job(3, **SHORT).finish()
        self.file(0, 30).with_suffix(".saved").unlink()
        *_, unreadable = newest = [path for path in self.files() if "step-30" in path.name]
        unreadable.rename(self.folder / "away")
        unreadable.mkdir()
        self.assert_fails(self.job(3, **SHORT), "no resources.*cannot read the checkpoint .*step-30")
        unreadable.rmdir()
        (self.folder / "away").rename(unreadable)
        self.assertTrue(all(path.exists() for path in newest))
        self.assertEqual(self.job(3, **SHORT).finish().first_restores(), {(30, "directory")})

    def test_a_torn_copy_that_a_backup_has_kept_does_not_replace_the_whole_file(self):
        self.job(2, **SHORT).finish()
        whole = self.file(1, 30)
        contents = whole.read_bytes()
        for torn in whole.with_name("1-0-99-step-30.part"), whole.parents[2] / "1-0-99-step-30.manifest":
            torn.write_bytes(contents[:1000])
        self.assertEqual(self.job(2, **SHORT).finish().first_restores(), {(30, "directory")})
        self.assertTrue(whole.read_bytes() == contents, "the whole file has been replaced")

    def test_a_second_job_is_refused_while_the_first_lives(self):
        first = self.job(2, directory="saved", every=10, step_ms=2, stop=self.stop)
        first.await_save_after(0)
        self.assert_fails(self.job(2, **SHORT), "another job or group is using the checkpoints")
        self.assert_never_restores(self.job(2, restarts=2, exit_at_once=1, **SHORT))
        self.finish(first)

    def test_a_failed_write_that_nobody_waited_for_is_reported_when_the_object_is_destroyed(self):
        for ending in {"destroy": 1}, {}:
            self.assert_fails(self.job(2, case="last_save", directory="saved", **ending), "no resources.*cannot write")

    def test_so_is_a_save_of_different_steps(self):
        for ending in {"destroy": 1}, {}:
            job = self.job(2, case="last_save", skew=1, **ending)
            job.await_exit(LONGEST, success=False)
            self.assertRegex(str(job.events("error")), "ranks disagree.*for the same steps")

    def test_two_groups_cannot_share_a_name(self):
        job = self.job(4, groups=2, name="one", **SHORT)
        job.await_exit(240, success=False)
        self.assertRegex(job.events("error")[0][1], "its own name|a name of its own")

    def test_a_jobs_next_loop_does_not_resume_from_the_files_of_the_one_before(self):
        self.assert_fails(self.job(2, case="shots", **SHORT), "its own name")
        job = self.job(1, restarts=1, exit_at_once=1, case="shots", name="other", **SHORT)
        job.await_exit(240, success=False)
        self.assertFalse(job.events("WRONG") or job.events("done"))
        incarnations = [rest.split()[2] for _, rest in job.events("restored")]
        self.assertEqual(len(set(incarnations)), len(incarnations), "a second loop was not refused")
        self.assertEqual(self.job(2, case="shots", named=1, **SHORT).finish().restores(0), [(0, "start")] * 2)

    def test_arrays_that_are_packed_in_another_order_do_not_get_each_others_bytes(self):
        self.job(2, case="arrays", **SHORT).finish()
        self.assertEqual(self.job(2, case="arrays", by_pointer=1, **SHORT).finish().restores(0), [(30, "directory")])

    def test_other_blocks_of_a_grid_that_was_not_added_as_one_are_refused(self):
        grid = SHORT | {"case": "arrays", "by_pointer": 1, "grid": 1, "directory": self.folder / "shared"}
        self.job(16, **grid).finish()
        self.assert_fails(self.job(16, hosts("abcd"), **grid), "holds a grid's block")

    def test_files_of_an_earlier_format_are_refused_by_name_and_stay(self):
        old = self.folder / "a/saved/group-0.1/00000001-00000007-step-5.ckpt"
        old.parent.mkdir(parents=True)
        old.write_bytes(b"HALYCKP1")
        self.assert_fails(self.job(2, start_again=1, **SHORT), f"{old} is not in the format.*halyard checkpoint upgrade")
        self.assertTrue(old.exists())

    def test_so_are_those_beside_files_of_this_format_whenever_they_were_written(self):
        self.job(2, **SHORT).finish()
        old = self.folder / "a/saved/group-0.1/00000001-00000007-step-300.ckpt"
        old.parent.mkdir()
        old.write_bytes(b"HALYCKP1")
        for age in 0, 3600:
            os.utime(old, (time.time() - age,) * 2)
            self.assert_fails(self.job(2, start_again=1, **SHORT), f"{old} is not in the format")
        old.unlink()
        self.assertEqual(self.job(2, **SHORT).finish().first_restores(), {(30, "directory")})

    def test_only_its_user_can_read_a_checkpoint(self):
        self.job(1, **SHORT).finish()
        self.assertEqual([path.stat().st_mode & 0o77 for path in (self.file(0, 30), self.file(0, 30).parent)], [0, 0])

    def test_another_users_folder_or_file_is_refused(self):
        self.require_root()
        self.job(2, **SHORT).finish()
        for path in self.file(1, 30), self.file(1, 30).parent:
            os.chown(path, 65534, 65534)
            self.assert_fails(self.job(2, **SHORT), f"another user owns {path}")
            os.chown(path, 0, 0)

    def test_room_for_three_checkpoints_is_enough_after_deaths_during_writes(self):
        self.small_disk("a", int(3.2 * 3 * 320_000))
        for _ in range(3):
            job = self.job(3, restarts=9, directory="saved", every=1)
            for rank in 0, 1, 2, 1:
                job.await_save_after(job.newest_saved() + 3)
                job.kill_and_await_restore(rank)
            job.await_save_after(job.newest_saved() + 3)
            job.power_off()


class UnmountedDirectory(Test):
    def mount(self, disk, host):
        (point := self.folder / host / "mounted").mkdir(parents=True, exist_ok=True)
        subprocess.run(["mount", "--bind", disk, point], check=True)
        self.addCleanup(subprocess.run, ["umount", "--lazy", "--quiet", point])
        return point

    def unmount_under_a_job(self, restarts=0):
        """Three hosts share a disk, until one loses it. Returns the job, the disk, and a step that had been saved."""
        disk = self.small_disk("shared", 20 * 320_000)
        *_, point = [self.mount(disk, host) for host in "abc"]
        job = self.job(3, hosts("abc"), restarts, directory="mounted/saved", every=10, step_ms=2, ignore=1)
        job.await_save_after(0)
        saved = job.newest_saved()
        subprocess.run(["umount", "--lazy", point], check=True)
        job.await_save_after(job.newest_saved() + 100)
        job.until(lambda: job.events("ignored") or job.newest_saved() > saved + 5000, "the failed write's report")
        return job, disk, saved

    def resume(self):
        (step, origin), = self.job(3, hosts("abc"), directory="mounted/saved", step_ms=2).first_restores()
        self.assertEqual(origin, "directory")
        return step

    def test_writes_fail_on_that_host_and_the_older_checkpoints_stay(self):
        job, disk, saved = self.unmount_under_a_job()
        self.assertRegex(str(job.events("ignored")), "rank 2 .* cannot write .* has been unmounted")
        job.power_off()
        self.assertFalse(list((self.folder / "c/mounted").iterdir()))
        self.mount(disk, "c")
        self.assertGreaterEqual(self.resume(), saved)

    def test_so_do_those_of_a_replacement_there(self):
        job, _, _ = self.unmount_under_a_job(restarts=1)
        job.kill_and_await_restore(2)
        job.await_save_after(job.newest_saved() + 100)
        job.power_off()
        self.assertFalse(self.files("c"), "it wrote under the mount point")

    def test_a_directory_that_is_moved_to_another_disk_has_not_been_unmounted(self):
        self.move_and_crash(saves_between=True)

    def test_nor_has_it_if_the_crash_comes_before_the_next_save(self):
        self.move_and_crash(saves_between=False)

    def move_and_crash(self, saves_between):
        (self.folder / "a").mkdir()
        old, new, link = self.mount(self.small_disk("old", 20 * 320_000), "a"), self.small_disk("new", 20 * 320_000), self.folder / "a/link"
        link.symlink_to(old)
        job = self.job(3, restarts=1, environment={"HALYARD_FAILURE_TIMEOUT": "30s"}, directory="link/saved", every=10, step_ms=2, ignore=1)
        job.await_save_after(0)
        launcher, = job.launchers.values()
        launcher.signal_all(signal.SIGSTOP)
        time.sleep(0.2)
        subprocess.run(["cp", "-a", old / "saved", new], check=True)
        link.unlink()
        link.symlink_to(new)
        if not saves_between:
            job.kill(2)
        launcher.signal_all(signal.SIGCONT)
        job.await_save_after(job.newest_saved() + 100)
        if saves_between:
            job.kill_and_await_restore(2)
        moved = job.newest_saved()
        job.await_save_after(moved + 100)
        job.power_off()
        self.assertTrue([path for path in new.glob("saved/*/members/2/*.part") if step_of(path) > moved + 50])

    def test_they_succeed_again_once_it_is_back(self):
        job, disk, _ = self.unmount_under_a_job()
        self.mount(disk, "c")
        back = job.newest_saved()
        job.await_save_after(back + 100)
        job.power_off()
        self.assertGreater(self.resume(), back)


class RoomForThree(Test):
    def test_is_enough_beside_a_newer_checkpoint_that_is_damaged(self):
        self.small_disk("a", int(3.2 * 3 * 320_000))
        self.job(3, **SHORT).finish()
        with open(self.file(1, 30), "r+b") as damaged:
            damaged.seek(5000)
            damaged.write(b"damage")
        for more, start in ({"steps": 21}, 20), ({"steps": 27, "every": 2}, 20), ({"steps": 55}, 26):
            self.assertEqual(self.job(3, **SHORT | more).finish().first_restores(), {(start, "directory")})
        self.assertEqual(sorted(path.stem[-2:] for path in self.files()), ["30"] * 3 + ["40"] * 3 + ["50"] * 3)


class StepsThatCountDown(Test):
    def test_the_latest_save_is_restored_whatever_its_number(self):
        for top in 10**9, 2**64 - 1:
            numbers = {"down_from": top, "directory": f"saved-{top}"}
            job = self.endless(2, **numbers)
            job.await_save_after(50)
            self.assert_restored(job, job.kill_and_await_restore(1))
            job.await_save_after(job.newest_saved() + 100)
            saved = job.power_off()
            self.assert_resumes(self.endless(2, **numbers), saved)


class NotShared(Test):
    def test_a_directory_on_each_host_is_refused_at_the_start(self):
        whole, one_host_each = self.job(2, hosts("ab"), **SHORT), self.job(4, hosts("cd"), groups=2, **SHORT)
        for job in whole, one_host_each:
            self.assert_fails(job, "no resources.* is not shared.*--checkpoint-dir")
            self.assertFalse(job.events("restored"))

    def test_groups_on_a_host_each_may_use_one_that_is_shared(self):
        for expected in (0, "start"), (30, "directory"):
            job = self.job(4, hosts("ab"), groups=2, **SHORT | {"directory": self.folder / "shared"})
            self.assertEqual(job.finish().first_restores(), {expected})

    def test_or_one_that_the_user_says_is(self):
        for host in "ab":
            (self.folder / host / "saved").mkdir(parents=True)
            (self.folder / host / "saved/is-shared").touch()
        self.job(2, hosts("ab"), groups=2, **SHORT).finish()


class SparesWithoutTheSharedDirectory(Test):
    def setUp(self):
        super().setUp()
        (self.folder / "shared").mkdir(0o700)
        for host in "abc":
            (self.folder / host).mkdir()
            (self.folder / host / "saved").symlink_to(self.folder / "shared")

    def await_failed_writes(self, job):
        job.until(lambda: len({rank for rank, _ in job.events("ignored")}) == 3, "the failed write's report")

    def test_one_where_it_cannot_be_made_does_not_stop_a_recovery_from_memory(self):
        (self.folder / "d").mkdir()
        (self.folder / "d/saved").touch()
        job = self.endless(3, hosts("abc") | spares("d"), ignore=1, stop=self.stop)
        job.launchers["d"].wait_for("waits as a spare")
        job.await_save_after(0)
        saved = job.newest_saved()
        job.remove("c", signal.SIGKILL)
        self.assert_restored(job, saved)
        self.await_failed_writes(job)
        self.finish(job)

    def resume_after(self, number):
        """A new job gets every step that was reported to be in the directory."""
        job = self.endless(3, hosts("abc"), ignore=1)
        job.await_save_after(0)
        for leaver, spare in zip("cba", "def"):
            job.add(self.folder / spare, SPARE).wait_for("waits as a spare")
            job.remove(leaver, number)
            job.await_save_after(job.newest_saved() + 30)
        self.await_failed_writes(job)
        job.power_off()
        self.assertFalse(self.files(*"def"))
        saved = max(int(rest.split()[0]) for _, rest in job.events("saved") if rest.endswith(" 1"))
        self.assert_resumes(self.endless(3, hosts("abc") | spares("def")), saved)

    def test_report_failed_writes_if_the_hosts_had_crashed(self):
        self.resume_after(signal.SIGKILL)

    def test_or_had_left(self):
        self.resume_after(signal.SIGTERM)


class OddFileSystems(Test):
    def on(self, oddity):
        return {"environment": {"LD_PRELOAD": test_program("../../lib/libarchive_odd_file_system.so"), "ODDITY": oddity},
                "directory": self.folder / "shared"}

    def assert_works(self, oddity):
        job = self.endless(4, hosts("ab"), **self.on(oddity))
        job.await_save_after(0)
        job.kill_and_await_restore(0)
        job.await_save_after(job.newest_saved() + 30)
        saved = job.power_off()
        self.assert_resumes(self.endless(4, hosts("ba"), **self.on(oddity)), saved)

    def test_one_without_rename_or_links_works(self):
        self.assert_works("no-rename")

    def test_one_that_shows_new_names_late_works(self):
        self.assert_works("late-names")

    def test_one_without_locks_works(self):
        self.assert_works("no-locks")

    def test_and_a_second_job_is_refused_there_too(self):
        first = self.job(2, every=10, step_ms=2, stop=self.stop, **self.on("no-locks"))
        first.await_save_after(0)
        self.assert_fails(self.job(2, **SHORT | self.on("no-locks")), "another job or group is using the checkpoints")
        first.await_save_after(first.newest_saved())
        self.finish(first)


class Commands(Test):
    def test_list_and_verify_show_what_is_there_and_name_each_damaged_file(self):
        self.job(3, **SHORT).finish()
        saved = self.folder / "a/saved"
        self.assertRegex(halyard("checkpoint", "list", saved).stdout,
                         r"group-0\n  step 30: complete; .* group of 3; program 'checkpoint_cases'\n  step 20: complete")
        self.assertEqual(halyard("checkpoint", "verify", saved).returncode, 0)
        with open(flipped := self.file(1, 30), "r+b") as file:
            file.seek(5000)
            file.write(b"damage")
        (missing := self.file(2, 30)).unlink()
        listed, verified = (halyard("checkpoint", verb, saved) for verb in ("list", "verify"))
        self.assertEqual((listed.returncode, verified.returncode), (0, 1))
        self.assertIn(f"{missing} is missing", listed.stdout)
        self.assertRegex(verified.stdout, f"step 30: NOT WHOLE.*\n +{flipped} is damaged\n +{missing} is missing\n  step 20: whole")

    def test_verify_fails_where_there_is_nothing(self):
        for folder, words in (self.folder, "holds no checkpoint"), (self.folder / "typo", "No such file"):
            result = halyard("checkpoint", "verify", folder)
            self.assertEqual(result.returncode, 1)
            self.assertIn(words, result.stdout + result.stderr)

    def test_a_running_job_that_removes_its_checkpoints_has_not_damaged_them(self):
        job = self.job(2, directory="saved", every=1, step_ms=2, stop=self.stop)
        job.await_save_after(0)
        for _ in range(30):
            result = halyard("checkpoint", "verify", self.folder / "a/saved")
            self.assertEqual(result.returncode, 0, result)
        self.finish(job)


class StalledDisk(Test):
    def test_a_restore_answers_a_failure_wherever_it_waits_for_its_disk_and_the_next_one_is_right(self):
        command = ["run", "-n", 2, "--restarts", 100, "--", test_program("archive_stalled_disk"), self.folder]
        self.assertEqual(halyard(*command).returncode, 0)
        with Job(1, 2) as job:
            run = job.start(0, None, [*command, "stall"])
            self.assertEqual(run.wait(LONGEST), 0, run)
            self.assertRegex(run.out, r"\b([5-9]|\d\d) calls stalled")


class ReturnedBackups(Test):
    def setUp(self) -> None:
        super().setUp()
        self.enterContext(unittest.mock.patch.dict(os.environ, DESCRIPTION="one model"))

    def put_back_after_two_jobs(self, older_backup: bool = False, **backed_up: object) -> dict[Path, bytes]:
        """The backup has steps up to 90, and the directory then has 20 under a higher id. Returns the backup's parts."""
        saved = self.folder / "a/saved"
        if older_backup:
            self.job(3, **SHORT | {"steps": 15}).finish()
            shutil.copytree(saved, self.folder / "older")
        self.job(3, **SHORT | {"steps": 95} | backed_up).finish()
        parts = self.files()
        saved.rename(self.folder / "backup")
        if older_backup:
            (self.folder / "older").rename(saved)
        for steps in 15, 25:
            self.job(3, **SHORT | {"steps": steps}).finish()
        shutil.copytree(self.folder / "backup", saved, dirs_exist_ok=True)
        return parts

    def test_the_furthest_work_is_resumed_and_goes_once_it_is_overtaken(self) -> None:
        parts = self.put_back_after_two_jobs()
        for step in 90, 110:
            self.assertEqual(self.job(3, **SHORT | {"steps": 115}).finish().first_restores(), {(step, "directory")})
        self.assertFalse(parts.keys() & self.files().keys())

    def test_so_it_is_beside_work_that_went_on_from_an_older_backup(self) -> None:
        self.put_back_after_two_jobs(older_backup=True)
        self.assertEqual(self.job(3, **SHORT | {"steps": 115}).finish().first_restores(), {(90, "directory")})
        self.assertEqual({step_of(path) for path in self.files()}, {20, 100, 110})

    def test_damage_to_the_next_save_leads_back_to_the_backup(self) -> None:
        self.put_back_after_two_jobs()
        self.job(3, **SHORT | {"steps": 105}).finish()
        os.truncate(self.file(1, 100), 4096)
        self.assertEqual(self.job(3, **SHORT | {"steps": 105}).finish().first_restores(), {(90, "directory")})

    def assert_is_named_and_left(self, parts: dict[Path, bytes]) -> None:
        job = self.job(3, **SHORT | {"steps": 65}).finish()
        self.assertEqual(job.first_restores(), {(20, "directory")})
        self.assertIn("also holds step 90 of another job", job.launchers["a"].err)
        self.assertLessEqual(parts.items(), self.files().items())
        self.assertIn("step 90: whole", halyard("checkpoint", "verify", self.folder / "a/saved").stdout)

    def test_the_work_of_other_arguments_is_named_and_left(self) -> None:
        del os.environ["DESCRIPTION"]
        self.assert_is_named_and_left(self.put_back_after_two_jobs())

    def test_further_work_wins_though_it_was_saved_less_often_and_the_other_branch_is_named_and_left(self) -> None:
        self.put_back_after_two_jobs(every=90)
        parts = self.files()
        job = self.job(3, **SHORT | {"steps": 105}).finish()
        self.assertEqual(job.first_restores(), {(90, "directory")})
        self.assertIn("also holds step 20 of another job", job.launchers["a"].err)
        self.assertLessEqual(parts.items(), self.files().items())


class Destruction(Test):
    def assert_returns_after_a_failure(self, stall_seconds: int) -> None:
        result = halyard("run", "-n", 2, "--", test_program("archive_stalled_destroy"), self.folder, stall_seconds)
        self.assertIn("destroyed in time", result.stdout)

    def setUp(self) -> None:
        super().setUp()
        self.enterContext(unittest.mock.patch.dict(os.environ, HALYARD_GRACE="60s"))

    def test_on_a_stalled_disk(self) -> None:
        self.assert_returns_after_a_failure(5)

    def test_on_a_healthy_disk(self) -> None:
        self.assert_returns_after_a_failure(0)

    def test_a_rank_rejoins_while_its_write_or_read_is_stalled(self) -> None:
        self.enterContext(unittest.mock.patch.dict(os.environ, HALYARD_SAME_WORK="on"))
        for call in ("write", "pread"):
            result = halyard("run", "-n", 2, "--restarts", 1, "--", test_program("archive_stalled_rejoin"), self.folder, call)
            self.assertEqual((result.returncode, result.stdout),
                             (0, f"rejoined with {sum(range(30))}; the late call had its memory\n"), result.stderr)


if __name__ == "__main__":
    unittest.main()
