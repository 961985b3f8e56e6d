"""A host that leaves hands its shards to the others, so that it is none of a checkpoint's losses."""
import re
import signal
import time
import unittest

import spares_test
from harness import Network, enter_private_namespaces, send_signal, test_program, until
from moves_test import MoveTest


class HandOverTest(MoveTest):
    def await_start(self, machine, ranks):
        for rank in ranks:
            self.job.launchers[machine].wait_for(f"{rank} has joined")

    def newest_saved(self, rank):
        return max(map(int, re.findall(rf"(?m)^{rank} saved (\d+)", self.job.everything_said())))

    def expect_restore(self, rank):
        """The rank's new process, which has yet to restore, gets the newest step that was saved."""
        saved = self.newest_saved(rank)
        self.job.forget_events()
        self.open_gate()
        outcomes = until(lambda: re.findall(rf"(?m)^{rank} (?:restored (\d+) (\w+)|error)", self.job.events()),
                         lambda: f"a restore: {self.job}")
        self.assertIn(outcomes[0][1], ("memory", "directory"), self.job)
        self.assertGreaterEqual(int(outcomes[0][0]), saved, self.job)


class FailuresInMoves(HandOverTest):
    def test_a_group_of_two_survives_the_crash_of_one_while_the_other_is_on_its_way(self):
        job = self.start_behind_gate(3, 3, "shape=011", spares=[5])
        drain = self.begin_drain(2)
        self.await_start(5, [2])
        job.kill(1)
        self.expect_restore(1)
        self.assertEqual((drain.wait(), job.launchers[2].wait()), (0, 0), job)
        self.settled()
        job.finish()

    def test_a_group_on_three_hosts_survives_the_loss_of_both_that_stay_while_the_third_has_notice(self):
        job = self.start_behind_gate(4, 4, "shape=0111", spares=[5])
        job.launchers[3].process.terminate()
        self.await_start(5, [3])
        job.kill(1, 2)
        self.expect_restore(1)
        self.assertEqual(job.launchers[3].wait(), 143, job)
        self.settled()
        job.finish()

    def test_a_drained_machines_checkpoint_survives_if_the_host_that_stays_is_lost_with_its_disk(self):
        job = self.start_behind_gate(4, 4, "shape=0011", spares=[5, 6], local_disks=True)
        drain = self.begin_drain(3)
        until(lambda: re.search(r"(?m)^3 has joined", "".join(job.launchers[each].out for each in (5, 6))), "a replacement")
        job.power_off(2)
        self.expect_restore(2)
        self.assertEqual((drain.wait(), job.launchers[3].wait()), (0, 0), job)
        self.settled()
        job.finish()


class LastRanksInMoves(HandOverTest):
    def test_a_job_of_two_survives_the_crash_of_one_before_the_others_replacement_has_joined(self):
        for drained, other in (0, 1), (1, 0):
            with self.subTest(drained=drained):
                job = self.start(2, 2, "unborn={}/unborn", spares=[5])
                (job.folder / "unborn").touch()
                first = job.pid_of(other)
                drain = self.begin_drain(drained)
                until(lambda: job.launchers[5].pids_of(drained) and (pids := job.launchers[other].pids_of(other))
                      and first not in pids, lambda: f"both ranks' next processes: {job}")
                job.forget_events()
                job.kill(other)
                job.launchers[other].wait_for("SIGKILL")
                (job.folder / "unborn").unlink()
                self.assertEqual(drain.wait(), 0, job)
                self.settled()
                self.assertEqual(re.findall(r"(?m)^\d restored \d+ (\w+)", job.events()), ["memory"] * 2, job)
                job.finish()


class WholeGroups(HandOverTest):
    def test_a_notice_to_the_only_host_of_a_group_loses_nothing(self):
        for local_disks in False, True:
            with self.subTest(local_disks=local_disks):
                job = self.start_behind_gate(3, 6, "shape=000011", spares=[5], local_disks=local_disks)
                job.launchers[2].process.terminate()
                self.await_start(5, [4, 5])
                self.expect_restore(4)
                self.assertEqual(job.launchers[2].wait(), 143, job)
                self.settled()
                job.finish()

    def test_nor_does_one_whose_machine_goes_early(self):
        job = self.start_behind_gate(3, 6, "shape=000011", "start_again=1", spares=[5])
        job.launchers[2].process.terminate()
        self.await_start(5, [4, 5])
        job.power_off(2)
        time.sleep(1.5)
        self.expect_restore(4)
        self.settled()
        job.finish()

    def test_each_object_gets_its_own_checkpoint_back(self):
        job = self.start(3, 6, "shape=000011", "table=1", spares=[5])
        job.launchers[2].process.terminate()
        self.assertEqual(job.launchers[2].wait(), 143, job)
        self.settled()
        self.assertIn("4 table memory", job.launchers[5].out)
        job.finish()


class RanksInTheirSetUp(HandOverTest):
    def give_notice_to_a_whole_group(self):
        job = self.start_behind_gate(3, 6, "shape=000011", spares=[5, 6])
        job.launchers[2].process.terminate()
        job.await_matches("has joined", 12)
        return job, next(machine for machine in (5, 6) if "4 has joined" in job.launchers[machine].out)

    def expect_nothing_lost(self):
        self.expect_restore(4)
        self.assertEqual(self.job.launchers[2].wait(), 143, self.job)
        self.job.await_stepping()

    def test_may_be_given_notice_too(self):
        job, spare = self.give_notice_to_a_whole_group()
        job.launchers[spare].process.terminate()
        job.await_matches("has joined", 18)
        self.expect_nothing_lost()

    def test_may_all_crash(self):
        job, _ = self.give_notice_to_a_whole_group()
        job.kill(4, 5)
        job.await_matches("has joined", 18)
        self.expect_nothing_lost()

    def test_may_be_drained(self):
        job, _ = self.give_notice_to_a_whole_group()
        self.assertEqual(self.begin_drain(2).wait(), 0, job)
        self.expect_nothing_lost()


class Pauses(HandOverTest):
    def test_the_checkpoint_survives_a_pause_of_half_of_the_ranks_if_its_level_names_so_many(self):
        for hosts, ranks in (2, 2), (4, 4), (1, 2):
            with self.subTest(hosts=hosts):
                job = self.start_behind_gate(hosts, ranks)
                self.assertRegex(job.everything_said(), rf"(?m)^0 saved \d+ \d {ranks} ")
                send_signal([job.pid_of(rank) for rank in range(ranks // 2, ranks)], signal.SIGSTOP)
                job.await_matches("has joined", 2 * ranks)
                self.expect_restore(ranks - 1)
                self.settled()
                job.finish()

    def test_so_it_does_if_the_others_make_no_call_before_they_are_killed(self):
        job = self.start_behind_gate(2, 2, "shape=11", "hold={}/hold")
        (job.folder / "hold").touch()
        time.sleep(0.5)
        send_signal([job.pid_of(1)], signal.SIGSTOP)
        job.await_matches("has joined", 4)
        (job.folder / "hold").unlink()
        self.expect_restore(1)
        self.settled()
        job.finish()


class MovesWithNoRankLeft(HandOverTest):
    def test_the_job_goes_on_after_a_host_has_had_notice_while_the_whole_network_was_down(self):
        job = self.cluster(running=False, hosts=5, ranks=5).start_all(spares=[5])
        job.await_matches(r"(?m)^\d saved ", 10)
        job.network.drop("ether type ip")
        time.sleep(0.5)
        job.launchers[3].process.terminate()
        time.sleep(4.5)
        job.forget_events()
        job.network.heal()
        until(lambda: " restored " in job.events(), lambda: f"a restore: {job}", 12)
        self.assertEqual((job.launchers[3].wait(), self.losses()), (143, []), job)

    def test_a_spare_can_take_over_just_after_every_rank_has_crashed(self):
        job = self.cluster(running=False, hosts=5, ranks=5)
        job.program = [test_program("checkpoint_moves_workload"), f"stop={job.stop_file}"]
        job.start_all(spares=[5]).await_matches(r"(?m)^\d saved ", 5)
        job.kill(*range(5))
        time.sleep(1.3)
        job.launchers[3].process.terminate()
        job.await_matches("in place of host 3", 1, 5)
        until(lambda: "has joined" in job.launchers[5].out, lambda: f"the spare's rank: {job}", 8)

    def test_an_index_can_move_twice_while_a_rank_is_paused(self):
        job = self.start(3, 3, "shape=012", spares=[3, 4], shared_disk=True)
        job.forget_events()
        send_signal(job.launchers[1].pids_of(1), signal.SIGSTOP)
        time.sleep(0.6)
        job.launchers[0].process.terminate()
        until(lambda: self.takers_of(0), lambda: f"a takeover: {job}", 10)
        drain = self.begin_drain(0)
        until(lambda: "1 restored" in job.events(), lambda: f"rank 1 to start again: {job}", 15)
        self.assertEqual((drain.wait(), self.losses()), (0, []), job)


if __name__ == "__main__":
    enter_private_namespaces()
    spares_test.network = Network(9)
    unittest.main()
