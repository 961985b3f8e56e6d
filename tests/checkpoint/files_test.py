"""A file is restored only into the run, ranks and blocks that it belongs to, and only that run's lineage removes it."""
import os
import shutil
import signal
import subprocess
import time
import unittest

from cases import SPARE, Case, Test
from faults_test import LONGEST
from harness import Job, program, send_signal, test_program, until

SHORT = {"directory": "saved", "every": 10, "steps": 35}


def hosts(names):
    return {name: index for index, name in enumerate(names)}


def spares(names):
    return dict.fromkeys(names, SPARE)


class Machines(Test):
    def endless(self, ranks, machines, **more):
        return self.job(ranks, machines, restarts=9, **{"directory": "saved", "every": 10, "step_ms": 2} | more)

    def run_on_spares(self, first, then, number):
        """Returns the last saved step."""
        job = self.endless(len(first), hosts(first))
        self.move_to_spares(job, first, then, number)
        return job.power_off()

    def move_to_spares(self, job, first, then, number):
        """Each of the `first` hosts gets the signal in turn, and a spare takes its place."""
        job.await_save_after(0)
        for leaver, spare in zip(reversed(first), then):
            job.add(self.folder / spare, SPARE).wait_for("waits as a spare")
            job.remove(leaver, number)
            job.await_save_after(job.newest_saved() + 30)


class OtherMachines(Machines):
    def test_the_same_commands_resume_from_the_files_on_the_spares(self):
        saved = self.run_on_spares("ab", "cd", signal.SIGTERM)
        job = self.endless(2, hosts("ab"))
        for name in "cd":
            job.add(self.folder / name, SPARE)
        (step, origin), = job.first_restores()
        self.assertTrue(step >= saved and origin == "directory", f"{step} from {origin}, but {saved} was saved")

    def test_no_job_starts_afresh_before_a_spare_that_was_started_first_could_have_called(self):
        began = time.monotonic()
        self.assertEqual(self.endless(2, hosts("ab")).first_restores(), {(0, "start")})
        self.assertGreater(time.monotonic() - began, 2)

    def test_so_they_do_if_a_variable_gives_each_machine_a_path_of_its_own(self):
        def start(machines):
            job = self.enterContext(Case(2, 2, 9, None, {"every": 10, "step_ms": 2}))
            for name, index in machines.items():
                job.environment["SCRATCH"] = f"{self.folder}/{name}-scratch/"
                job.add(self.folder / name, index, in_scratch="saved")
            return job

        job = start(hosts("cd"))
        job.await_save_after(0)
        saved = job.power_off()
        (step, origin), = start(spares("cd") | hosts("ab")).first_restores()
        self.assertTrue(step >= saved and origin == "directory", f"{step} from {origin}, but {saved} was saved")

    def test_without_those_spares_every_member_is_told_until_the_notes_are_removed(self):
        self.run_on_spares("ab", "cd", signal.SIGTERM)
        before = self.files("a", "b")
        self.assert_fails(self.job(2, hosts("ab"), start_again=1, **SHORT), r"no resources.* end at step \d+, where the ranks left")
        self.assert_never_restores(self.job(2, hosts("ab"), restarts=1, exit_at_once=1, **SHORT))
        self.assertEqual(self.files("a", "b"), before)
        for note in self.folder.glob("[ab]/saved/*/*.left"):
            note.unlink()
        self.assertEqual({origin for _, origin in self.job(2, hosts("ab"), **SHORT).first_restores()}, {"directory"})

    def test_groups_resume_from_each_others_machines(self):
        for ranks, first, then in (4, "abcd", "cdab"), (4, "ef", "fe"):
            self.job(ranks, hosts(first), groups=2, **SHORT).finish()
            self.assertEqual(self.job(ranks, hosts(then), groups=2, **SHORT).finish().first_restores(), {(30, "directory")})

    def test_a_file_that_was_found_by_one_members_path_can_be_fetched_by_another(self):
        self.job(3, hosts("abc"), **SHORT).finish()
        for path in self.files("a", "b", "c"):
            if "step-30" in path.name:
                path.unlink()
                path.with_suffix(".tmp").touch()  # as if the job had been killed while it wrote
        job = self.endless(3, hosts("bca") | spares("d"))
        self.assertEqual(job.first_restores(), {(20, "directory")})

    def test_groups_on_machines_of_their_own_may_share_a_name(self):
        for expected in (0, "start"), (30, "directory"):
            self.assertEqual(self.job(4, hosts("abcd"), groups=2, name="one", **SHORT).finish().first_restores(), {expected})

    def test_an_earlier_run_on_one_disk_does_not_win_by_having_saved_more_often(self):
        self.job(3, hosts("xyz"), directory="saved", every=1, steps=20, input=1).finish()
        self.job(3, hosts("abc"), **SHORT).finish()
        before = self.files("z")
        self.assertEqual(self.job(3, hosts("abz"), **SHORT).finish().first_restores(), {(30, "directory")})
        self.assertLessEqual(before.items(), self.files("z").items())

    def test_a_spare_does_not_bring_another_runs_state_into_a_job_that_has_saved_nothing(self):
        self.job(3, hosts("xyz"), input=1, **SHORT).finish()
        job = self.endless(3, hosts("abc") | spares("x"), every=10**9, input=2, stop=self.stop)
        job.launchers["x"].wait_for("waits as a spare")
        self.assertEqual(job.first_restores(), {(0, "start")})
        job.remove("c", signal.SIGKILL)
        self.assertEqual(job.latest_restores(), {(0, "start")})
        self.finish(job)

    def test_nor_into_a_group_whose_members_are_all_replacements(self):
        alone = {"groups": 3, "start_again": 1, "stop": self.stop}
        earlier = self.endless(3, hosts("xyz"), **alone)
        earlier.await_save_after(0)
        earlier.power_off()
        before = self.files("z")
        job = self.endless(3, hosts("abc"), **alone)
        job.await_save_after(0)
        self.assertEqual(self.lose_rank_2(job, "c", "z"), (0, "lost"))
        self.finish(job)
        self.assertLessEqual(before.items(), self.files("z").items())

    def test_such_a_group_is_told_if_a_spare_has_only_an_old_step_of_its_own_run(self):
        job = self.endless(3, hosts("abc"), groups=3, start_again=1, stop=self.stop)
        job.await_save_after(0)
        pid = job.pid_of(2)
        send_signal([pid], signal.SIGSTOP)
        subprocess.run(["cp", "-a", self.folder / "c", self.folder / "old"])  # a file may yet be renamed meanwhile
        send_signal([pid], signal.SIGKILL)
        job.until(lambda: len(job.restores(2)) == 2, "a restore")
        job.await_save_after(job.restores(2)[-1][0] + 20)
        self.assertEqual(self.lose_rank_2(job, "c", "old"), (0, "lost"))
        self.finish(job)

    def lose_rank_2(self, job, host, spare):
        """Its host is killed, and it returns what the replacement on the spare restores."""
        count = len(job.restores(2))
        job.add(self.folder / spare, SPARE).wait_for("waits as a spare")
        job.launchers.pop(host).signal_all(signal.SIGKILL)
        job.until(lambda: len(job.restores(2)) > count, "a restore")
        return job.restores(2)[-1]

    def test_another_jobs_files_on_a_spare_stay(self):
        self.job(2, hosts("xy"), words=1000, **SHORT).finish()
        before = self.files("y")
        job = self.endless(2, hosts("ab") | spares("y"))
        job.launchers["y"].wait_for("waits as a spare")
        job.await_save_after(0)
        job.remove("a", signal.SIGTERM)
        job.await_save_after(job.newest_saved() + 100)
        job.power_off()
        self.assertLessEqual(before.items(), self.files("y").items())

    def test_a_spare_whose_directory_cannot_be_made_does_not_stop_a_recovery_from_memory(self):
        (self.folder / "d").mkdir()
        (self.folder / "d/saved").touch()
        job = self.endless(3, hosts("abc") | spares("d"), ignore=1, stop=self.stop)
        job.launchers["d"].wait_for("waits as a spare")
        job.await_save_after(0)
        saved = job.newest_saved()
        job.remove("c", signal.SIGKILL)
        self.assert_restored(job, saved)
        job.until(lambda: len({rank for rank, _ in job.events("ignored")}) == 3, "the failed write's report")
        self.finish(job)


class MachinesLeftBehind(Machines):
    """A machine that has seen its files superseded does not let a later job go back to them in silence."""

    def assert_last_rank_is_told(self, machines, **more):
        last = len(machines) - 1
        job = self.job(len(machines), hosts(machines), **SHORT | more)
        job.until(lambda: job.restores(last) or job.events("error"), "a restore")
        self.assertFalse(job.restores(last), "it resumed from an old step")
        self.assertIn("where the ranks left", str(job.events("error")))

    def await_note(self, job, disk):
        job.until(lambda: list(self.folder.glob(f"{disk}/saved/*/*.left")), f"a note on {disk}")

    def test_one_that_a_whole_group_has_left_on_a_notice(self):
        job = self.endless(3, hosts("abc"), groups=3)
        job.until(lambda: list(self.folder.glob("c/saved/*/*.ckpt")), "a save")
        job.add(self.folder / "d", SPARE).wait_for("waits as a spare")
        job.remove("c", signal.SIGTERM, moved=[2])
        job.power_off()
        self.assert_last_rank_is_told("abc", groups=3)

    def test_spares_from_whose_files_a_job_has_resumed(self):
        job = self.endless(2, hosts("ab"))
        job.await_save_after(0)
        job.power_off()
        job = self.endless(2, spares("ab") | hosts("cd"))
        for disk in "ab":
            self.await_note(job, disk)
        job.power_off()
        self.assert_last_rank_is_told("ab")

    def test_such_spares_of_which_only_one_had_marked_its_last_file_as_saved(self):
        def step_of(path):
            return int(path.stem.rpartition("-step-")[2])

        job = self.endless(2, hosts("ab"))
        job.await_save_after(20)
        job.power_off()
        last = min(max(map(step_of, self.files(disk))) for disk in "ab")
        for path in self.folder.glob("[ab]/saved/*/*-step-*"):
            if path.suffix in (".ckpt", ".tmp") and step_of(path) > last:
                path.unlink()
        for path in self.files("b"):
            if step_of(path) == last:
                path.rename(path.with_suffix(".tmp"))
        job = self.endless(2, spares("ab") | hosts("cd"))
        for disk in "ab":
            self.await_note(job, disk)
        job.power_off()
        self.assert_last_rank_is_told("ab")

    def test_hosts_that_had_crashed_and_came_back_as_spares(self):
        job = self.endless(3, hosts("abc"))
        self.move_to_spares(job, "abc", "def", signal.SIGKILL)
        for disk in "abc":
            job.add(self.folder / disk, SPARE)
            self.await_note(job, disk)
        job.power_off()
        self.assert_last_rank_is_told("abc")


class StepsThatCountDown(Machines):
    NUMBERS = {"down_from": 10**9}

    def test_a_group_of_replacements_is_told_if_a_spare_has_only_an_old_step(self):
        job = self.endless(3, hosts("abc"), groups=3, start_again=1, **self.NUMBERS)
        job.until(lambda: list(self.folder.glob("c/saved/*/*.ckpt")), "a save")
        pid = job.pid_of(2)
        send_signal([pid], signal.SIGSTOP)
        subprocess.run(["cp", "-a", self.folder / "c", self.folder / "old"])
        send_signal([pid], signal.SIGKILL)
        job.until(lambda: len(job.restores(2)) == 2, "a restore")
        later = job.restores(2)[-1][0] + 100
        job.until(lambda: any(rank == 2 and int(text.split()[0]) > later for rank, text in job.events("saved")), "later saves")
        job.add(self.folder / "old", SPARE).wait_for("waits as a spare")
        job.launchers.pop("c").signal_all(signal.SIGKILL)
        job.until(lambda: len(job.restores(2)) == 3, "a restore")
        self.assertEqual(job.restores(2)[-1], (0, "lost"))

    def test_a_new_job_is_told_by_spares_from_whose_files_another_has_resumed(self):
        job = self.endless(2, hosts("ab"), **self.NUMBERS)
        job.await_save_after(0)
        job.power_off()
        job = self.endless(2, spares("ab") | hosts("cd"), **self.NUMBERS)
        job.until(lambda: all(list(self.folder.glob(f"{disk}/saved/*/*.left")) for disk in "ab"), "the notes")
        job.power_off()
        job = self.endless(2, hosts("ab"), **self.NUMBERS)
        job.until(lambda: job.restores(0) or job.events("error"), "a restore")
        self.assertFalse(job.restores(0), "it resumed from an old step")
        self.assertIn("where the ranks left", str(job.events("error")))


class LateSpares(Machines):
    def test_a_new_job_waits_for_them_if_its_newest_checkpoint_lacks_a_file(self):
        saved = self.run_on_spares("abc", "def", signal.SIGKILL)
        job = self.endless(3, hosts("abc"))
        time.sleep(2)  # much longer than a listing waits for spares
        for name in "def":
            job.add(self.folder / name, SPARE)
        (step, origin), = job.first_restores()
        self.assertTrue(step >= saved and origin == "directory", f"{step} from {origin}, but {saved} was saved")

    def test_it_is_warned_if_they_never_come(self):
        self.run_on_spares("abc", "def", signal.SIGKILL)
        job = self.job(3, hosts("abc"), **SHORT)
        job.first_restores()
        job.launchers["a"].wait_for("if the machine that wrote it ran on")


class AbsentMachines(Machines):
    def test_a_job_that_has_only_machines_which_had_crashed_does_not_resume_from_an_old_step(self):
        saved = self.run_on_spares("abc", "def", signal.SIGKILL)
        job = self.job(3, hosts("abc"), **SHORT)
        job.until(lambda: job.restores(0) or job.events("error"), "a restore")
        self.assertFalse([step for step, _ in job.restores(0) if step < saved], "it resumed from an old step")


class OneDirectory(Test):
    def file(self, member, step):
        return next(self.folder.glob(f"a/saved/*.{member}/*-step-{step}.ckpt"))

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

    def test_so_it_is_if_a_power_loss_has_undone_the_newest_files_last_renaming(self):
        self.job(3, **SHORT).finish()
        *_, unreadable = newest = [path.rename(path.with_suffix(".tmp")) for path in self.files() if "step-30" in path.name]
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
        whole.with_suffix(".tmp").write_bytes(contents[:1000])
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
            self.assertIn("must save the same step", str(job.events("error")))

    def test_two_groups_cannot_share_a_name(self):
        job = self.job(4, groups=2, name="one", **SHORT)
        job.await_exit(240, success=False)
        self.assertRegex(job.events("error")[0][1], "its own name|a name of its own")

    def test_a_jobs_next_loop_does_not_resume_from_the_files_of_the_one_before(self):
        self.assert_fails(self.job(2, case="shots", **SHORT), "a loop that this job has finished")
        job = self.job(1, restarts=1, exit_at_once=1, case="shots", name="other", **SHORT)
        job.await_exit(240, success=False)
        self.assertEqual(job.restores(0), [(0, "start")], "the replacement was not refused")
        self.assertEqual(self.job(2, case="shots", named=1, **SHORT).finish().restores(0), [(0, "start")] * 2)

    def test_arrays_that_are_packed_in_another_order_are_refused(self):
        self.job(2, case="arrays", **SHORT).finish()
        self.assert_fails(self.job(2, case="arrays", by_pointer=1, **SHORT), "holds u .* and this member keeps traces")

    def test_so_are_other_blocks_of_a_grid_that_was_not_added_as_one(self):
        grid = SHORT | {"case": "arrays", "by_pointer": 1, "grid": 1, "directory": self.folder / "shared"}
        self.job(16, **grid).finish()
        self.assert_fails(self.job(16, hosts("abcd"), **grid), "holds a grid's block")

    def test_files_of_an_earlier_format_are_refused_by_name_and_stay(self):
        old = self.folder / "a/saved/group-0.1/00000001-00000007-step-5.ckpt"
        old.parent.mkdir(parents=True)
        old.write_bytes(b"HALYCKP1")
        self.assert_fails(self.job(2, start_again=1, **SHORT), f"{old} is not in the format")
        self.assertTrue(old.exists())

    def test_so_are_those_that_were_written_after_the_files_of_this_format_but_not_those_before(self):
        self.job(2, **SHORT).finish()
        old = self.folder / "a/saved/group-0.1/00000001-00000007-step-300.ckpt"
        old.write_bytes(b"HALYCKP1")
        self.assert_fails(self.job(2, start_again=1, **SHORT), f"{old} is not in the format")
        os.utime(old, (time.time() - 3600,) * 2)
        self.assertEqual(self.job(2, **SHORT).finish().first_restores(), {(30, "directory")})
        self.assertTrue(old.exists())

    def test_a_file_whose_state_is_short_is_an_error_and_no_abort_though_its_checksums_are_right(self):
        self.job(2, **SHORT).finish()
        subprocess.run([test_program("checkpoint_shorten"), self.file(1, 30)], check=True)
        self.assert_fails(self.job(2, **SHORT), r"the checkpoint holds \d+ bytes of other memory")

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
        self.require_root()
        disk = self.folder / "a"
        disk.mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={int(3.2 * 3 * 320_000)}", "none", disk]).returncode:
            self.skipTest("a small file system cannot be mounted")
        self.addCleanup(subprocess.run, ["umount", "--lazy", disk])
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
        self.assertTrue([path for path in new.glob("saved/*.2/*.ckpt") if int(path.stem.rpartition("-")[2]) > moved + 50])

    def test_they_succeed_again_once_it_is_back(self):
        job, disk, _ = self.unmount_under_a_job()
        self.mount(disk, "c")
        back = job.newest_saved()
        job.await_save_after(back + 100)
        job.power_off()
        self.assertGreater(self.resume(), back)


class RoomForThree(Test):
    def test_is_enough_beside_a_newer_checkpoint_that_is_damaged(self):
        disk = self.small_disk("a", int(3.2 * 3 * 320_000))
        self.job(3, **SHORT).finish()
        with open(next(disk.glob("saved/*.1/*-step-30.ckpt")), "r+b") as damaged:
            damaged.seek(5000)
            damaged.write(b"damage")
        for more, start in ({"steps": 21}, 20), ({"steps": 27, "every": 2}, 20), ({"steps": 55}, 26):
            self.assertEqual(self.job(3, **SHORT | more).finish().first_restores(), {(start, "directory")})
        self.assertEqual(sorted(path.stem[-2:] for path in self.files()), ["40"] * 3 + ["50"] * 3)

    def test_is_enough_on_local_disks_beside_a_file_that_a_move_has_made_larger(self):
        disk = self.small_disk("a", 9 * 320_000)
        self.job(2, hosts("ab"), **SHORT).finish()
        with open(next(disk.glob("saved/*.0/*-step-20.ckpt")), "ab") as larger:
            larger.write(bytes(shutil.disk_usage(disk).free - 100_000))
        self.assertEqual(self.job(2, hosts("ab"), **SHORT | {"steps": 55}).finish().first_restores(), {(30, "directory")})
        self.assertEqual(sorted(path.stem[-2:] for path in self.files()), ["40", "50"])


class SwappedMachines(Machines):
    FILE = 2 * 320_000  # a member's state, and its copy of the other's

    def swap_machines(self, room, first_environment=None):
        """Two groups resume on each other's disks, which hold so many files. Returns the old files that are left."""
        for name in "abcd":
            self.small_disk(name, int(room * self.FILE))
        self.job(4, hosts("abcd"), environment=first_environment, groups=2, **SHORT).finish()
        old = self.files(*"abcd").keys()
        job = self.endless(4, hosts("cdab"), groups=2, ignore=1)

        def have_saved_thrice():  # one group's write may fail until the other has saved
            ranks = [rank for rank, rest in job.events("saved") if rest.endswith(" 1") and int(rest.split()[0]) > 30]
            return all(ranks.count(rank) >= 3 for rank in range(4))

        job.until(have_saved_thrice, "three saves in the directory")
        job.power_off()
        return sorted(path.stem[-2:] for path in old if path.exists())


class GroupsThatBeganTogether(SwappedMachines):
    def test_do_not_take_each_others_files_for_their_own(self):
        self.assertEqual(self.swap_machines(3.3, {"LD_PRELOAD": program("../lib/libcoarse_clock.so")}), [])


class FilesOfOtherGroups(SwappedMachines):
    def test_stay_while_there_is_room(self):
        self.assertEqual(self.swap_machines(5.3), ["20"] * 4 + ["30"] * 4)

    def test_the_older_go_first(self):
        self.assertEqual(self.swap_machines(4.3), ["30"] * 4)

    def test_all_go_from_disks_with_room_for_three_and_a_job_that_has_only_their_notes_is_told(self):
        self.assertEqual(self.swap_machines(3.3), [])
        job = self.endless(4, hosts("abxy"), groups=2)
        job.until(lambda: job.restores(0) or job.events("error"), "a restore")
        self.assertFalse(job.restores(0), "it began again")
        self.assertIn("where the ranks left", str(job.events("error")))

    def test_those_of_another_job_stay_on_a_full_disk(self):
        self.small_disk("a", int(3.3 * self.FILE))
        self.job(2, hosts("ab"), name="other", **SHORT).finish()
        before = self.files()
        self.assert_fails(self.job(2, hosts("ab"), **SHORT), "no resources.*cannot write")
        self.assertLessEqual(before.items(), self.files().items())

    def test_so_do_the_two_newest_of_a_group_that_writes_there(self):
        disk = self.small_disk("a", int(2.3 * self.FILE))
        self.job(2, groups=2, **SHORT | {"steps": 25}).finish()
        before = self.files()
        job = self.endless(2, hosts("a"), groups=2, ignore=1)
        job.until(lambda: len({rank for rank, _ in job.events("ignored")}) == 2, "the failed writes' reports")
        job.power_off()
        self.assertTrue(self.files() == before, list(disk.rglob("*")))


class FileOfASlowGroup(Machines):
    def test_leaves_room_for_the_group_that_has_taken_its_machine(self):
        self.small_disk("c", int(3.3 * FilesOfOtherGroups.FILE))
        self.job(4, hosts("abcd"), groups=2, **SHORT).finish()
        job = self.enterContext(Case(4, 4, 0, None, SHORT | {"groups": 2, "steps": 75}))
        for name, index in hosts("cdab").items():
            job.add(self.folder / name, index, every=10 if name in "cd" else 1000)
        for launcher in job.launchers.values():
            launcher.wait(LONGEST)
        self.assertFalse([error for _, error in job.events("error") if "cannot write" in error], "the disk stayed full")
        job.finish()


class SmallerHeap(Test):
    def test_on_a_spare_does_not_stop_a_recovery(self):
        for more in {}, {"allocate": 1}:
            job = self.job(3, hosts("abc"), restarts=3, every=10, step_ms=2, **more)
            job.await_save_after(0)
            job.environment["HALYARD_HEAP_SIZE"] = "64MiB"
            job.add(self.folder / "d", SPARE).wait_for("waits as a spare")
            saved = job.newest_saved()
            job.launchers.pop("b").signal_all(signal.SIGKILL)
            job.until(lambda: len(job.restores(0)) > 1 or job.events("error"), "a restore")
            self.assertFalse(job.events("error"))
            self.assertGreaterEqual(job.restores(0)[-1][0], saved)
            job.await_save_after(saved + 50)
            job.power_off()


class BackupOnASpare(Machines):
    def test_is_not_hidden_by_damaged_files_on_another_host(self):
        self.job(2, hosts("ab"), groups=2, **SHORT).finish()
        shutil.copytree(self.folder / "a", self.folder / "c")
        for path in self.files("a"):
            os.truncate(path, 100)
        job = self.job(2, hosts("ba") | spares("c"), restarts=1, groups=2, **SHORT)
        job.until(lambda: job.restores(0) or job.events("error"), "a restore")
        self.assertEqual(job.restores(0)[:1], [(30, "directory")], job)


class OtherKindOnAnotherHost(Machines):
    def test_is_refused(self):
        self.job(2, hosts("ab"), groups=2, **SHORT).finish()
        job = self.job(2, hosts("ba"), groups=2, words=1000, **SHORT)
        job.until(lambda: job.restores(0) or job.events("error"), "a restore")
        self.assertFalse(job.restores(0), "it began again in silence")
        self.assertIn("ranks disagree", str(job.events("error")))


class DrainToAFullDisk(Machines):
    """Rank 2 is a group by itself, so the drained machine has its only files."""

    def drain(self, event, **more):
        (self.small_disk("d", 4 * 320_000) / "filler").write_bytes(bytes(4 * 320_000))
        job = self.endless(3, hosts("abc"), groups=3, stop=self.stop, **more)
        job.await_save_after(0)
        job.add(self.folder / "d", SPARE).wait_for("waits as a spare")
        drain = job.start("drain", None, ["drain", "--pid", job.launchers["a"].process.pid, 2])
        until(lambda: job.events(event), lambda: f"the failed write's report: {job}", LONGEST)
        time.sleep(2)  # in which the drained launcher would go
        self.assertFalse(drain.exited or job.launchers["c"].exited, "the only files are out of reach")
        return job, drain

    def test_the_machine_serves_its_files_until_a_write_succeeds(self):
        job, drain = self.drain("ignored", ignore=1)
        first = job.restores(2)[-1]
        job.kill(2)
        job.until(lambda: len(job.restores(2)) > 2, "a restore")
        self.assertEqual(job.restores(2)[-1], first)
        (self.folder / "d/filler").unlink()
        self.assertEqual((drain.wait(LONGEST), job.launchers["c"].wait(LONGEST)), (0, 0), job)
        self.assertTrue(list(self.folder.glob("d/saved/*/*.ckpt")))

    def test_the_command_fails_with_a_program_that_finalizes_on_the_error(self):
        job, drain = self.drain("error")
        self.stop.touch()
        self.assertNotEqual(drain.wait(LONGEST), 0, job)


class StalledDisk(Test):
    def test_a_restore_answers_a_failure_wherever_it_waits_for_its_disk_and_the_next_one_is_right(self):
        with Job(1, 2) as job:
            run = job.start(0, None, ["run", "-n", 2, "--restarts", 100, "--", test_program("checkpoint_stalled_disk"), self.folder])
            self.assertEqual(run.wait(LONGEST), 0, run)
            self.assertRegex(run.out, r"\b([5-9]|\d\d) calls stalled")


class SlowCopy(Test):
    def test_a_failure_is_answered_before_the_whole_state_has_been_copied(self):
        for call in "save", "restore":
            with self.subTest(call), Job(1, 2, environment={"HALYARD_GRACE": "1000s"}) as job:
                run = job.start(0, None, ["run", "-n", 2, "--", test_program("checkpoint_slow_copy"), call])
                run.wait(LONGEST)
                self.assertIn("peer failed, and the copy stopped", run.out)


class SlowRebuild(Test):
    """An open bug: journal/bugs/snapshot-copies-gigabytes.md."""

    def test(self):
        with Job(1, 2, environment={"HALYARD_GRACE": "1000s"}) as job:
            run = job.start(0, None, ["run", "-n", 2, "--restarts", 1, "--", test_program("checkpoint_slow_copy"), "rebuild"])
            run.wait(LONGEST)
            self.assertIn("peer failed, and the copy stopped", run.out)


class OlderFormat(Test):
    def test_its_files_are_refused_on_another_groups_host(self):
        old = self.folder / "a/saved/group-1.0/00000001-00000007-step-5.ckpt"
        old.parent.mkdir(parents=True)
        old.write_bytes(b"HALYCKP1")
        job = self.job(2, hosts("ab"), groups=2, **SHORT | {"steps": 10 ** 9, "step_ms": 2})
        job.until(lambda: job.restores(1) or job.events("error"), "a restore")
        self.assertIn(f"{old.name} is not in the format", str(job.events("error")))

    def test_those_on_a_spare_are_passed_over_with_a_warning(self):
        old = self.folder / "c/saved/group-0.1/00000001-00000007-step-5.ckpt"
        old.parent.mkdir(parents=True)
        old.write_bytes(b"HALYCKP1")
        job = self.job(2, hosts("ab"), restarts=1, gate=self.folder / "gate", **SHORT)
        job.add(self.folder / "c", SPARE).wait_for("waits as a spare")
        (self.folder / "gate").touch()
        self.assertEqual(job.first_restores(), {(0, "start")})
        job.launchers["a"].wait_for("not in the format of this version")


class SparesWithoutTheSharedDirectory(Machines):
    def resume_after(self, number):
        for host in "abc":
            (self.folder / host).mkdir()
            (self.folder / host / "saved").symlink_to(self.folder / "shared")
        (self.folder / "shared").mkdir(0o700)
        saved = self.run_on_spares("abc", "def", number)
        job = self.endless(3, hosts("abc"))
        for name in "def":
            job.add(self.folder / name, SPARE)
        (step, origin), = job.first_restores()
        self.assertTrue(step >= saved and origin == "directory", f"{step} from {origin}, but {saved} was saved")

    def test_are_asked_if_the_hosts_had_crashed(self):
        self.resume_after(signal.SIGKILL)

    def test_or_had_left(self):
        self.resume_after(signal.SIGTERM)


class SignalledTest(Machines):
    def signal_every_launcher(self, job):
        launchers = job.launchers.values()
        # The ranks are stopped meanwhile, so that they make no save for the first notices alone.
        ranks = [pid for rank in range(job.ranks) for launcher in launchers for pid in launcher.pids_of(rank)]
        send_signal(ranks, signal.SIGSTOP)
        for launcher in launchers:
            launcher.process.send_signal(signal.SIGTERM)
        for launcher in launchers:
            launcher.wait_for("draining host")
        send_signal(ranks, signal.SIGCONT)
        for launcher in launchers:
            launcher.wait(LONGEST)
            self.assertNotIn("lost with them", launcher.err)


class EveryLauncherSignalled(SignalledTest):
    def test_the_job_resumes_though_the_disk_of_the_last_to_go_is_empty(self):
        job = self.endless(4, hosts("abcd"))
        job.await_save_after(0)
        self.signal_every_launcher(job)
        saved = job.newest_saved()
        for empty in "abcd":
            disks = [f"{disk}-without-{empty}" for disk in "abcd"]
            for disk in disks:
                if disk[0] != empty:
                    shutil.copytree(self.folder / disk[0], self.folder / disk)
            job = self.job(4, hosts(disks), directory="saved", every=10, step_ms=2)
            job.until(lambda: job.restores(0) or job.events("error"), "a restore")
            self.assertFalse(job.events("error"))
            (step, origin), = job.first_restores()
            self.assertTrue(step >= saved and origin == "directory", f"{step} from {origin}, but {saved} was saved")
            job.power_off()


class EveryLauncherSignalledOnSmallDisks(SignalledTest):
    def test_the_last_step_is_saved_though_no_disk_has_room_for_every_state(self):
        for name in "abcdef":
            self.small_disk(name, 4 * 320_000)
        job = self.endless(6, hosts("abcdef"), every=10 ** 9)
        job.first_restores()
        self.signal_every_launcher(job)
        (_, origin), = self.endless(6, hosts("abcdef"), every=10 ** 9).first_restores()
        self.assertEqual(origin, "directory")


if __name__ == "__main__":
    unittest.main()
