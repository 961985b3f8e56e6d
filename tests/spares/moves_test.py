"""Nothing that the launchers choose to do makes a saved checkpoint unrestorable. The program is checkpoint/moves_workload.cc."""
import contextlib
import re
import shutil
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

import spares_test
from harness import Network, Started, enter_private_namespaces, send_signal, test_program, until
from second_job_test import NOTES


class MoveTest(spares_test.ClusterTest):
    def start(self, hosts, ranks, *arguments, spares=(), local_disks=False, shared_disk=False, stepping=True, prefix=None,
              **keywords):
        """In `arguments`, {} stands for the job's folder."""
        job = self.cluster(running=False, hosts=hosts, ranks=ranks, **{"MOVE_SLOW_HOSTS": "off"} | keywords)
        job.program = [test_program("checkpoint_moves_workload"), f"stop={job.stop_file}",
                       *(each.format(job.folder) for each in arguments)]
        if local_disks or shared_disk:
            job.environment["DISK"] = str(job.folder / "disk")
            (job.folder / "disk").mkdir(0o700)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m,mode=700", "disk", job.folder / "disk"], check=True)
            self.addCleanup(subprocess.run, ["umount", "--lazy", job.folder / "disk"], check=True)
        for machine in *spares, *range(hosts):
            if local_disks:  # one path, with another disk behind it on each machine
                job.prefix = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o mode=700 disk "$DISK" && exec "$@"', "sh"]
            job.prefix = prefix(machine) if prefix else job.prefix
            job.start_spare(machine) if machine in spares else job.start_host(machine)
        for machine in spares:  # until it has called the backup hubs
            until(lambda: len(job.network[machine].connections()) >= 3, lambda: f"the spare to join: {job}")
        if stepping:
            job.await_stepping()
        return job

    def begin_drain(self, host):
        command = Started([self.job.halyard, "drain", host], self.job.environment, self.job.folder / f"drain{host}.log")
        self.addCleanup(command.close)
        return command

    def drain(self, host):
        result = self.job.drain(host)
        self.assertEqual(result.returncode, 0, f"{result.stdout}{self.job}")
        self.assertEqual(self.job.launchers[host].wait(), 0, self.job)
        self.settled()

    def await_ranks(self, machine, ranks):
        until(lambda: self.job.ranks_on(machine) == ranks or self.losses(), lambda: f"ranks {ranks} to move: {self.job}")
        self.assertEqual(self.losses(), [], self.job)
        self.settled()

    def losses(self):
        return re.findall(r"(?m)^\d+ (?:error .*|restored \d+ lost|table lost)", self.job.events())

    def finish_with_nothing_lost(self):
        self.assertEqual((self.losses(), self.job.steps_computed_twice()), ([], 0), self.job)
        self.job.finish()

    def expect_refusal(self, host, reason):
        result = self.job.drain(host)
        self.assertNotEqual(result.returncode, 0, self.job)
        self.assertIn(reason, result.stdout)
        self.job.await_stepping()
        self.assertNotRegex(self.job.everything_said(), "interrupted|draining")


def has_pipe_open(pid):
    with contextlib.suppress(OSError):
        return any(int(each.name) > 2 and each.is_fifo() for each in Path(f"/proc/{pid}/fd").iterdir())
    return False


class GuestsGoHome(MoveTest):
    def test_until_then_their_drained_host_is_not_missed_by_the_tools(self):
        job = self.start(2, 4)
        self.drain(1)
        top = subprocess.run([job.halyard, "top"], env=job.environment, capture_output=True, text=True, timeout=60)
        self.assertIn("4 ranks", top.stdout, top.stderr)
        self.assertNotIn("host 1 (", top.stdout + top.stderr)
        self.finish_with_nothing_lost()

    def test_from_the_one_host_that_the_whole_group_runs_on(self):
        job = self.start(2, 8)
        self.drain(1)
        job.start_spare(5)
        self.await_ranks(5, [4, 5, 6, 7])
        self.finish_with_nothing_lost()

    def test_in_batches_if_they_are_the_whole_group(self):
        """In the first case they are on two hosts, and in the second on one."""
        for hosts, shape in (3, "000011"), (2, "0011"):
            with self.subTest(hosts=hosts):
                job = self.start(hosts, len(shape), f"shape={shape}", "start_again=1")
                job.launchers[hosts - 1].process.terminate()
                self.assertEqual(job.launchers[hosts - 1].wait(), 143, job)
                self.settled()
                job.forget_events()
                job.start_spare(5)
                self.await_ranks(5, [job.ranks - 2, job.ranks - 1])
                self.finish_with_nothing_lost()

    def test_without_losing_an_object_that_is_never_stepped(self):
        job = self.start(4, 12, "table=1")
        self.drain(3)
        job.start_spare(5)
        self.await_ranks(5, [9, 10, 11])
        self.finish_with_nothing_lost()


class SlowGroups(MoveTest):
    def test_guests_wait_for_the_save_of_a_group_whose_steps_are_slow(self):
        job = self.start(4, 24, "shape=" + "01" * 12, "slow={}/slow", "slow_ms=4000")
        self.drain(3)
        (job.folder / "slow").touch()  # the next poll is dozens of steps away
        job.start_spare(5).wait_for("in place of host 3")
        time.sleep(13)
        (job.folder / "slow").unlink()
        self.await_ranks(5, list(range(18, 24)))
        self.finish_with_nothing_lost()

    def test_guests_of_a_group_that_makes_no_steps_do_not_take_its_checkpoint_with_them(self):
        job = self.start(4, 24, "shape=" + "01" * 12, "hold={}/hold")
        self.drain(3)
        (job.folder / "hold").touch()
        job.start_spare(5)
        until(lambda: job.ranks_on(5), lambda: f"the first guests to move: {job}")
        (job.folder / "hold").unlink()
        self.await_ranks(5, list(range(18, 24)))
        job.finish()


class Notices(MoveTest):
    def test_one_that_comes_while_guests_wait_to_go_home_gets_a_checkpoint_of_its_own(self):
        job = self.start(3, 6, "shape=111111", "hold={}/hold")
        self.drain(1)
        (job.folder / "hold").touch()
        job.start_spare(5).wait_for("in place of host 1")
        job.launchers[0].process.terminate()
        job.launchers[0].wait_for("draining")
        (job.folder / "hold").unlink()
        self.assertEqual(job.launchers[0].wait(), 143, job)
        self.assertIn("at a checkpoint", job.launchers[0].out)
        self.settled()
        self.finish_with_nothing_lost()

    def test_hosts_that_hold_a_whole_group_between_them_leave_in_turn(self):
        job = self.start(5, 10, "shape=0000001111", spares=[5, 6])
        send_signal([job.launchers[machine].process.pid for machine in (3, 4)], signal.SIGTERM)
        self.assertEqual([job.launchers[machine].wait() for machine in (3, 4)], [143, 143], job)
        self.settled()
        self.finish_with_nothing_lost()

    def test_one_that_cannot_be_made_safe_says_what_is_lost(self):
        """The replacements do not come for the shards before the notice runs out."""
        job = self.start(3, 6, "shape=000011", "start_again=1", "gate={}/gate", spares=[5], stepping=False)
        (job.folder / "gate").touch()
        job.await_stepping()
        (job.folder / "gate").unlink()
        job.launchers[2].process.terminate()
        self.assertEqual(job.launchers[2].wait(), 143, job)
        self.assertIn("what ranks 4 and 5 had saved is lost", job.launchers[2].out)
        (job.folder / "gate").touch()
        self.settled()
        self.assertIn("4 restored 0 lost", job.launchers[5].out)
        job.finish()


class NoticesOfTheLastHosts(MoveTest):
    def test_with_a_shared_directory_every_host_can_have_notice_at_once(self):
        job = self.start(2, 4, spares=range(2, 8), shared_disk=True)
        for _ in range(3):
            hosts = [launcher for machine, launcher in job.launchers.items() if not launcher.exited and job.ranks_on(machine)]
            for launcher in hosts:
                launcher.process.terminate()
            self.assertEqual([launcher.wait() for launcher in hosts], [143, 143], job)
            self.settled()
        self.assertEqual(self.losses(), [], job)
        job.finish()

    def test_a_host_with_every_rank_lets_them_finish_if_they_finalize_in_its_notice(self):
        job = self.cluster(running=False, hosts=2, ranks=4)
        job.program = ["sh", "-c", '"$@" && sleep 2 && echo written', "wrapper", *job.program]
        job.start_all().await_stepping()
        self.drain(1)
        job.launchers[0].process.terminate()
        job.stop_file.touch()
        status, has_stopped_them = job.launchers[0].wait(), " done" not in job.launchers[0].out
        self.assertTrue(has_stopped_them or (status, job.launchers[0].out.count("written")) == (0, 4), job)

    def test_the_last_does_not_wait_for_slow_replacements_if_it_has_to_hand_over(self):
        job = self.start(2, 4, "shape=0011", "unborn={}/unborn", spares=[5, 6])
        (job.folder / "unborn").touch()
        job.launchers[0].process.terminate()
        until(lambda: self.takers_of(0), lambda: f"a takeover: {job}")
        job.launchers[1].process.terminate()
        until(lambda: self.takers_of(1), lambda: f"the second takeover: {job}", 14)
        (job.folder / "unborn").unlink()
        self.assertEqual([job.launchers[machine].wait() for machine in (0, 1)], [143, 143], job)
        self.settled()
        self.assertEqual(self.losses(), [], job)
        job.finish()

    def test_a_host_with_every_rank_sends_its_guests_home_first(self):
        job = self.start(2, 4)
        self.drain(1)
        for spare in [job.start_spare(machine) for machine in (5, 6)]:
            spare.wait_for("waits as a spare")
        job.launchers[0].process.terminate()
        self.assertEqual(job.launchers[0].wait(), 143, job)
        self.settled()
        self.assertEqual(self.losses(), [], job)
        job.finish()


class NoticeAfterFinalize(MoveTest):
    def test_the_ranks_have_the_rest_of_it_in_which_to_exit(self):
        job = self.cluster(running=False, hosts=3, ranks=3)
        go = job.folder / "go"
        job.program = ["sh", "-c", f'"$@" && echo finalized && until [ -e {go} ]; do sleep 0.05; done && echo written',
                       "wrapper", *job.program]
        job.start_all().await_stepping()
        job.stop_file.touch()
        job.await_matches("finalized", 3)
        job.launchers[1].process.terminate()
        job.launchers[1].wait_for("SIGTERM")
        go.touch()
        self.assertEqual([launcher.wait() for launcher in job.launchers.values()], [0] * 3, job)
        self.assertIn("written", job.launchers[1].out)


class NoticeBetweenJobs(MoveTest):
    def test_it_still_holds_in_the_programs_next_job(self):
        job = self.cluster(running=False, hosts=3, ranks=6)
        first, finish = job.folder / "first", job.folder / "finish"
        workload = test_program("checkpoint_moves_workload")
        job.program = ["sh", "-c", f"[ -e {first} ] || HALYARD_JOB_NAME=a DISK={job.folder}/saved {workload} stop={first} "
                                   f"finish={finish} shape=000011; HALYARD_JOB_NAME=b exec {workload} stop={job.stop_file}"]
        job.start_all(spares=[5]).await_stepping()
        finish.touch()
        job.await_matches(r"(?m)^[45] done", 2)
        job.launchers[2].process.terminate()
        job.launchers[2].wait_for("on SIGTERM")
        first.touch()
        self.assertEqual(job.launchers[2].wait(), 143, job)


class UnfitSpares(MoveTest):
    def start_groups_with_disks(self):
        job = self.cluster(running=False, hosts=3, ranks=6)
        job.environment["DISK"] = "saved"
        job.program = ["sh", "-c", '[ ! -e broken ] && exec "$@"', "wrapper", test_program("checkpoint_moves_workload"),
                       f"stop={job.stop_file}", "shape=001122"]
        for machine in range(3):
            (job.folder / f"disk{machine}").mkdir()
            job.prefix = ["env", "-C", job.folder / f"disk{machine}"]
            job.start_host(machine)
        until(lambda: job.saves()[4] >= 3 and job.saves()[5] >= 3, lambda: f"some checkpoints: {job}")
        return job

    def test_one_leaves_while_a_host_with_notice_still_has_the_checkpoint(self):
        job = self.start_groups_with_disks()
        (job.folder / "spare").mkdir()
        (job.folder / "spare/broken").touch()
        job.prefix = ["env", "-C", job.folder / "spare"]
        job.start_spare(5).wait_for("waits as a spare")
        job.launchers[2].process.terminate()
        self.assertEqual(job.launchers[2].wait(), 143, job)
        self.settled()
        self.assertEqual(self.losses(), [], job)
        job.finish()

    def test_one_with_a_groups_only_files_stays_until_the_guests_have_them(self):
        job = self.start_groups_with_disks()
        job.power_off(2)
        (job.folder / "disk2/broken").touch()
        job.power_on(2)
        self.assertEqual(job.start_spare(2).wait(), 1, job)
        self.settled()
        self.assertRegex(job.launchers[0].out + job.launchers[1].out, r"4 restored [1-9]\d* directory")
        job.finish()


class HalfOfTheJobOnADeafSpareTest(MoveTest):
    def drain_to_it(self, **settings):
        job = self.start(2, 2, **settings)
        job.start_spare(5).wait_for("waits as a spare")
        job.network.drop(f"ip daddr {job.network[5].address} meta l4proto udp")
        self.begin_drain(1)
        job.launchers[5].wait_for("in place of host 1")
        return job


class HalfOfTheJobOnASpareThatIsDeafForAWhile(HalfOfTheJobOnADeafSpareTest):
    def test_it_stays(self):
        job = self.drain_to_it()
        time.sleep(36)  # a spare of a larger job would have left by now
        job.network.heal()
        self.settled()
        self.assertEqual([line for line in self.losses() if "[peer failed]" not in line], [], job)
        job.finish()


class HalfOfTheJobOnADeafSpare(HalfOfTheJobOnADeafSpareTest):
    """A known bug."""

    def test_the_other_host_runs_every_rank(self):
        job = self.drain_to_it(STARTUP_TIMEOUT="24s")
        until(lambda: job.launchers[0].exited or job.ranks_on(0) == [0, 1], lambda: f"an outcome: {job}")
        self.assertFalse(job.launchers[0].exited, "the spare has ended the job")


class SparesWhoseRanksCannotJoin(MoveTest):
    def start_without_a_spare(self):
        job = self.cluster(running=False, hosts=3, ranks=3, MOVE_SLOW_HOSTS="off")
        job.program = ["sh", "-c", '[ -z "$DESCRIPTORS" ] || ulimit -n "$DESCRIPTORS"; exec "$@"', "wrapper",
                       test_program("checkpoint_moves_workload"), f"stop={job.stop_file}"]
        job.start_all().await_stepping()
        return job

    def assert_guests_go_on_after_a_drain(self, job):
        spare = job.start_spare(5)
        spare.wait_for("waits as a spare")
        until(lambda: len(job.network[5].connections()) >= 3, lambda: f"the spare to join: {job}")
        self.begin_drain(1)
        spare.wait_for("have gone elsewhere")
        self.assertEqual(spare.wait(), 1, job)
        self.settled()
        self.assertEqual([line for line in self.losses() if "ulimit -n" not in line], [], job)
        job.finish()

    def test_one_leaves_if_they_fail_inside_init(self):
        job = self.start_without_a_spare()
        job.environment["DESCRIPTORS"] = "12"
        self.assert_guests_go_on_after_a_drain(job)

    def test_or_if_they_wait_there_though_the_launcher_is_answered(self):
        job = self.start_without_a_spare()
        job.network.drop(f"ip daddr {job.network[5].address} meta l4proto udp")
        self.assert_guests_go_on_after_a_drain(job)


class Refusals(MoveTest):
    def test_a_group_on_one_host_is_not_drained_if_it_has_no_directory(self):
        self.start(3, 6, "shape=001122", spares=[5])
        self.expect_refusal(2, "a checkpoint could not be restored")
        self.finish_with_nothing_lost()

    def test_one_with_a_disk_of_its_own_is_and_the_launcher_serves_its_files_past_the_start_up_timeout(self):
        job = self.start(3, 6, "shape=001122", "gate={}/gate", spares=[5], local_disks=True, stepping=False,
                         STARTUP_TIMEOUT="10s")
        (job.folder / "gate").touch()
        job.await_stepping()
        (job.folder / "gate").unlink()
        drain = self.begin_drain(2)
        job.await_matches("has joined", 8)
        time.sleep(11)
        self.assertFalse(job.launchers[2].exited, job)
        (job.folder / "gate").touch()
        self.assertEqual((drain.wait(), job.launchers[2].wait()), (0, 0), job)
        self.settled()
        self.assertRegex(job.launchers[5].out, r"4 restored [1-9]\d* directory")
        self.finish_with_nothing_lost()

    def start_with_a_folder_for_each_machine(self, command):
        """They are all on one file system. `command` is given the machine's own as $0, and sets DISK."""
        def prefix(machine):
            (folder := self.job.folder / f"machine{machine}").mkdir(0o700)
            return ["sh", "-c", f'{command} exec "$@"', folder]
        return self.start(3, 6, "shape=001122", spares=[5], prefix=prefix)

    def test_a_relative_directory_is_not_shared_just_because_other_machines_could_reach_it(self):
        """A notice gets no consent for files that are not shared, and says so as it ends."""
        job = self.start_with_a_folder_for_each_machine('cd "$0" && DISK=checkpoints')
        job.launchers[2].process.terminate()
        self.assertEqual(job.launchers[2].wait(), 143, job)
        self.assertIn("what ranks 4 and 5 had saved was handed over", job.launchers[2].out)
        self.settled()
        self.assertEqual(self.losses(), [], job)

    def test_a_group_whose_replacements_are_given_another_directory_finds_its_files_in_the_first(self):
        self.start_with_a_folder_for_each_machine('DISK="$0"')
        self.drain(2)
        self.finish_with_nothing_lost()

    def test_a_group_on_one_host_is_drained_if_another_machine_sees_its_directory(self):
        self.start(3, 6, "shape=001122", spares=[5], shared_disk=True)
        self.drain(2)
        self.finish_with_nothing_lost()

    def test_a_group_on_one_host_is_not_drained_if_its_files_cannot_be_written(self):
        job = self.start(3, 6, "shape=000011", "ignore_full_disk=1", spares=[5], shared_disk=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "none", job.folder / "disk/group-4.1"], check=True)
        until(lambda: re.search(r"(?m)^4 saved \d+ \d \d 0$", job.events()), lambda: f"a write to fail: {job}")
        self.expect_refusal(2, "a checkpoint could not be restored")

    def test_a_group_on_one_host_is_not_drained_while_its_replacements_have_yet_to_read_their_disk(self):
        job = self.start(3, 6, "shape=001122", "gate={}/gate", spares=[5], local_disks=True, stepping=False)
        (job.folder / "gate").touch()
        until(lambda: job.saves()[4] >= 20, lambda: f"some checkpoints: {job}")
        (job.folder / "gate").unlink()
        job.kill(4, 5)
        job.await_matches("has joined", 8)
        drain = self.begin_drain(2)
        time.sleep(4)  # longer than a new process is waited for
        self.assertNotIn("draining", job.launchers[2].out)
        (job.folder / "gate").touch()
        self.assertEqual(drain.wait(), 0, job)
        self.settled()
        self.assertEqual(self.losses(), [], job)
        job.finish()

    def test_ranks_that_use_mpi_are_not_drained(self):
        self.start(3, 3, "mpi=1", spares=[5])
        self.expect_refusal(1, "use MPI")

    def test_of_two_drains_at_once_only_one_gets_the_only_spare(self):
        job = self.start(4, 8, "shape=11111111", "hold={}/hold", spares=[5], options=["--max-guests", 0])
        (job.folder / "hold").touch()
        first = self.begin_drain(1)
        job.launchers[1].wait_for("draining")
        second = self.begin_drain(2)
        until(lambda: second.exited or "draining" in job.launchers[2].out, lambda: f"an answer: {job}")
        (job.folder / "hold").unlink()
        self.assertEqual((first.wait(), second.wait()), (0, 1), job)
        self.settled()
        self.finish_with_nothing_lost()

    def test_the_last_host_is_not_drained_with_all_the_others(self):
        job = self.start(3, 6, "shape=111111", "hold={}/hold")
        (job.folder / "hold").touch()
        launchers = [launcher.process.pid for launcher in job.launchers.values()]
        send_signal(launchers, signal.SIGSTOP)  # so that the requests meet in one of the coordinator's rounds
        drains = [self.begin_drain(host) for host in range(3)]
        time.sleep(0.5)
        send_signal(launchers, signal.SIGCONT)
        time.sleep(1)
        # A host that learns of the other two departures before it has asked for its own waits, and is refused once they have moved.
        has_met = any(each.exited for each in drains)
        reason = "every other host is leaving" + "|could not be restored without its ranks" * (not has_met)
        (job.folder / "hold").unlink()
        self.assertEqual(sorted(each.wait() for each in drains), [0, 0, 1], job)
        self.assertRegex("".join(each.out for each in drains), reason)
        self.settled()
        self.finish_with_nothing_lost()

    def test_a_drain_whose_spare_has_gone_is_called_off_and_the_group_that_saved_goes_on(self):
        job = self.start(3, 6, "shape=010101", "hold={}/hold", spares=[5], options=["--max-guests", 0])
        (job.folder / "hold").touch()
        drain = self.begin_drain(1)
        job.launchers[1].wait_for("draining")
        job.power_off(5)
        self.assertEqual(drain.wait(), 1, job)
        self.assertIn("no spare is free", drain.out)
        self.assertIn("every other host is leaving", drain.out)
        (job.folder / "hold").unlink()
        self.settled()
        self.assertNotIn("interrupted", job.everything_said())
        job.finish()


class UnaskedMoves(MoveTest):
    def test_a_host_does_not_yield_for_one_groups_cut_if_another_has_its_only_checkpoint_there(self):
        job = self.start(4, 12, "shape=000000000011", spares=[5])
        network = job.network
        network.drop(network.between([network[2]], [network[3]]), network.between([network[3]], [network[2]]))
        until(lambda: "in place of" in job.launchers[5].out, lambda: f"a host to yield: {job}")
        self.assertEqual(self.takers_of(2), [5], job)
        self.settled()
        self.assertNotRegex(job.everything_said(), r"(?m)^1[01] interrupted")
        job.finish()

    def test_a_slow_host_stays_if_its_group_has_its_only_checkpoint_on_that_hosts_disk(self):
        """Another host is slowed later, and its move shows that there was cause and time."""
        job = self.start(6, 12, "shape=000000000011", spares=[6, 7], local_disks=True, MOVE_SLOW_HOSTS="on")
        slowed = [job.pid_of(rank) for rank in (10, 11, 2, 3)]
        head_start = time.monotonic() + 7
        spares_test.slow_down(slowed[:2], lambda: time.monotonic() > head_start, job)
        spares_test.slow_down(slowed, lambda: "draining" in job.everything_said(), job)
        # The job steps on until the move has been agreed, so steps alone do not show that it is over.
        until(lambda: len(re.findall(r"(?m)^\d+ restored", job.launchers[6].out + job.launchers[7].out)) >= 2,
              lambda: f"a spare to restore the moved ranks: {job}", 40)
        self.settled()
        self.assertEqual(re.findall(r"draining host (\d+)", job.everything_said()), ["1"])
        self.finish_with_nothing_lost()


class Levels(MoveTest):
    def test_the_job_survives_the_loss_of_as_many_hosts_as_it_reports(self):
        job = self.start(4, 4, spares=[5, 6])
        self.assertEqual(set(re.findall(r"(?m)^\d+ saved \d+ (\d \d)", job.everything_said())), {"1 2"})
        job.power_off(3)
        self.settled()
        self.assertEqual(self.losses(), [])
        job.finish()

    def test_ranks_that_have_been_given_up_are_no_part_of_the_majority(self):
        job = self.start(5, 5, "shape=00001", options=["--max-guests", 0], STARTUP_TIMEOUT="8s")
        self.assertRegex(job.events(), r"(?m)^0 saved \d+ 2 ")
        job.power_off(4)
        until(lambda: re.search(r"(?m)^0 saved \d+ 1 ", job.events()), lambda: f"a lower level: {job}", 60)

    def test_the_members_report_one_level_though_a_launcher_has_not_heard_of_that(self):
        job = self.start(5, 5, "shape=00001", "every=40", options=["--max-guests", 0], STARTUP_TIMEOUT="8s")
        job.launchers[3].process.send_signal(signal.SIGSTOP)
        job.power_off(4)
        step = until(lambda: re.search(r"(?m)^0 saved (\d+) 1 ", job.events()), lambda: f"a lower level: {job}", 60)[1]
        job.launchers[3].process.send_signal(signal.SIGCONT)
        self.assertEqual(job.await_matches(rf"(?m)^3 saved {step} (\d)", 1), ["1"], job)

    def test_a_guest_that_is_alone_on_its_machine_is_given_no_more_shards_than_it_has_room_for(self):
        job = self.start(5, 20, "shape=" + "0" * 12 + "1" * 8, f"bytes={2 << 20}", ARENA_SIZE="16MiB")
        self.drain(2)
        self.finish_with_nothing_lost()


class OtherMoments(MoveTest):
    def test_a_group_that_is_drained_before_it_has_made_its_checkpoint_object_starts_from_the_start(self):
        self.drain_before_first_restore()

    def test_so_does_one_whose_directory_is_empty(self):
        self.drain_before_first_restore(local_disks=True)

    def drain_before_first_restore(self, **keywords):
        job = self.start(3, 6, "shape=000011", "gate={}/gate", spares=[5], stepping=False, **keywords)
        job.await_matches("has joined", 6)
        drain = self.begin_drain(2)
        job.await_matches("has joined", 8)
        (job.folder / "gate").touch()
        self.assertEqual(drain.wait(), 0, job)
        self.await_ranks(5, [4, 5])
        self.finish_with_nothing_lost()

    def test_a_drain_between_the_first_restore_and_the_first_step_waits_for_a_save(self):
        job = self.start(3, 3, "first_step_ms=1500", spares=[5], stepping=False)
        job.await_matches("restored", 3)
        self.drain(2)
        self.assertIn("at a checkpoint", job.launchers[2].out)
        self.finish_with_nothing_lost()

    def test_a_group_that_stands_still_does_not_consent_while_a_member_is_silent(self):
        job = self.start(3, 6, "shape=000111", "hold={}/hold", spares=[5, 6])
        (job.folder / "hold").touch()
        self.begin_drain(1)
        job.launchers[1].wait_for("draining")
        time.sleep(1.5)  # for group 0 to save
        job.power_off(0)
        time.sleep(1.2)  # well before the verdict
        (job.folder / "hold").unlink()
        self.await_ranks(1, [])
        self.assertEqual(self.losses(), [], job)
        job.finish()

    def test_the_checkpoint_before_a_drains_save_is_restored_if_too_much_is_lost_during_that_save(self):
        """Rank 2 does all its part of the save, and rank 0 cannot get its state to rank 1."""
        job = self.start(3, 3, "shape=111", "hold={}/hold", "every=400", "bytes=80000", spares=[5, 6])
        (job.folder / "hold").touch()
        pids = [job.pid_of(rank) for rank in (0, 1)]
        for host in 1, 2:
            self.begin_drain(host)
            job.launchers[host].wait_for("draining")
        job.network.drop(job.network.between([job.network[0]], [job.network[1]]) + " ip length > 1400")
        (job.folder / "hold").unlink()
        time.sleep(1.2)
        for number in signal.SIGSTOP, signal.SIGKILL:
            send_signal(pids, number)
        job.network.heal()
        self.await_ranks(1, [])
        self.await_ranks(2, [])
        job.finish()

    def test_a_drain_does_not_wait_for_the_step_of_a_program_that_only_saves_by_hand(self):
        job = self.start(3, 3, "by_hand=1", spares=[5])
        self.drain(2)
        self.assertEqual(self.losses(), [])
        job.finish()


class FinishedTest(MoveTest):
    def finish_group_1(self, hosts, shape, *arguments, **keywords):
        """It then waits in halyard_finalize, while the others step on."""
        job = self.start(hosts, len(shape), f"shape={shape}", "finish={}/finish", *arguments, **{"spares": [5]} | keywords)
        (job.folder / "finish").touch()
        job.await_matches(r"(?m)^\d+ done", shape.count("1"))
        return job

    def give_notice(self, *machines):
        for machine in machines:
            self.job.launchers[machine].process.terminate()
        self.assertEqual([self.job.launchers[machine].wait() for machine in machines], [143] * len(machines), self.job)

    def end_well(self):
        job = self.job
        living = [launcher for launcher in job.launchers.values() if not launcher.exited]
        job.stop_file.touch()
        self.assertEqual(([launcher.wait() for launcher in living], self.losses()), ([0] * len(living), []), job)
        job.check_safety()


class DrainsOfFinishedGroups(FinishedTest):
    def expect_refusal(self, host, reason):
        command = self.begin_drain(host)
        self.assertNotEqual(command.wait(), 0, self.job)
        self.assertIn(reason, command.out)
        self.end_well()

    def test_one_is_refused_if_every_rank_of_the_host_is_finalizing(self):
        self.finish_group_1(4, "00001111")
        self.expect_refusal(3, "its ranks have finished")

    def test_and_if_a_whole_group_there_has_destroyed_a_checkpoint_that_was_only_in_memory(self):
        self.finish_group_1(3, "000001", "destroy=1")
        self.expect_refusal(2, "a checkpoint could not be restored")

    def test_one_of_a_host_that_is_partly_at_work_does_not_wait_for_replacements_that_need_no_checkpoint(self):
        job = self.finish_group_1(3, "000101", STARTUP_TIMEOUT="1000s")
        self.assertEqual(self.begin_drain(2).wait(), 0, job)
        self.end_well()


class NoticeOfAFinishedGroup(FinishedTest):
    def test_leaves_time_to_hand_over_its_checkpoint(self):
        self.finish_group_1(3, "000011")
        self.give_notice(2)
        self.end_well()


class NoticeOfAFinishedGroupsFiles(FinishedTest):
    def test_leaves_time_to_serve_them(self):
        self.finish_group_1(3, "000011", local_disks=True)
        self.give_notice(2)
        self.end_well()


class NoticeOfTheFilesOfAnObjectThatIsNotTheLast(FinishedTest):
    def test_leaves_time_to_serve_them(self):
        self.finish_group_1(3, "002211", "common=1", local_disks=True)
        self.give_notice(2)
        self.end_well()


class NoticesOfTheDisksOfAnObjectThatIsNotTheLast(FinishedTest):
    def test_leave_time_to_serve_them(self):
        self.finish_group_1(5, "00211", "common=1", spares=[5, 6], local_disks=True)
        self.give_notice(3, 4)
        self.end_well()


class NoticesOfAFinishedGroupsHosts(FinishedTest):
    LOCAL_DISKS = False

    def test_may_come_together(self):
        self.finish_group_1(5, "00011", spares=[5, 6], local_disks=self.LOCAL_DISKS)
        self.give_notice(3, 4)
        self.end_well()


class NoticesOfAFinishedGroupsDisks(NoticesOfAFinishedGroupsHosts):
    LOCAL_DISKS = True


class NoticesThatGainNothingByHaste(FinishedTest):
    """The job may yet end within the notice, and others may need those ranks until then."""

    def expect_no_haste(self, shape, *arguments):
        job, last = self.finish_group_1(len(shape), shape, *arguments), len(shape) - 1
        began = time.monotonic()
        job.launchers[last].process.terminate()
        time.sleep(18)
        self.assertTrue(job.ranks_on(last) == [last] or time.monotonic() - began > 24, job)

    def test_leave_finished_ranks_to_the_last_moment_if_their_group_has_other_hosts(self):
        self.expect_no_haste("0011")

    def test_or_if_they_have_nothing_left_to_hand_over(self):
        self.expect_no_haste("001", "destroy=1")


class NoticesOfAFinishedGroupWithASharedDirectory(FinishedTest):
    def test_leave_its_ranks_to_the_last_moment(self):
        job = self.finish_group_1(5, "00011", spares=[5, 6], shared_disk=True)
        began = time.monotonic()
        for machine in 3, 4:
            job.launchers[machine].process.terminate()
        time.sleep(18)
        self.assertTrue(job.ranks_on(3) + job.ranks_on(4) == [3, 4] or time.monotonic() - began > 24, job)


class NoticeOfAOneHostGroupWithASharedDirectory(FinishedTest):
    def test_leaves_its_ranks_to_the_last_moment(self):
        job = self.finish_group_1(3, "000011", shared_disk=True)
        began = time.monotonic()
        job.launchers[2].process.terminate()
        time.sleep(18)
        self.assertTrue(sorted(job.ranks_on(2)) == [4, 5] or time.monotonic() - began > 24, "the ranks were moved early for nothing")
        self.assertEqual(job.launchers[2].wait(), 143, job)
        job.await_matches(r"(?m)^\d+ done", 4)
        self.end_well()


class NoticeOfADestroyedCheckpoint(FinishedTest):
    def test(self):
        job = self.finish_group_1(3, "000011", "destroy=1")
        self.give_notice(2)
        until(lambda: self.losses() or job.events().count(" done") >= 4, lambda: f"the replacements: {job}")
        self.assertFalse(self.losses(), "finished work fails the job")


class ResumptionTest(MoveTest):
    def lasting_disks(self):
        """Returns a `prefix` that gives each machine a disk which outlasts the job."""
        disks = Path(self.enterContext(tempfile.TemporaryDirectory()))

        def prefix(machine):
            (disks / str(machine)).mkdir(0o700, exist_ok=True)
            return ["sh", "-c", 'cd "$0" && DISK=checkpoints exec "$@"', disks / str(machine)]
        return prefix

    def resume(self, disk_of=lambda machine: machine, more=(), **keywords):
        """Three groups finish on a host each. The next job has joined, and waits for its gate before it restores."""
        prefix = self.lasting_disks()
        self.start(3, 6, "shape=001122", prefix=prefix).finish()
        job = self.start(3, 6, "shape=001122", "gate={}/gate", *more, prefix=lambda machine: prefix(disk_of(machine)),
                         stepping=False, **keywords)
        job.await_matches("has joined", 6)
        return job

    def first_outcome_of_group_2(self):
        (self.job.folder / "gate").touch()
        return self.job.await_matches(r"(?m)^[45] (restored \d+ \w+|error.*)", 1)[0]


class SilentHosts(ResumptionTest):
    """Host 1 has the files of the group on host 2, and its launcher is stopped."""

    def resume_with_host_1_silent(self, **settings):
        job = self.resume(lambda machine: (0, 2, 1)[machine], **settings)
        job.launchers[1].process.send_signal(signal.SIGSTOP)
        return job

    def test_a_new_job_waits_for_the_files_of_a_host_that_does_not_answer(self):
        job = self.resume_with_host_1_silent()
        (job.folder / "gate").touch()
        time.sleep(12)  # longer than one listing waits
        job.launchers[1].process.send_signal(signal.SIGCONT)
        self.assertRegex(self.first_outcome_of_group_2(), "^restored .* directory", job)

    def test_and_gets_an_error_if_it_never_does(self):
        job = self.resume_with_host_1_silent(STARTUP_TIMEOUT="9s")
        self.assertRegex(self.first_outcome_of_group_2(), "no resources.*host 1 did not say which checkpoints", job)


class DrainInSetUp(ResumptionTest):
    def expect_resumption(self, drain):
        job = self.job
        self.assertFalse(drain.exited or job.launchers[2].exited, f"the machine was let go while it was needed: {job}")
        self.assertRegex(self.first_outcome_of_group_2(), "^restored .* directory", job)
        self.assertEqual((drain.wait(), job.launchers[2].wait()), (0, 0), job)
        self.settled()
        job.finish()

    def test_the_command_and_the_launcher_stay_for_a_group_that_has_yet_to_read_an_earlier_jobs_files(self):
        job = self.resume(spares=[5])
        drain = self.begin_drain(2)
        job.await_matches("has joined", 8)
        time.sleep(1)
        self.expect_resumption(drain)

    def test_they_do_though_its_set_up_outlasts_every_timeout(self):
        job = self.resume(spares=[5], STARTUP_TIMEOUT="8s", REJOIN_TIMEOUT="8s")
        drain = self.begin_drain(2)
        job.await_matches("has joined", 8)
        time.sleep(17)
        self.expect_resumption(drain)

    def test_they_do_for_ranks_that_had_crashed_in_their_set_up(self):
        job = self.resume(spares=[5])
        job.kill(4, 5)
        job.await_matches("has joined", 8)
        drain = self.begin_drain(2)
        job.await_matches("has joined", 10)
        time.sleep(1)
        self.expect_resumption(drain)

    def test_they_do_for_an_object_that_is_restored_only_after_another_has_been_saved(self):
        prefix = self.lasting_disks()
        self.start(3, 3, "later=/", prefix=prefix).finish()
        job = self.start(3, 3, "later={}/later", prefix=prefix, spares=[5])
        drain = self.begin_drain(2)
        job.launchers[5].wait_for("2 saved")
        time.sleep(1)
        (job.folder / "later").touch()
        self.assertEqual(job.await_matches(r"(?m)^2 later (\w+)", 1), ["directory"], job)
        self.assertEqual(drain.wait(), 0, job)
        job.finish()


class DrainOfTheSameCommand(ResumptionTest):
    """Its replacements recover, and wait at their gate, before they name their directory."""

    def cluster(self, **keywords):
        job = super().cluster(**keywords)
        self.latest.unlink(missing_ok=True)
        self.latest.symlink_to(job.folder)
        job.stop_file = self.latest / "stop"
        return job

    def drain_second_job(self, between, disk_of=lambda machine: machine):
        NOTES.mkdir(mode=0o700, exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "none", NOTES], check=True)
        self.latest = Path(self.enterContext(tempfile.TemporaryDirectory())) / "latest"
        arguments, disks = ("shape=001122", "recover=1", f"gate={self.latest}/gate"), self.lasting_disks()

        def prefix(machine):
            return disks(disk_of(machine))
        job = self.start(3, 6, *arguments, prefix=prefix, stepping=False)
        (job.folder / "gate").touch()
        job.await_stepping()
        job.finish()
        between(prefix(2)[-1])
        job = self.start(3, 6, *arguments, prefix=prefix, stepping=False, spares=[5])
        job.await_matches("has joined", 6)
        drain = self.begin_drain(2)
        job.await_matches("has recovered", 2)
        return drain

    def test_waits_for_them_since_an_earlier_job_has_left_files_on_that_machine(self):
        drain = self.drain_second_job(lambda disk: None)
        time.sleep(2)
        DrainInSetUp.expect_resumption(self, drain)

    def test_but_not_if_other_hosts_see_those(self):
        drain = self.drain_second_job(lambda disk: None, disk_of=lambda machine: 0)
        self.assertEqual((drain.wait(), self.job.launchers[2].wait()), (0, 0), self.job)
        self.assertRegex(self.first_outcome_of_group_2(), "^restored .* directory", self.job)

    def test_but_not_if_those_have_been_removed(self):
        drain = self.drain_second_job(lambda disk: shutil.rmtree(disk / "checkpoints"))
        self.assertEqual((drain.wait(), self.job.launchers[2].wait()), (0, 0), self.job)


class EarlierJobTest(ResumptionTest):
    """Each rank is a group by itself, and both jobs have the same command."""

    def cluster(self, **keywords):
        job = super().cluster(**keywords)
        self.latest.unlink(missing_ok=True)
        self.latest.symlink_to(job.folder)
        job.stop_file = self.latest / "stop"
        return job

    def run_first_job(self, is_interrupted):
        NOTES.mkdir(mode=0o700, exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "none", NOTES], check=True)
        self.latest = Path(self.enterContext(tempfile.TemporaryDirectory())) / "latest"
        self.arguments = ("shape=021", "late=1", f"gate={self.latest}/gate", f"next={self.latest}/next")
        self.disks = self.lasting_disks()
        job = self.start(3, 3, *self.arguments, prefix=self.disks, stepping=False)
        (job.folder / "gate").touch()
        job.await_stepping()
        (job.folder / "next").touch()
        job.await_matches(r"(?m)^\d next", 3)
        if not is_interrupted:
            return job.finish()
        job.signal(signal.SIGSTOP, 0, 1, 2)
        job.signal(signal.SIGKILL, 0, 1, 2)
        for launcher in job.launchers.values():
            launcher.wait()

    def resume_on(self, *disks):
        """Rank 2 stays in its set-up."""
        job = self.start(3, 3, *self.arguments, prefix=lambda machine: self.disks((*disks, 3, 4, 5)[machine]),
                         stepping=False, spares=[5])
        job.launchers[1].wait_for("1 saved")
        return job


class DrainOfAnEarlierJobsFiles(EarlierJobTest):
    def expect_drain_to_wait_for(self, file, rank, outcome):
        job, drain = self.job, self.begin_drain(1)
        job.launchers[5].wait_for("1 saved")
        time.sleep(2)
        self.assertFalse(drain.exited or job.launchers[1].exited, f"the machine was let go while it was needed: {job}")
        (job.folder / file).touch()
        self.assertEqual(job.await_matches(rf"(?m)^{rank} {outcome} (\w+)", 1), ["directory"], job)
        self.assertEqual((drain.wait(), job.launchers[1].wait()), (0, 0), job)

    def test_waits_for_a_group_on_another_host_that_has_yet_to_read_them(self):
        self.run_first_job(is_interrupted=False)
        self.resume_on(0, 2, 1)
        self.expect_drain_to_wait_for("gate", 2, r"restored \d+")

    def test_waits_until_a_rank_has_come_to_the_work_in_which_it_was_interrupted(self):
        self.run_first_job(is_interrupted=True)
        self.resume_on(0, 1, 2)
        self.expect_drain_to_wait_for("next", 1, "next")

    def test_waits_neither_for_finished_work_nor_for_a_group_that_has_read_them(self):
        self.run_first_job(is_interrupted=False)
        job = self.resume_on(0, 2, 1)
        (job.folder / "gate").touch()
        job.await_stepping()
        self.drain(1)
        self.finish_with_nothing_lost()

    def test_returns_once_the_rank_finalizes_without_that_work(self):
        self.run_first_job(is_interrupted=True)
        job = self.resume_on(0, 1, 2)
        drain = self.begin_drain(1)
        job.launchers[5].wait_for("1 saved")
        job.stop_file.touch()
        self.assertEqual((drain.wait(), job.launchers[1].wait()), (0, 0), job)


class DrainBesideWorkThatIsNotResumed(EarlierJobTest):
    """A known bug. Rank 1 finishes other work, and never comes to the interrupted one, as when that has gone to another rank."""

    def start(self, *arguments, **keywords):
        return super().start(*arguments, f"later={self.latest}/later", **keywords)

    def test_returns_before_the_job_ends(self):
        try:
            self.run_first_job(is_interrupted=True)
            job = self.resume_on(0, 1, 2)
            drain = self.begin_drain(1)
            job.launchers[5].wait_for("1 saved")
            (job.folder / "later").touch()
            job.launchers[5].wait_for("1 later")
        except AssertionError as error:
            self.skipTest(f"the job did not come as far as the bug: {error}")
        patience = time.monotonic() + 10
        until(lambda: drain.exited or time.monotonic() > patience, "the drain")
        self.assertTrue(drain.exited, f"the drain still waits: {drain.out}")


class DrainOfAMachineThatCameBack(ResumptionTest):
    def test_does_not_wait_for_work_that_this_very_job_has_left_there(self):
        NOTES.mkdir(mode=0o700, exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "none", NOTES], check=True)
        job = self.start(3, 3, "shape=012", "start_again=1", "next={}/next", prefix=(disks := self.lasting_disks()))
        (job.folder / "next").touch()
        job.await_matches(r"(?m)^\d next", 3)
        until(lambda: list(Path(disks(1)[-1]).rglob("next*/*.ckpt")), "the second object's file")
        (job.folder / "next").unlink()
        job.signal(signal.SIGSTOP, 1)
        job.signal(signal.SIGKILL, 1)
        job.launchers[1].wait()
        job.prefix = disks(1)
        job.start_spare(5).wait_for("1 saved")
        job.prefix = disks(6)
        job.start_spare(6)
        until(lambda: len(job.network[6].connections()) >= 3, lambda: f"the spare to join: {job}")
        drain = self.begin_drain(1)
        job.launchers[6].wait_for("1 saved")
        until(lambda: drain.exited, lambda: f"the drain to return: {drain.out}", 30)
        self.assertEqual((drain.wait(), job.launchers[5].wait()), (0, 0), job)


class DrainsThatAreCutShort(MoveTest):
    """The drained machine has its group's only files, and the replacements wait at their gate."""

    def drain_from_host_0(self):
        job = self.start(3, 6, "shape=001122", "gate={}/gate", spares=[5], local_disks=True, stepping=False)
        (job.folder / "gate").touch()
        job.await_stepping()
        (job.folder / "gate").unlink()
        drain = Started([job.halyard, "drain", 2, "--pid", job.launchers[0].process.pid], job.environment,
                        job.folder / "drain.log")
        self.addCleanup(drain.close)
        job.await_matches("has joined", 8)
        job.launchers[2].wait_for("no longer host 2")
        return job, drain

    def test_a_pause_of_the_drained_launcher_is_not_taken_for_its_end(self):
        job, drain = self.drain_from_host_0()
        job.launchers[2].process.send_signal(signal.SIGSTOP)
        time.sleep(3)
        job.launchers[2].process.send_signal(signal.SIGCONT)
        self.assertFalse(drain.exited, f"{drain.out}{job}")
        (job.folder / "gate").touch()
        self.assertEqual((drain.wait(), job.launchers[2].wait()), (0, 0), job)
        self.settled()
        self.finish_with_nothing_lost()

    def test_a_signal_that_ends_it_fails_the_command(self):
        job, drain = self.drain_from_host_0()
        job.launchers[2].process.send_signal(signal.SIGHUP)
        self.assertEqual((drain.wait(), job.launchers[2].wait()), (1, 128 + signal.SIGHUP), f"{drain.out}{job}")
        self.assertIn("keep the machine", drain.out)

    def test_so_does_its_death(self):
        job, drain = self.drain_from_host_0()
        job.launchers[2].process.kill()
        self.assertEqual(drain.wait(), 1, f"{drain.out}{job}")
        self.assertIn("keep the machine", drain.out)


class DrainedMachinesOutOfReach(MoveTest):
    """As above. The replacements restore while the drained launcher is stopped."""
    drain_from_host_0 = DrainsThatAreCutShort.drain_from_host_0

    def stop_drained_launcher(self):
        job, _ = self.drain_from_host_0()
        job.forget_events()
        job.launchers[2].process.send_signal(signal.SIGSTOP)
        self.addCleanup(job.launchers[2].process.send_signal, signal.SIGCONT)
        (job.folder / "gate").touch()
        return job

    def test_a_restore_waits_for_longer_than_an_offer_stands(self):
        job = self.stop_drained_launcher()
        time.sleep(7)
        job.launchers[2].process.send_signal(signal.SIGCONT)
        self.assertRegex(self.first_outcome(), "^restored .* directory", job)
        self.assertEqual(job.launchers[2].wait(), 0, job)

    def test_a_restore_that_has_failed_does_not_let_the_machine_go(self):
        job = self.stop_drained_launcher()
        self.assertRegex(self.first_outcome(), "^error .no checkpoint", job)
        job.launchers[2].process.send_signal(signal.SIGCONT)
        time.sleep(3)  # in which the drained launcher would go
        self.assertFalse(job.launchers[2].exited, f"the machine was let go while it was needed: {job}")

    def first_outcome(self):
        return until(lambda: re.search(r"(?m)^[45] (restored \d+ \w+|error.*)", self.job.events()),
                     lambda: f"a restore: {self.job}", 90)[1]


class HostsLostBeforeTheyHandOver(MoveTest):
    """Host 2 has the only files of its group, whose replacements cannot restore before they pass their gate."""

    def hold_group(self):
        """Its steps become slow, so that the drain must wait for a checkpoint."""
        job = self.start(3, 6, "shape=000011", "gate={}/gate", "slow={}/slow", "slow_ms=600000", spares=[5],
                         local_disks=True, stepping=False)
        (job.folder / "gate").touch()
        job.await_stepping()
        (job.folder / "gate").unlink()
        (job.folder / "slow").touch()
        return job

    def drain_from_host_0(self):
        drain = Started([self.job.halyard, "drain", 2, "--pid", self.job.launchers[0].process.pid], self.job.environment,
                        self.job.folder / "drain.log")
        self.addCleanup(drain.close)
        return drain

    def test_the_command_fails_if_the_host_had_accepted(self):
        job, drain = self.hold_group(), self.drain_from_host_0()
        drain.wait_for("will move its ranks")
        job.power_off(2)
        self.assertEqual(drain.wait(), 1, f"{drain.out}{job}")
        self.assertIn("keep the machine", drain.out)

    def test_so_it_does_if_the_host_had_not_answered(self):
        job = self.hold_group()
        job.launchers[2].process.send_signal(signal.SIGSTOP)
        job.signal(signal.SIGSTOP, 5)  # so that the index cannot change hands before the command is given
        drain = self.drain_from_host_0()
        until(lambda: drain.exited or has_pipe_open(drain.process.pid), "the command to be given")
        job.signal(signal.SIGCONT, 5)
        job.power_off(2)
        self.assertEqual(drain.wait(), 1, f"{drain.out}{job}")

    def test_so_it_does_if_only_the_host_itself_has_heard_it_behind_a_cut(self):
        job = self.hold_group()
        job.signal(signal.SIGSTOP, 5)
        job.network[2].plug(False)
        drain = self.begin_drain(2)
        until(lambda: drain.exited or has_pipe_open(drain.process.pid), "the command to be given")
        job.signal(signal.SIGCONT, 5)
        self.assertEqual(drain.wait(40), 1, f"{drain.out}{job}")


class SecondDrainOfACutOffHost(MoveTest):
    """A known bug. The command reaches every launcher, and there is no spare."""

    def test_it_fails_as_the_first_did(self):
        try:
            self.start(3, 6).network[2].plug(False)
            self.assertEqual(self.begin_drain(2).wait(20), 1)
        except AssertionError as error:
            self.skipTest(f"the job did not come as far as the bug: {error}")
        again = self.begin_drain(2)
        with contextlib.suppress(AssertionError):
            again.wait(10)
        self.assertTrue(again.exited, "the second drain still waits")


class DrainsBesideAFullDisk(MoveTest):
    def test_a_host_of_a_wider_group_keeps_its_files_until_a_write_succeeds(self):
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


class MovesAfterACrash(MoveTest):
    """A whole group has crashed, and its replacements wait at their gate. Only its hosts' own disks have its files."""

    def crash(self, hosts, shape, *ranks, spares):
        job = self.start(hosts, 6, f"shape={shape}", "gate={}/gate", spares=spares, local_disks=True, stepping=False)
        (job.folder / "gate").touch()
        job.await_stepping()
        (job.folder / "gate").unlink()
        job.kill(*ranks)
        job.await_matches("has joined", 8)
        job.forget_events()
        return job

    def expect_restore(self):
        job = self.job
        job.await_matches("has joined", 10)
        time.sleep(1)
        (job.folder / "gate").touch()
        outcome = until(lambda: re.search(r"(?m)^[45] (restored \d+ \w+|error.*)", job.events()), lambda: f"a restore: {job}")
        self.assertRegex(outcome[1], "^restored .* directory", job)

    def test_a_host_with_notice_stays_for_the_files(self):
        job = self.crash(3, "001122", 4, 5, spares=[5])
        job.launchers[2].process.terminate()
        self.expect_restore()
        self.assertEqual(job.launchers[2].wait(), 143, job)

    def test_so_do_two_that_are_drained(self):
        job = self.crash(6, "001122", 4, 5, spares=[6, 7])
        first = self.begin_drain(4)
        job.await_matches("has joined", 9)
        second = self.begin_drain(5)
        self.expect_restore()
        self.assertEqual((first.wait(), second.wait()), (0, 0), job)


class DrainOfAnotherCommandsFiles(ResumptionTest):
    """A known bug. Host 2 has the files of the group on host 1, and the earlier job had other arguments."""

    def test_the_group_still_finds_them(self):
        job = self.resume(lambda machine: {1: 2, 2: 1}.get(machine, machine), spares=[5], more=["late=1"])
        job.launchers[2].wait_for("4 saved")
        self.begin_drain(2)
        patience = time.monotonic() + 30
        until(lambda: job.launchers[2].exited or time.monotonic() > patience, "the drain")
        (job.folder / "gate").touch()
        self.assertRegex(job.await_matches(r"(?m)^[23] (restored \d+ \w+|error.*)", 1)[0], "^restored .* directory",
                         "the files were taken away")


class HostsLostInSetUp(ResumptionTest):
    """Host 2 is replaced before the group on host 1 asks for its files."""

    def first_outcome_after_the_loss(self, disk_of):
        job = self.resume(disk_of, spares=[5])
        job.power_off(2)
        job.launchers[5].wait_for("4 has joined")
        (job.folder / "gate").touch()
        return job.await_matches(r"(?m)^[23] (restored \d+ \w+|error.*)", 1)[0]

    def test_a_group_whose_files_it_had_does_not_start_afresh_in_silence(self):
        self.first_outcome_after_the_loss(lambda machine: {1: 2, 2: 1}.get(machine, machine))
        self.job.launchers[1].wait_for("warning: rank 2's group starts afresh")

    def test_a_group_that_finds_its_files_is_not_warned(self):
        self.assertRegex(self.first_outcome_after_the_loss(lambda machine: machine), "^restored .* directory", self.job)
        self.assertNotIn("rank 2's group starts afresh", self.job.everything_said())

    def test_a_job_with_nothing_to_resume_runs(self):
        self.assertEqual(self.first_outcome_after_the_loss(lambda machine: machine + 10), "restored 0 start", self.job)


class HostWithFilesLostInSetUp(ResumptionTest):
    """A known bug. Host 2 has the files of the group on host 1, and is replaced before that group asks for them."""

    def test_the_program_is_told(self):
        try:
            job = self.resume(lambda machine: {1: 2, 2: 1}.get(machine, machine), spares=[5])
            job.power_off(2)
            job.launchers[5].wait_for("4 has joined")
            (job.folder / "gate").touch()
            outcome = job.await_matches(r"(?m)^[23] (restored \d+ \w+|error.*)", 1)[0]
        except AssertionError as error:
            self.skipTest(f"the job did not come as far as the bug: {error}")
        self.assertNotEqual(outcome, "restored 0 start", "the program was not told")


class DrainBeforeARecovery(ResumptionTest):
    """The earlier job had other arguments."""

    def test_replacements_find_the_files_though_they_recover_before_they_name_their_directory(self):
        job = self.resume(spares=[5], more=["recover=1"])
        self.begin_drain(2)
        patience = time.monotonic() + 30
        until(lambda: job.launchers[2].exited or time.monotonic() > patience, "the drain")
        self.assertRegex(self.first_outcome_of_group_2(), "^restored .* directory", "the group was moved away from its files")


if __name__ == "__main__":
    enter_private_namespaces()
    spares_test.network = Network(9)
    unittest.main()
