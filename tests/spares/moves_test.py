"""Nothing that the launchers choose to do makes a saved checkpoint unrestorable. The program is checkpoint/moves_workload.cc."""
import re
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

import spares_test
from harness import Network, Started, enter_private_namespaces, send_signal, test_program, until


class MoveTest(spares_test.ClusterTest):
    def start(self, hosts, ranks, *arguments, spares=(), local_disks=False, shared_disk=False, stepping=True, folder_of=None,
              **keywords):
        """In `arguments`, {} stands for the job's folder. `folder_of` gives each machine a folder for its checkpoints."""
        job = self.cluster(running=False, hosts=hosts, ranks=ranks, **{"MOVE_SLOW_HOSTS": "off"} | keywords)
        job.program = [test_program("checkpoint_moves_workload"), f"stop={job.stop_file}",
                       *(each.format(job.folder) for each in arguments)]
        disk = job.folder / "disk"
        disk.mkdir(0o700)
        if shared_disk:
            job.environment["DISK"] = str(disk)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m,mode=700", "disk", disk], check=True)
            self.addCleanup(subprocess.run, ["umount", "--lazy", disk], check=True)
        if local_disks:  # one path, with another disk behind it on each machine
            job.prefix = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o mode=700 disk "$0" && exec "$@"', disk]
        if local_disks or folder_of:
            job.options += ["--checkpoint-dir", disk if local_disks else "checkpoints"]
        for machine in *spares, *range(hosts):
            job.prefix = ["env", "-C", folder_of(machine)] if folder_of else job.prefix
            job.start_spare(machine) if machine in spares else job.start_host(machine)
        for machine in spares:
            job.launchers[machine].wait_for("waits as a spare")
        if stepping:
            job.await_stepping()
        return job

    def lasting_folders(self):
        """Returns a `folder_of` whose folders outlast the job."""
        top = Path(self.enterContext(tempfile.TemporaryDirectory()))

        def folder_of(machine):
            (top / str(machine)).mkdir(0o700, exist_ok=True)
            return top / str(machine)
        return folder_of

    def start_behind_gate(self, hosts, ranks, *arguments, **keywords):
        """The ranks of later incarnations will join the job, and then wait for `open_gate`."""
        job = self.start(hosts, ranks, "gate={}/gate", *arguments, stepping=False, **keywords)
        self.open_gate()
        job.await_stepping()
        (job.folder / "gate").unlink()
        return job

    def open_gate(self):
        (self.job.folder / "gate").touch()

    def begin_drain(self, host, *options):
        command = Started([self.job.halyard, "drain", host, *options], self.job.environment, self.job.folder / f"drain{host}.log")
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
        return re.findall(r"(?m)^\d+ (?:error (?!.peer failed).*|restored \d+ lost|table lost)", self.job.events())

    def finish_with_nothing_lost(self):
        self.assertEqual((self.losses(), self.job.steps_computed_twice()), ([], 0), self.job)
        self.job.finish()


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

    def test_though_they_are_the_whole_group(self):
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
        job.start_spare(5).wait_for("waits as a spare")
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
        job.start_spare(5).wait_for("waits as a spare")
        time.sleep(1.5)  # until their move has been asked for
        job.launchers[0].process.terminate()
        job.launchers[0].wait_for("draining")
        (job.folder / "hold").unlink()
        self.assertEqual(job.launchers[0].wait(), 143, job)
        self.assertIn("at a checkpoint", job.launchers[0].out)
        self.settled()
        self.finish_with_nothing_lost()

    def test_hosts_that_hold_a_whole_group_between_them_can_leave_together(self):
        job = self.start(5, 10, "shape=0000001111", spares=[5, 6])
        send_signal([job.launchers[machine].process.pid for machine in (3, 4)], signal.SIGTERM)
        self.assertEqual([job.launchers[machine].wait() for machine in (3, 4)], [143, 143], job)
        self.settled()
        self.finish_with_nothing_lost()

    def test_it_loses_nothing_though_the_next_set_up_outlasts_the_machine(self):
        job = self.start_behind_gate(3, 6, "shape=000011", "start_again=1", spares=[5])
        job.launchers[2].process.terminate()
        self.assertEqual(job.launchers[2].wait(), 143, job)
        self.open_gate()
        self.settled()
        self.assertRegex(job.launchers[5].out, r"4 restored [1-9]\d* memory")
        self.finish_with_nothing_lost()

    def test_nor_do_three_in_turn_during_one_set_up(self):
        job = self.start_behind_gate(6, 6, spares=[6, 7, 8])
        for machine in 1, 2, 3:
            job.launchers[machine].process.terminate()
            time.sleep(2)
        self.assertEqual([job.launchers[machine].wait() for machine in (1, 2, 3)], [143] * 3, job)
        self.open_gate()
        self.settled()
        self.finish_with_nothing_lost()

    def test_nor_does_a_shutdown_of_three_that_signals_their_ranks_too(self):
        job = self.start(7, 14, spares=[7, 8])
        job.signal(signal.SIGTERM, 1, 3, 5)
        self.assertEqual([job.launchers[machine].wait() for machine in (1, 3, 5)], [143] * 3, job)
        self.settled()
        self.finish_with_nothing_lost()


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
    def test_it_still_holds_in_the_scripts_next_job(self) -> None:
        job = self.cluster(running=False, hosts=3, ranks=6)
        first, finish = job.folder / "first", job.folder / "finish"
        workload = test_program("checkpoint_moves_workload")
        job.program = ["sh", "-c", f"[ -e {first} ] || DISK={job.folder}/saved {workload} stop={first} "
                                   f"finish={finish} shape=000011; exec {workload} stop={job.stop_file}"]
        job.start_all(spares=[5]).await_stepping()
        finish.touch()
        job.await_matches(r"(?m)^[45] done", 2)
        job.launchers[2].process.terminate()
        job.launchers[2].wait_for("SIGTERM")
        first.touch()
        self.assertEqual(job.launchers[2].wait(), 143, job)


class UnfitSpares(MoveTest):
    def start_groups_with_disks(self):
        job = self.cluster(running=False, hosts=3, ranks=6)
        job.options += ["--checkpoint-dir", "saved"]
        job.program = ["sh", "-c", '[ ! -e broken ] && exec "$@"', "wrapper", test_program("checkpoint_moves_workload"),
                       f"stop={job.stop_file}", "shape=001122"]
        for machine in range(3):
            (job.folder / f"disk{machine}").mkdir()
            job.prefix = ["env", "-C", job.folder / f"disk{machine}"]
            job.start_host(machine)
        until(lambda: job.saves()[4] >= 3 and job.saves()[5] >= 3, lambda: f"some checkpoints: {job}")
        return job

    def test_one_gives_way_after_a_notice(self):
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

    def test_one_that_comes_back_with_a_groups_files_leaves_the_ranks_to_the_hosts(self):
        job = self.start_groups_with_disks()
        job.power_off(2)
        (job.folder / "disk2/broken").touch()
        job.power_on(2)
        job.start_spare(2).wait_for("stands by as a spare")
        self.settled()
        self.assertRegex(job.launchers[0].out + job.launchers[1].out, r"4 restored [1-9]")
        self.assertEqual(self.losses(), [], job)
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
    def test_the_job_lives_through_it(self):
        job = self.drain_to_it()
        time.sleep(36)
        job.network.heal()
        self.settled()
        self.assertEqual(self.losses(), [], job)
        job.finish()


class HalfOfTheJobOnADeafSpare(HalfOfTheJobOnADeafSpareTest):
    def test_the_other_host_runs_every_rank(self):
        job = self.drain_to_it(STARTUP_TIMEOUT="24s")
        until(lambda: job.launchers[0].exited or job.ranks_on(0) == [0, 1], lambda: f"an outcome: {job}")
        self.assertFalse(job.launchers[0].exited, "the spare has ended the job")
        self.settled()
        self.assertEqual(self.losses(), [], job)
        job.finish()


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
        self.begin_drain(1)
        spare.wait_for("stands by as a spare")
        self.settled()
        self.assertEqual([line for line in self.losses() if "ulimit -n" not in line], [], job)
        job.finish()

    def test_one_gives_way_if_they_fail_inside_init(self):
        job = self.start_without_a_spare()
        job.environment["DESCRIPTORS"] = "12"
        self.assert_guests_go_on_after_a_drain(job)

    def test_or_if_they_wait_there_though_the_launcher_is_answered(self):
        job = self.start_without_a_spare()
        job.network.drop(f"ip daddr {job.network[5].address} meta l4proto udp")
        self.assert_guests_go_on_after_a_drain(job)


class GroupsOnOneHost(MoveTest):
    """Its checkpoint is kept by the other hosts, so the host can be drained whatever becomes of its files."""

    def drain_and_finish(self):
        self.drain(2)
        self.assertRegex(self.job.launchers[5].out, r"4 restored [1-9]")
        self.finish_with_nothing_lost()

    def test_with_no_directory(self):
        self.start(3, 6, "shape=001122", spares=[5])
        self.drain_and_finish()

    def test_with_ranks_that_use_mpi(self) -> None:
        self.start(3, 6, "shape=001122", "mpi=1", spares=[5])
        self.drain(2)
        self.assertRegex(self.job.launchers[5].out, r"4 restored [1-9]")
        self.assertEqual(self.losses(), [], self.job)

    def test_with_a_disk_of_its_own_and_a_set_up_that_outlasts_the_start_up_timeout(self):
        job = self.start_behind_gate(3, 6, "shape=001122", spares=[5], local_disks=True, STARTUP_TIMEOUT="10s")
        drain = self.begin_drain(2)
        job.await_matches("has joined", 12)
        time.sleep(11)
        self.assertEqual((drain.wait(), job.launchers[2].wait()), (0, 0), job)
        self.open_gate()
        self.settled()
        self.assertRegex(job.launchers[5].out, r"4 restored [1-9]")
        self.finish_with_nothing_lost()

    def test_with_another_folder_on_each_machine(self):
        self.start(3, 6, "shape=001122", spares=[5], folder_of=self.lasting_folders())
        self.drain_and_finish()

    def test_and_a_notice(self):
        job = self.start(3, 6, "shape=001122", spares=[5], folder_of=self.lasting_folders())
        job.launchers[2].process.terminate()
        self.assertEqual(job.launchers[2].wait(), 143, job)
        self.settled()
        self.assertRegex(job.launchers[5].out, r"4 restored [1-9]")
        self.finish_with_nothing_lost()

    def test_with_a_shared_directory(self):
        self.start(3, 6, "shape=001122", spares=[5], shared_disk=True)
        self.drain_and_finish()

    def test_with_files_that_cannot_be_written(self):
        job = self.start(3, 6, "shape=000011", "ignore_full_disk=1", spares=[5], shared_disk=True)
        files = job.folder / "disk/group-4.checkpoints/members/1"
        subprocess.run(["mount", "-t", "tmpfs", "-o", "ro,mode=700", "none", files], check=True)
        until(lambda: re.search(r"(?m)^4 saved \d+ \d \d 0$", job.events()), lambda: f"a write to fail: {job}")
        self.drain_and_finish()

    def test_after_a_crash_and_before_the_restore(self):
        job = self.start_behind_gate(3, 6, "shape=001122", spares=[5], local_disks=True)
        until(lambda: job.saves()[4] >= 20, lambda: f"some checkpoints: {job}")
        job.kill(4, 5)
        job.await_matches("has joined", 12)
        self.assertEqual(self.begin_drain(2).wait(), 0, job)
        self.open_gate()
        self.settled()
        self.assertRegex(job.launchers[5].out, r"4 restored [1-9]")
        self.assertEqual(self.losses(), [], job)
        job.finish()


class Refusals(MoveTest):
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
        (job.folder / "hold").unlink()
        self.assertEqual(sorted(each.wait() for each in drains), [0, 0, 1], job)
        self.assertIn("every other host is leaving", "".join(each.out for each in drains))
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
    def test_a_host_that_yields_for_one_groups_cut_does_not_lose_anothers_checkpoint(self):
        job = self.start(4, 12, "shape=000000000011", spares=[5], RELAY="off")
        network = job.network
        network.drop(network.between([network[2]], [network[3]]), network.between([network[3]], [network[2]]))
        self.settled()  # only shards cross that cut, and they go round it
        network.drop(network.between([network[0]], [network[3]]), network.between([network[3]], [network[0]]))
        until(lambda: self.takers_of(0) + self.takers_of(3) == [5], lambda: f"a host to yield: {job}")
        self.settled()
        self.assertEqual(self.losses(), [], job)
        job.finish()

    def test_nor_does_a_slow_host_that_has_a_whole_group_and_its_disk(self):
        job = self.start(6, 12, "shape=000000000011", spares=[6, 7], local_disks=True, MOVE_SLOW_HOSTS="on")
        slowed = [job.pid_of(rank) for rank in (10, 11, 2, 3)]
        head_start = time.monotonic() + 7
        spares_test.slow_down(slowed[:2], lambda: time.monotonic() > head_start, job)
        spares_test.slow_down(slowed, lambda: "in place of" in job.everything_said(), job)
        self.settled()
        self.assertLessEqual(set(re.findall(r"in place of host (\d+)", job.everything_said())), {"1", "5"})
        self.finish_with_nothing_lost()


class Levels(MoveTest):
    def test_the_job_survives_the_loss_of_as_many_hosts_as_it_reports(self):
        job = self.start(4, 4, spares=[5, 6])
        time.sleep(1)  # until a spare has a vote
        job.forget_events()
        job.await_stepping()
        self.assertEqual(set(re.findall(r"(?m)^\d+ saved \d+ (\d \d)", job.events())), {"2 4"})
        job.power_off(2, 3)
        self.settled()
        self.assertEqual(self.losses(), [])
        job.finish()

    def test_a_lost_host_is_no_part_of_the_majority_at_any_member(self):
        job = self.start(5, 5, "shape=00001", "every=40", STARTUP_TIMEOUT="8s")
        self.assertRegex(job.events(), r"(?m)^0 saved \d+ 2 ")
        job.power_off(4)
        step = until(lambda: re.search(r"(?m)^0 saved (\d+) 1 ", job.events()), lambda: f"a lower level: {job}", 60)[1]
        self.assertEqual(job.await_matches(rf"(?m)^3 saved {step} (1)", 1), ["1"], job)

    def test_a_guest_that_is_alone_on_its_machine_needs_no_room_for_shards(self):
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
        job.await_matches("has joined", 12)
        self.open_gate()
        self.assertEqual(drain.wait(), 0, job)
        self.await_ranks(5, [4, 5])
        self.finish_with_nothing_lost()

    def test_a_drain_between_the_first_restore_and_the_first_step_waits_for_a_save(self):
        job = self.start(3, 3, "first_step_ms=1500", spares=[5], stepping=False)
        job.await_matches("restored", 3)
        self.drain(2)
        self.assertIn("at a checkpoint", job.launchers[2].out)
        self.finish_with_nothing_lost()

    def test_a_host_can_fall_silent_while_its_group_stands_still(self):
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
    def drain_and_end(self, host):
        self.assertEqual(self.begin_drain(host).wait(), 0, self.job)
        self.end_well()

    def test_of_a_host_whose_every_rank_is_finalizing(self):
        self.finish_group_1(4, "00001111")
        self.drain_and_end(3)

    def test_of_a_whole_group_that_has_destroyed_a_checkpoint_that_was_only_in_memory(self):
        self.finish_group_1(3, "000001", "destroy=1")
        self.drain_and_end(2)

    def test_of_a_host_that_is_partly_at_work(self):
        self.finish_group_1(3, "000101", STARTUP_TIMEOUT="1000s")
        self.drain_and_end(2)


class NoticesOfFinishedGroups(FinishedTest):
    DISKS = {}

    def expect_no_loss(self, hosts, shape, *arguments, leavers):
        self.finish_group_1(hosts, shape, *arguments, spares=[5, 6][:len(leavers)], **self.DISKS)
        self.give_notice(*leavers)
        self.job.await_matches(r"(?m)^\d+ done", 2 * shape.count("1"))
        self.end_well()

    def test_to_its_only_host(self):
        self.expect_no_loss(3, "000011", leavers=[2])

    def test_to_all_its_hosts_together(self):
        self.expect_no_loss(5, "00011", leavers=[3, 4])

    def test_to_one_of_its_hosts(self):
        self.expect_no_loss(4, "0011", leavers=[3])

    def test_after_it_has_destroyed_its_checkpoint(self):
        self.expect_no_loss(3, "000011", "destroy=1", leavers=[2])


class NoticesOfFinishedGroupsWithASharedDirectory(NoticesOfFinishedGroups):
    DISKS = {"shared_disk": True}


class NoticesOfFinishedGroupsWithLocalDisks(NoticesOfFinishedGroups):
    DISKS = {"local_disks": True}

    def test_with_an_object_that_is_not_the_last(self):
        self.expect_no_loss(3, "002211", "common=1", leavers=[2])

    def test_with_one_and_to_two_hosts(self):
        self.expect_no_loss(5, "00211", "common=1", leavers=[3, 4])


if __name__ == "__main__":
    enter_private_namespaces()
    spares_test.network = Network(9)
    unittest.main()
