"""Machines are drained and lost while their disks have an earlier job's checkpoints, or while they hand over their own."""
import contextlib
import re
import shutil
import signal
import subprocess
import time
import unittest
from pathlib import Path

import spares_test
from harness import Network, enter_private_namespaces, until
from moves_test import MoveTest

RESUMED = r"^restored [1-9]"
SWAPPED = {1: 2, 2: 1}


class ResumptionTest(MoveTest):
    def resume(self, disks=None, more=(), between=lambda folder_of: None, **keywords):
        """Three groups finish on a host each. The next job has joined, and waits for its gate before it restores.
        `disks` says which machines then have another's disk."""
        folder_of = self.lasting_folders()
        self.start(3, 6, "shape=001122", folder_of=folder_of).finish()
        between(folder_of)
        job = self.start(3, 6, "shape=001122", "gate={}/gate", *more, stepping=False,
                         folder_of=lambda machine: folder_of((disks or {}).get(machine, machine)), **keywords)
        job.await_matches("has joined", 6)
        return job

    def first_outcome(self, ranks="45"):
        self.open_gate()
        return until(lambda: re.search(rf"(?m)^[{ranks}] (restored \d+ \w+|error (?!.peer failed).*)", self.job.events()),
                     lambda: f"a restore: {self.job}", 90)[1]


class SilentHosts(ResumptionTest):
    """Host 1 has the disk of the group on host 2, and its launcher is stopped."""

    def test_a_new_job_resumes_though_a_host_does_not_answer_for_a_while(self):
        job = self.resume(SWAPPED)
        job.launchers[1].process.send_signal(signal.SIGSTOP)
        self.open_gate()
        time.sleep(12)
        job.launchers[1].process.send_signal(signal.SIGCONT)
        self.assertRegex(self.first_outcome(), RESUMED, job)

    def test_or_ever_again(self):
        job = self.resume(SWAPPED, STARTUP_TIMEOUT="9s")
        job.launchers[1].process.send_signal(signal.SIGSTOP)
        self.assertRegex(self.first_outcome(), RESUMED + "|^error .*host 1", job)


class DrainInSetUp(ResumptionTest):
    def expect_resumption(self, ranks="45"):
        job = self.job
        self.assertEqual((self.begin_drain(2).wait(), job.launchers[2].wait()), (0, 0), job)
        self.assertRegex(self.first_outcome(ranks), RESUMED, job)
        self.settled()
        job.finish()

    def test_of_a_group_that_has_yet_to_read_an_earlier_jobs_files(self):
        self.resume(spares=[5])
        self.expect_resumption()

    def test_of_one_whose_set_up_outlasts_every_timeout(self):
        job = self.resume(spares=[5], STARTUP_TIMEOUT="8s", REJOIN_TIMEOUT="8s")
        self.assertEqual(self.begin_drain(2).wait(), 0, job)
        time.sleep(17)
        self.assertRegex(self.first_outcome(), RESUMED, job)

    def test_of_ranks_that_had_crashed_in_their_set_up(self):
        job = self.resume(spares=[5])
        job.kill(4, 5)
        job.await_matches("has joined", 12)
        self.expect_resumption()

    def test_of_a_host_that_has_another_groups_disk(self):
        self.resume(SWAPPED, spares=[5], more=["late=1"]).launchers[2].wait_for("4 saved")
        self.expect_resumption("23")

    def test_of_one_whose_disk_all_hosts_share(self):
        folder = self.lasting_folders()(0)
        self.lasting_folders = lambda: lambda machine: folder
        self.resume(spares=[5])
        self.expect_resumption()

    def test_of_one_whose_files_have_been_removed(self):
        self.resume(spares=[5], between=lambda folder_of: shutil.rmtree(folder_of(2) / "checkpoints"))
        self.expect_resumption()

    def test_before_an_object_that_is_restored_only_after_another_has_been_saved(self):
        folder_of = self.lasting_folders()
        self.start(3, 3, "later=/", folder_of=folder_of).finish()
        job = self.start(3, 3, "later={}/later", folder_of=folder_of, spares=[5])
        self.drain(2)
        (job.folder / "later").touch()
        self.assertIn(job.await_matches(r"(?m)^2 later (\w+)", 1)[0], ("memory", "directory"), job)
        job.finish()


class DrainOfAnEarlierJobsFiles(ResumptionTest):
    """Each rank is a group by itself, and has a second object."""

    ARGUMENTS = ("shape=021", "late=1", "gate={}/gate", "next={}/next", "later={}/later")

    def resume_on(self, disks, is_interrupted):
        """Rank 2 stays in its set-up."""
        folder_of = self.lasting_folders()
        job = self.start_behind_gate(3, 3, *self.ARGUMENTS, folder_of=folder_of)
        (job.folder / "next").touch()
        job.await_matches(r"(?m)^\d next", 3)
        job.await_stepping()
        if is_interrupted:
            job.signal(signal.SIGSTOP, 0, 1, 2)
            job.signal(signal.SIGKILL, 0, 1, 2)
            for launcher in job.launchers.values():
                launcher.wait()
        else:
            job.finish()
        job = self.start(3, 3, *self.ARGUMENTS, folder_of=lambda machine: folder_of(disks.get(machine, machine)),
                         stepping=False, spares=[5])
        job.launchers[1].wait_for("1 saved")
        return job

    def drain_host_1(self):
        self.assertEqual((self.begin_drain(1).wait(30), self.job.launchers[1].wait()), (0, 0), self.job)

    def test_leaves_them_to_a_group_on_another_host_that_has_yet_to_read_them(self):
        job = self.resume_on(SWAPPED, is_interrupted=False)
        self.drain_host_1()
        self.assertRegex(self.first_outcome("2"), RESUMED, job)

    def test_and_to_a_rank_that_has_yet_to_come_to_the_work_in_which_it_was_interrupted(self):
        job = self.resume_on({}, is_interrupted=True)
        self.drain_host_1()
        (job.folder / "next").touch()
        self.assertIn(job.await_matches(r"(?m)^1 next (\w+)", 1)[0], ("memory", "directory"), job)

    def test_loses_no_step_of_a_group_that_has_read_them(self):
        job = self.resume_on(SWAPPED, is_interrupted=False)
        self.open_gate()
        job.await_stepping()
        self.drain(1)
        self.finish_with_nothing_lost()

    def test_does_not_wait_for_work_that_this_very_job_has_left_on_a_machine_that_came_back(self):
        folder_of = self.lasting_folders()
        job = self.start(3, 3, "shape=012", "start_again=1", "next={}/next", folder_of=folder_of)
        (job.folder / "next").touch()
        job.await_matches(r"(?m)^\d next", 3)
        job.await_stepping()
        (job.folder / "next").unlink()
        job.signal(signal.SIGSTOP, 1)
        job.signal(signal.SIGKILL, 1)
        job.prefix = ["env", "-C", folder_of(1)]
        job.start_spare(5).wait_for("1 saved")
        job.prefix = ["env", "-C", folder_of(6)]
        job.start_spare(6).wait_for("waits as a spare")
        self.assertEqual((self.begin_drain(1).wait(30), job.launchers[5].wait()), (0, 0), job)
        job.launchers[6].wait_for("1 saved")
        self.assertEqual(self.losses(), [], job)


class HostsLostInSetUp(ResumptionTest):
    """Host 2 is lost before the group on host 1 asks for its checkpoint."""

    def first_outcome_after_the_loss(self, disks):
        job = self.resume(disks, spares=[5])
        job.power_off(2)
        job.launchers[5].wait_for("4 has joined")
        return self.first_outcome("23")

    def test_a_group_whose_disk_it_had_resumes(self):
        self.assertRegex(self.first_outcome_after_the_loss(SWAPPED), RESUMED, self.job)

    def test_a_group_that_has_its_own_is_not_warned(self):
        self.assertRegex(self.first_outcome_after_the_loss({}), RESUMED, self.job)
        self.assertNotIn("warning", self.job.everything_said())

    def test_a_job_with_nothing_to_resume_runs(self):
        self.assertEqual(self.first_outcome_after_the_loss({0: 10, 1: 11, 2: 12}), "restored 0 start", self.job)


class MovesAfterACrash(ResumptionTest):
    """A whole group has crashed, and the next incarnation waits at its gate."""

    def crash(self, hosts, spares):
        job = self.start_behind_gate(hosts, 6, "shape=001122", spares=spares, local_disks=True)
        job.kill(4, 5)
        job.await_matches("has joined", 12)
        job.forget_events()
        return job

    def test_its_host_can_have_notice(self):
        job = self.crash(3, spares=[5])
        job.launchers[2].process.terminate()
        self.assertEqual(job.launchers[2].wait(), 143, job)
        self.assertRegex(self.first_outcome(), RESUMED, job)

    def test_both_its_hosts_can_be_drained(self):
        job = self.crash(6, spares=[6, 7])
        first = self.begin_drain(4)
        job.await_matches("has joined", 13)
        second = self.begin_drain(5)
        self.assertEqual((first.wait(), second.wait()), (0, 0), job)
        self.assertRegex(self.first_outcome(), RESUMED, job)


class DrainsThatAreCutShort(ResumptionTest):
    """Host 2 has a whole group, whose slow steps hold the drain up. Its checkpoint outlives the host in any case."""

    def hold_group(self):
        job = self.start_behind_gate(3, 6, "shape=000011", "slow={}/slow", "slow_ms=600000", spares=[5], local_disks=True)
        (job.folder / "slow").touch()
        time.sleep(0.5)
        job.forget_events()
        return job

    def drain_from_host_0(self, is_accepted=True):
        drain = self.begin_drain(2, "--pid", self.job.launchers[0].process.pid)
        drain.wait_for("will move its ranks") if is_accepted else await_request(drain)
        return drain

    def expect_failure_and_no_loss(self, drain):
        self.assertEqual(drain.wait(40), 1, f"{drain.out}{self.job}")
        self.assertIn("keep the machine", drain.out)
        self.assertRegex(self.first_outcome(), RESUMED, self.job)

    def test_a_pause_of_the_drained_launcher_is_not_taken_for_its_end(self):
        job, drain = self.hold_group(), self.drain_from_host_0()
        job.launchers[2].process.send_signal(signal.SIGSTOP)
        time.sleep(7)
        job.launchers[2].process.send_signal(signal.SIGCONT)
        self.assertEqual((drain.wait(), job.launchers[2].wait()), (0, 0), f"{drain.out}{job}")
        self.assertRegex(self.first_outcome(), RESUMED, job)

    def test_a_signal_that_ends_it_loses_nothing(self):
        job, drain = self.hold_group(), self.drain_from_host_0()
        job.launchers[2].process.send_signal(signal.SIGHUP)
        self.assertEqual(job.launchers[2].wait(), 128 + signal.SIGHUP, job)
        self.assertEqual(drain.wait(40), 0, f"{drain.out}{job}")
        self.assertRegex(self.first_outcome(), RESUMED, job)

    def test_its_death_fails_the_command(self):
        job, drain = self.hold_group(), self.drain_from_host_0()
        job.launchers[2].process.kill()
        self.expect_failure_and_no_loss(drain)

    def test_so_does_the_loss_of_its_machine(self):
        job, drain = self.hold_group(), self.drain_from_host_0()
        job.power_off(2)
        self.expect_failure_and_no_loss(drain)

    def test_even_if_it_had_not_heard_of_the_drain(self):
        job = self.hold_group()
        job.launchers[2].process.send_signal(signal.SIGSTOP)
        job.signal(signal.SIGSTOP, 5)
        drain = self.drain_from_host_0(is_accepted=False)
        job.signal(signal.SIGCONT, 5)
        job.power_off(2)
        self.expect_failure_and_no_loss(drain)

    def test_so_does_a_cut(self):
        job = self.hold_group()
        job.signal(signal.SIGSTOP, 5)
        job.network[2].plug(False)
        await_request(drain := self.begin_drain(2))
        job.signal(signal.SIGCONT, 5)
        self.expect_failure_and_no_loss(drain)

    def test_a_second_drain_of_a_cut_off_host_fails_as_the_first_did(self):
        self.start(3, 6).network[2].plug(False)
        self.assertEqual(self.begin_drain(2).wait(20), 1)
        self.assertEqual(self.begin_drain(2).wait(10), 1)


def await_request(drain):
    def has_pipe_open():
        with contextlib.suppress(OSError):
            return any(int(each.name) > 2 and each.is_fifo() for each in Path(f"/proc/{drain.process.pid}/fd").iterdir())
    until(lambda: drain.exited or has_pipe_open(), "the command to be given")


class DrainsAndNotices(MoveTest):
    def test_a_notice_fails_a_drain_whose_files_the_spare_has_no_room_for(self):
        job = self.start(3, 6, "ignore_full_disk=1", spares=[5], local_disks=True)
        spare = job.launchers[5].process.pid
        subprocess.run(["nsenter", "--mount", "--target", str(spare), "mount", "-o", "remount,size=1m", job.folder / "disk"], check=True)
        with self.assertRaises(OSError):
            Path(f"/proc/{spare}/root{job.folder}/disk/filler").write_bytes(bytes(2**21))
        drain = self.begin_drain(1)
        job.launchers[5].wait_for(r"2 saved \d+ \d+ \d+ 0")
        job.launchers[1].process.terminate()
        self.assertEqual(drain.wait(), 1, f"{drain.out}{job}")
        self.assertIn("keep the machine", drain.out)


class DrainsBesideAFullDisk(MoveTest):
    def test_a_host_keeps_its_files_until_a_write_succeeds(self):
        job = self.start(2, 4, "ignore_full_disk=1", spares=[5], local_disks=True)
        filler = Path(f"/proc/{job.launchers[0].process.pid}/root{job.folder}/disk/filler")
        remount = ["nsenter", "--mount", "--target", str(job.launchers[0].process.pid), "mount", "-o"]
        subprocess.run([*remount, "remount,size=1m", job.folder / "disk"], check=True)
        with open(filler, "wb", buffering=0) as file:
            def fill():
                with contextlib.suppress(OSError):
                    file.write(bytes(2**20))
                return re.search(r"(?m)^2 saved \d+ \d+ \d+ 0$", job.everything_said())
            until(fill, lambda: f"a failed write: {job}")
        job.await_stepping()
        drain = self.begin_drain(1)
        job.launchers[5].wait_for("2 saved")
        job.await_stepping()
        time.sleep(2)  # in which the drained launcher would go
        if not re.search(r"(?m)^2 saved \d+ \d+ \d+ 1$", job.launchers[5].out):
            self.assertFalse(drain.exited or job.launchers[1].exited, f"the machine was let go while it was needed: {job}")
        filler.unlink()
        self.assertEqual((drain.wait(), job.launchers[1].wait()), (0, 0), job)


if __name__ == "__main__":
    enter_private_namespaces()
    spares_test.network = Network(9)
    unittest.main()
