"""Checkpoints on each machine's own disk, under --checkpoint-dir: no job resumes from an old step or another run's in silence."""
import os
import shutil
import signal
import subprocess
import time
import unittest

from cases import SPARE, Case
from faults_test import LONGEST
from harness import Started, send_signal
from jobs import SHORT, Test, halyard, hosts, spares, step_of


class OnLocalDisks(Case):
    """The argument `directory` goes to each launcher, and not to the program. {} in it stands for the disk's name."""

    def __init__(self, ranks, hosts, restarts, environment, arguments):
        self.directory = arguments.pop("directory")
        super().__init__(ranks, hosts, restarts, environment, arguments)

    def start(self, name, machine, arguments):
        option = ["--checkpoint-dir", self.directory.format(name)] * (arguments[0] == "run")
        return super().start(name, machine, [arguments[0], *option, *arguments[1:]])

    def warnings(self):
        return "".join(launcher.err for launcher in self.launchers.values())

    def saved_by(self, rank):
        return max((int(rest.split()[0]) for each, rest in self.events("saved") if each == rank), default=-1)

    def saved_on_disk_by(self, rank: int) -> int:
        return max(int(rest.split()[0]) for each, rest in self.events("saved") if each == rank and rest.endswith(" 1"))


class Machines(Test):
    def job(self, ranks, machines, restarts=0, environment=None, **arguments):
        count = sum(index is not SPARE for index in machines.values())
        job = self.enterContext(OnLocalDisks(ranks, count, restarts, environment, arguments))
        for name, index in sorted(machines.items(), key=lambda item: item[1] is not SPARE):
            job.add(self.folder / name, index)
        return job

    def files(self, *disks):
        """A job moves the files that it finds into folders of its own."""
        return {(disk, path.name): contents for disk in disks or "a" for path, contents in Test.files(self, disk).items()}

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

    def assert_is_told(self, job, rank):
        job.until(lambda: job.restores(rank) or rank in dict(job.events("error")), "a restore")
        self.assertFalse(job.restores(rank), "it resumed from an old step")
        self.assertRegex(dict(job.events("error"))[rank], r"step \d+")

    def assert_resumes_or_is_told(self, job: OnLocalDisks, rank: int, saved: int) -> None:
        job.until(lambda: job.restores(rank) or rank in dict(job.events("error")), "a restore")
        if job.restores(rank):
            self.assertGreaterEqual(job.restores(rank)[0][0], saved, "it resumed from an old step")
        else:
            self.assert_is_told(job, rank)

    def lose_rank_2(self, job, host, spare):
        """Its host is killed, and it returns what that rank then restores on the spare."""
        job.add(self.folder / spare, SPARE).wait_for("waits as a spare")
        job.remove(host, signal.SIGKILL)
        self.assertFalse(job.events("WRONG"))
        return job.restores(2)[-1]

    def lose_rank_2_to_a_spare_with_an_old_step(self, **more):
        job = self.endless(3, hosts("abc"), groups=3, start_again=1, **more)
        job.await_save_after(0)
        pid = job.pid_of(2)
        send_signal([pid], signal.SIGSTOP)
        subprocess.run(["cp", "-a", self.folder / "c", self.folder / "old"])  # a file may yet be removed meanwhile
        send_signal([pid], signal.SIGKILL)
        job.until(lambda: len(job.restores(2)) == 2, "a restore")
        job.await_save_after(job.restores(2)[-1][0] + 100)
        saved = job.saved_by(2)
        self.assertGreaterEqual(self.lose_rank_2(job, "c", "old")[0], saved)

    def leave_spares_behind(self, change=lambda: None, **more):
        job = self.endless(2, hosts("ab"), **more)
        job.await_save_after(20)
        job.power_off()
        change()
        job = self.endless(2, spares("ab") | hosts("cd"), **more)
        (step, origin), = job.first_restores()
        self.assertEqual(origin, "directory")
        job.await_save_after(step + 100)
        saved = job.power_off()
        self.assert_never_goes_back(self.endless(2, hosts("ab"), **more), saved)

    def assert_never_goes_back(self, job, saved):
        """A spare may hold shards, so the job may rightly resume."""
        last = job.ranks - 1
        job.until(lambda: job.restores(last) or job.events("error"), "a restore")
        self.assert_resumes(job, saved) if job.restores(last) else self.assert_is_told(job, last)


class OtherMachines(Machines):
    def test_the_same_commands_resume_from_the_files_on_the_spares(self):
        saved = self.run_on_spares("ab", "cd", signal.SIGTERM)
        job = self.endless(2, hosts("ab"))
        for name in "cd":
            job.add(self.folder / name, SPARE)
        self.assert_resumes(job, saved)

    def test_so_they_do_on_new_hosts_and_with_a_path_of_its_own_on_each_machine(self):
        job = self.endless(2, hosts("cd"), directory="saved-on-{}")
        job.await_save_after(0)
        saved = job.power_off()
        self.assert_resumes(self.endless(2, spares("cd") | hosts("ab"), directory="saved-on-{}"), saved)

    def test_no_job_starts_afresh_before_a_spare_that_was_started_first_could_have_called(self):
        self.job(2, hosts("cd"), **SHORT).finish()
        job = self.enterContext(OnLocalDisks(2, 2, 9, None, dict(SHORT)))
        for name in "cd":
            job.add(self.folder / name, SPARE)
        time.sleep(5)  # so that they call as seldom as they ever do
        for name, index in hosts("ab").items():
            job.add(self.folder / name, index)
        self.assert_resumes(job, 30)

    def test_without_those_spares_every_member_is_told(self):
        self.run_on_spares("ab", "cd", signal.SIGTERM)
        before = self.files("a", "b")
        self.assert_fails(self.job(2, hosts("ab"), **SHORT), r"step \d+.*machines")
        self.assert_never_restores(self.job(2, hosts("ab"), restarts=1, exit_at_once=1, **SHORT))
        self.assertTrue(self.files("a", "b") == before)

    def test_groups_resume_from_each_others_machines(self):
        for ranks, first, then in (4, "abcd", "cdab"), (4, "ef", "fe"):
            self.job(ranks, hosts(first), groups=2, **SHORT).finish()
            self.assertEqual(self.job(ranks, hosts(then), groups=2, **SHORT).finish().first_restores(), {(30, "directory")})

    def test_the_checkpoint_before_one_that_was_being_written_is_found_on_shuffled_machines(self):
        self.job(3, hosts("abc"), **SHORT).finish()
        for path in list(self.folder.rglob("*-step-30.*")):
            path.unlink()
            path.with_name(path.name + ".new").touch()  # as if the job had been killed while it wrote
        self.assertEqual(self.endless(3, hosts("bca") | spares("d")).first_restores(), {(20, "directory")})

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

    def test_nor_into_a_group_that_has_lost_its_only_host(self):
        alone = {"groups": 3, "start_again": 1, "stop": self.stop}
        earlier = self.endless(3, hosts("xyz"), input=1, **alone)
        earlier.await_save_after(0)
        earlier.power_off()
        before = self.files("z")
        job = self.endless(3, hosts("abc"), **alone)
        job.await_save_after(0)
        saved = job.saved_by(2)
        self.assertGreaterEqual(self.lose_rank_2(job, "c", "z")[0], saved)
        self.finish(job)
        self.assertLessEqual(before.items(), self.files("z").items())

    def test_nor_an_old_step_of_its_own_run(self):
        self.lose_rank_2_to_a_spare_with_an_old_step()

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


class MachinesLeftBehind(Machines):
    """A machine that has seen its files superseded does not let a later job go back to them in silence."""

    def test_one_that_a_whole_group_has_left_on_a_notice(self):
        job = self.endless(3, hosts("abc"), groups=3)
        self.move_to_spares(job, "c", "d", signal.SIGTERM)
        job.power_off()
        saved, job = job.saved_by(2), self.endless(3, hosts("abc"), groups=3)
        self.assert_resumes_or_is_told(job, 2, saved)

    def test_spares_from_whose_files_a_job_has_resumed(self):
        self.leave_spares_behind()

    def test_such_spares_of_which_only_one_had_noted_its_last_file_as_saved(self):
        self.leave_spares_behind(lambda: max(self.folder.glob("b/saved/*/*.receipt"), key=step_of).unlink())

    def test_hosts_that_had_crashed_and_came_back_as_spares(self):
        job = self.endless(3, hosts("abc"))
        self.move_to_spares(job, "abc", "def", signal.SIGKILL)
        for disk in "abc":
            job.add(self.folder / disk, SPARE).wait_for("waits as a spare")
        job.await_save_after(job.newest_saved() + 100)
        saved = job.power_off()
        self.assert_never_goes_back(self.endless(3, hosts("abc")), saved)


class OtherWork(Machines):
    def test_goes_with_the_job_to_its_spares(self) -> None:
        first = self.endless(3, hosts("abc"), name=1)
        first.await_save_after(20)
        saved = first.power_off()
        notes = {"finished-1": b"", "done-tasks-1": b"of a survey"}
        for name, contents in notes.items():
            (self.folder / "b/saved" / name).write_bytes(contents)
        job = self.endless(3, hosts("abc"), name=2)
        self.move_to_spares(job, "abc", "def", signal.SIGTERM)
        job.power_off()
        for name, contents in notes.items():
            self.assertEqual([path.read_bytes() for path in self.folder.glob(f"[def]/saved/{name}")], [contents])
        self.assert_resumes(self.endless(3, hosts("deg"), name=1), saved)


class StepsThatCountDown(Machines):
    def test_an_old_step_on_a_spare_is_not_restored(self):
        self.lose_rank_2_to_a_spare_with_an_old_step(down_from=10**9)

    def test_a_new_job_is_told_by_spares_from_whose_files_another_has_resumed(self):
        self.leave_spares_behind(down_from=10**9)

    def test_so_it_is_with_negative_numbers(self):
        self.leave_spares_behind(down_from=2**64 - 1)


class LateSpares(Machines):
    def test_a_new_job_waits_for_them_if_its_newest_checkpoint_lacks_a_file(self):
        saved = self.run_on_spares("abc", "def", signal.SIGKILL)
        job = self.endless(3, hosts("abc"))
        time.sleep(2)  # much longer than a listing waits for spares
        for name in "def":
            job.add(self.folder / name, SPARE)
        (step, origin), = job.first_restores()
        self.assertTrue(step >= saved and origin == "directory", f"{step} from {origin}, but {saved} was saved")

    def test_it_is_told_if_they_never_come(self):
        self.run_on_spares("abc", "def", signal.SIGKILL)
        self.assert_is_told(self.job(3, hosts("abc"), **SHORT), 0)


class SmallDisks(Machines):
    FILE = 2 * 320_000  # a member's state, and as much again of the others'
    FILE_OF_FOUR = 2.5 * 320_000  # on four hosts it holds half of each other's

    def test_room_for_three_is_enough_beside_a_file_that_has_become_larger(self):
        disk = self.small_disk("a", 9 * 320_000)
        self.job(2, hosts("ab"), **SHORT).finish()
        with open(next(disk.glob("saved/*/*-step-20.rank-0.part")), "ab") as larger:
            larger.write(bytes(shutil.disk_usage(disk).free - 100_000))
        self.assertEqual(self.job(2, hosts("ab"), **SHORT | {"steps": 55}).finish().first_restores(), {(30, "directory")})

    def on_disks_with_room_for(self, files, names):
        for name in names:
            self.small_disk(name, int(files * self.FILE_OF_FOUR))
        self.job(4, hosts("abcd"), groups=2, **SHORT).finish()

    def test_so_it_is_for_groups_that_resume_on_each_others_disks(self):
        self.on_disks_with_room_for(3.3, "abcd")
        job = self.endless(4, hosts("cdab"), groups=2, ignore=1)

        def have_saved_thrice():  # one group's write may fail until the other has saved
            ranks = [rank for rank, rest in job.events("saved") if rest.endswith(" 1") and int(rest.split()[0]) > 30]
            return all(ranks.count(rank) >= 3 for rank in range(4))

        job.until(have_saved_thrice, "three saves on the disks")
        job.power_off()
        self.assert_resumes_or_is_told(self.endless(4, hosts("abxy"), groups=2), 0, job.saved_on_disk_by(0))

    def test_even_if_one_of_them_saves_much_later(self):
        self.on_disks_with_room_for(3.3, "c")
        job = self.enterContext(OnLocalDisks(4, 4, 0, None, SHORT | {"groups": 2, "steps": 75}))
        for name, index in hosts("cdab").items():
            job.add(self.folder / name, index, every=10 if name in "cd" else 1000)
        self.assertNotIn("No space left", job.finish().warnings())

    def test_the_files_of_another_job_stay_on_a_full_disk(self):
        self.small_disk("a", int(3.3 * self.FILE))
        self.job(2, hosts("ab"), name="other", **SHORT).finish()
        self.assertIn("No space left", self.job(2, hosts("ab"), ignore=1, **SHORT).finish().warnings())
        self.assert_resumes(self.job(2, hosts("ab"), name="other", **SHORT), 30)

    def test_so_does_the_newest_checkpoint_that_a_group_has_there(self):
        disk = self.small_disk("a", int(2.3 * self.FILE))
        self.job(2, hosts("a"), groups=2, **SHORT | {"steps": 25}).finish()
        before = self.files()
        job = self.endless(2, hosts("a"), groups=2, ignore=1)
        job.await_save_after(50)
        job.power_off()
        self.assertIn("No space left", job.warnings())
        self.assertFalse([rest for _, rest in job.events("saved") if rest.endswith(" 1") and int(rest.split()[0]) > 20])
        self.assertTrue(self.files() == before, list(disk.rglob("*")))

    def drain_to_a_full_disk(self) -> tuple[OnLocalDisks, list[Started]]:
        room = 3 * 4 * 320_000  # the spare holds the files of all three groups
        (self.small_disk("d", room) / "filler").write_bytes(bytes(room))
        job = self.endless(3, hosts("abc"), groups=3, ignore=1, stop=self.stop)
        job.await_save_after(0)
        job.add(self.folder / "d", SPARE).wait_for("waits as a spare")
        job.start("drain", None, ["drain", "--pid", job.launchers["a"].process.pid, 2])
        leavers = [job.launchers.pop(name) for name in ("drain", "c")]
        job.until(lambda: len(job.restores(2)) > 1, "a restore")
        job.await_save_after(job.newest_saved() + 30)
        self.assertIn("No space left", job.warnings())
        return job, leavers

    def test_a_drain_to_a_full_disk_loses_nothing(self):
        job, leavers = self.drain_to_a_full_disk()
        saved = job.saved_by(2)
        job.kill_and_await_restore(2)
        self.assertGreaterEqual(job.restores(2)[-1][0], saved)
        (self.folder / "d/filler").unlink()
        self.assertEqual([each.wait(LONGEST) for each in leavers], [0, 0], leavers[0])
        job.until(lambda: list(self.folder.glob("d/saved/*/*.part")), "a file on the spare")

    def test_the_command_fails_if_the_job_ends_first(self) -> None:
        job, (drain, _) = self.drain_to_a_full_disk()
        self.finish(job)
        self.assertEqual(drain.wait(LONGEST), 1, drain)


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


class GroupsWithoutRestarts(Test):
    def test_one_that_has_lost_nobody_finishes_though_a_holder_of_its_shards_is_lost(self):
        job = self.job(3, hosts("abc"), groups=3, every=10, step_ms=2, stop=self.stop, environment={"HALYARD_GRACE": "100s"})
        job.await_save_after(0)
        job.launchers.pop("c").signal_all(signal.SIGKILL)
        for rank, launcher in enumerate(job.launchers.values()):
            launcher.wait_for("the other ranks have")
            saves = launcher.out.count(f"{rank} saved")
            job.until(lambda: launcher.out.count(f"{rank} saved") > saves + 100, "later saves")
        self.stop.touch()
        job.await_exit(LONGEST, success=False)
        self.assertEqual(sorted(rank for rank, _ in job.events("done")), [0, 1], job)


class SavesWithoutRestarts(Machines):
    """Three pairs of ranks on five hosts. The last pair loses a rank."""

    def start(self, **more: object) -> OnLocalDisks:
        return self.job(6, hosts("abcde"), groups=3, directory="saved", step_ms=2, stop=self.stop, **{"every": 10} | more)

    def await_later_saves(self, job: OnLocalDisks, *ranks: int) -> None:
        for rank in ranks:
            goal = job.saved_by(rank) + 300
            job.until(lambda: job.saved_by(rank) > goal or "keep no more checkpoints" in job.warnings(), "later saves")
        self.assertNotIn("keep no more checkpoints", job.warnings())

    def test_outlive_a_crash_and_then_a_lost_host_and_are_resumed_from(self) -> None:
        job = self.start()
        self.await_later_saves(job, 0, 2, 4)
        job.kill(5)
        self.await_later_saves(job, 0, 2)
        job.launchers.pop("e").signal_all(signal.SIGKILL)
        self.await_later_saves(job, 0, 2)
        self.stop.touch()
        for launcher in job.launchers.values():
            launcher.wait(LONGEST)
            self.assertEqual(launcher.process.returncode, 128 + signal.SIGKILL)
            self.assertIn("rank 5 was killed", launcher.err.splitlines()[-1])
        self.assertEqual(sorted(rank for rank, _ in job.events("done")), [0, 1, 2, 3])
        again = self.start().finish()
        for rank in 0, 2, 4:
            self.assertGreaterEqual(again.restores(rank)[0][0], job.saved_on_disk_by(rank))

    def test_begin_after_the_failure_and_end_at_ctrl_c_on_an_idle_host(self) -> None:
        job = self.start(gate=self.folder / "gate", exit_at_once=1)
        job.until(lambda: len(job.events("waits")) == 6, "the groups")
        job.kill(5)
        job.launchers["a"].wait_for("rank 5 was killed")
        (self.folder / "gate").touch()
        self.await_later_saves(job, 0, 2)
        job.launchers["e"].process.send_signal(signal.SIGINT)
        job.await_exit(LONGEST, success=False)

    def test_are_made_at_a_notice_to_one_host_and_then_at_one_to_all(self) -> None:
        job = self.start(every=10 ** 9, exit_at_once=1)
        job.first_restores()
        job.kill(5)
        job.launchers["a"].wait_for("rank 5 was killed")
        job.launchers["a"].process.terminate()
        job.until(lambda: not job.launchers["a"].pids_of(0), "the first group to end")
        job.until(lambda: job.saved_by(2) > 0, "the second group to go on")
        time.sleep(0.5)
        first = job.saved_by(2)
        for name in "bcde":
            job.launchers[name].process.terminate()
        job.await_exit(LONGEST, success=False)
        self.stop.touch()
        again = self.start(every=10 ** 9, exit_at_once=1).finish()
        self.assertGreater(again.restores(0)[0][0], 0)
        self.assertGreater(again.restores(2)[0][0], first)

    def test_end_once_a_survivor_aborts(self) -> None:
        job = self.start(abort_on_error=1, environment={"HALYARD_GRACE": "3s"})
        self.await_later_saves(job, 4)
        job.kill(5)
        job.await_exit(LONGEST, success=False)
        self.assertEqual({each.process.returncode for each in job.launchers.values()}, {128 + signal.SIGKILL})


class LongSteps(Test):
    """An open bug, and its control. One group's steps take 3 s, and the other loses its rank."""

    def finish_with_a_grace_of(self, grace: str) -> None:
        job = self.job(2, groups=2, steps=3, step_ms=3000, environment={"HALYARD_GRACE": grace})
        job.first_restores()
        job.kill(1)
        job.await_exit(LONGEST, success=False)
        self.assertTrue(job.events("done"), "the healthy group was killed")

    def test_beyond_the_grace(self) -> None:
        self.finish_with_a_grace_of("1s")

    def test_within_the_grace(self) -> None:
        self.finish_with_a_grace_of("60s")


class BackupOnASpare(Machines):
    def test_is_not_hidden_by_damaged_files_on_another_host(self):
        self.job(2, hosts("ab"), groups=2, **SHORT).finish()
        shutil.copytree(self.folder / "a", self.folder / "c")
        for path in self.folder.glob("a/saved/*/*-step-*"):
            os.truncate(path, 100)
        job = self.job(2, hosts("ba") | spares("c"), restarts=1, groups=2, **SHORT)
        job.until(lambda: job.restores(0) or job.events("error"), "a restore")
        self.assertEqual(job.restores(0)[:1], [(30, "directory")], job)


class UnreadableFiles(Machines):
    def resume_without(self, pattern):
        self.job(2, hosts("ab"), **SHORT).finish()
        for path in self.folder.glob(f"*/saved/*/{pattern}"):
            os.truncate(path, 10)
        return self.job(2, hosts("ba"), **SHORT)

    def test_are_no_proof_that_nothing_was_saved(self):
        self.assert_is_told(self.resume_without("*-step-*"), 0)

    def test_of_the_latest_step_give_the_one_before_with_a_warning(self):
        job = self.resume_without("*-step-30.*")
        job.finish()
        self.assertIn(f"files of step 30 cannot be read, so the job goes back to step {job.restores(0)[0][0]}", job.warnings())


class OtherKindOnAnotherHost(Machines):
    def test_is_refused(self):
        self.job(2, hosts("ab"), groups=2, **SHORT).finish()
        job = self.job(2, hosts("ba"), groups=2, words=1000, **SHORT)
        job.until(lambda: job.restores(0) or job.events("error"), "a restore")
        self.assertFalse(job.restores(0), "it began again in silence")
        self.assertIn("ranks disagree", str(job.events("error")))

    def test_another_name_starts_afresh_and_says_so(self):
        for name, is_told in ("one", False), ("other", True), ("one", False):
            job = self.job(2, hosts("ab"), name=name, **SHORT).finish()
            self.assertEqual("starts afresh" in job.warnings(), is_told, job)


class Commands(Machines):
    def test_list_shows_a_disks_share_and_verify_names_a_damaged_file(self):
        self.job(6, hosts("abcdef"), **SHORT).finish()
        saved = self.folder / "a/saved"
        self.assertRegex(halyard("checkpoint", "list", saved).stdout, "step 30: saved; .* 1 of 6 parts, and [1-9]")
        self.assertEqual(halyard("checkpoint", "verify", saved).returncode, 0)
        with open(flipped := next(saved.glob("*/*-step-30.*.shard")), "r+b") as file:
            file.seek(5000)
            file.write(b"damage")
        result = halyard("checkpoint", "verify", saved)
        self.assertEqual((result.returncode, f"{flipped} is damaged" in result.stdout), (1, True), result)


class OlderFormat(Machines):
    def old_file(self, folder):
        old = self.folder / folder / "00000001-00000007-step-5.ckpt"
        old.parent.mkdir(parents=True)
        old.write_bytes(b"HALYCKP1")
        return old

    def test_its_files_are_refused_on_another_groups_host(self):
        old = self.old_file("a/saved/group-1.0")
        job = self.job(2, hosts("ab"), groups=2, **SHORT | {"steps": 10 ** 9, "step_ms": 2})
        self.assertNotEqual(job.launchers["a"].wait(LONGEST), 0)
        self.assertRegex(job.warnings(), f"{old.name} is not in the format.*halyard checkpoint upgrade")
        self.assertFalse(job.events("restored"))

    def test_those_on_a_spare_are_named_and_do_not_stop_the_job(self):
        self.old_file("c/saved/group-0.1")
        job = self.job(2, hosts("ab"), restarts=1, gate=self.folder / "gate", **SHORT)
        job.add(self.folder / "c", SPARE)
        job.launchers.pop("c").wait_for("not in the format of this version")
        (self.folder / "gate").touch()
        self.assertEqual(job.first_restores(), {(0, "start")})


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
