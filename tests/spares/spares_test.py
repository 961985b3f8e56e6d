"""Hosts are lost, paused, cut off and drained while a job steps. See cluster.py for what is checked throughout."""
import copy
import re
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from cluster import Cluster
from harness import Failed, Network, enter_private_namespaces, expect, program, send_signal, test_program, until

MEMBER = test_program("launch_member")
network = None


def slow_down(pids, is_enough, job):
    """The processes run for a third of the time."""
    deadline = time.monotonic() + 120
    while not is_enough():
        expect(time.monotonic() < deadline, f"nothing came of slowing the ranks: {job}")
        for number, seconds in (signal.SIGSTOP, 0.1), (signal.SIGCONT, 0.05):
            send_signal(pids, number)
            time.sleep(seconds)


class ClusterTest(unittest.TestCase):
    def cluster(self, spares=(), running=True, **keywords):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.job = self.enterContext(Cluster(network, folder, **keywords))
        self.addCleanup(self.repair_network)
        if running:
            self.job.start_all(spares).await_stepping()
        return self.job

    def repair_network(self):
        network.heal()
        for machine in network:
            machine.plug(True)

    def takers_of(self, index):
        return [machine for machine, launcher in self.job.launchers.items()
                if f"in place of host {index}\n" in launcher.out]

    def settled(self, machines=None):
        """The placement is judged between moves. Guests go to a machine that has come back at a time of its choosing."""
        def moves():
            return self.job.everything_said().count("a spare has come for")

        before = moves()
        self.job.await_stepping()
        for launcher in self.job.drained:  # it says that it has given up its index only as it exits
            self.assertTrue(launcher.exited or not any(map(launcher.pids_of, range(self.job.ranks))), self.job)
            self.assertEqual(launcher.wait(), 0, self.job)
        try:
            self.job.check_placement(machines)
        except Failed:
            self.job.await_stepping()
            if moves() == before:
                raise
            self.settled(machines)


class LostTogether(ClusterTest):
    def test_the_hosts_that_get_no_verdict_are_not_waited_for_longer(self):
        """One lost host takes 3.3 s. With no word of the others from any rank, the wait would be 7.3 s."""
        job = self.cluster(hosts=7, ranks=7, running=False)
        job.program = [MEMBER, "steps", job.stop_file]  # a checkpoint would be lost with three, and waited for
        job.start_all().await_matches("is stepping", 7)
        first, others = job.processes(1), job.processes(3, 5)
        began = time.monotonic()
        send_signal(first, signal.SIGSTOP)
        time.sleep(0.1)  # at the very same moment, all three would get a verdict
        send_signal(others, signal.SIGSTOP)
        if time.monotonic() - began > 0.2:
            self.skipTest("this machine was too busy to stop them within one heartbeat")
        job.power_off(1, 3, 5)
        until(lambda: job.everything_said().count("is stepping") == 14, lambda: f"every rank to step again: {job}")
        self.assertLess(time.monotonic() - began, 5.3, job)
        job.stop_file.touch()
        job.await_exit(60)


class Takeover(ClusterTest):
    def test_one_spare_takes_each_lost_host_even_the_one_that_served_the_rendezvous(self):
        job = self.cluster(spares=[5, 6])
        job.start_spare(7)  # during the job
        job.await_spares()
        for lost in 3, 0:
            job.power_off(lost)
            self.settled()
            (taker,) = self.takers_of(lost)
            self.assertEqual(job.ranks_on(taker), [2 * lost, 2 * lost + 1])
        self.assertNotRegex(job.everything_said(), r"restored \d+ lost|here until")
        job.finish()

    def test_a_host_whose_output_has_lost_its_reader_leaves_and_the_job_goes_on(self):
        job = self.cluster(running=False)
        job.start_spare(5)
        for machine in 0, 2, 3, 4:
            job.start_host(machine)
        leaver = job.start_host(1, stdout=subprocess.PIPE)
        while b" saved " not in (line := leaver.process.stdout.readline()):
            self.assertTrue(line, job)
        job.await_spares()
        leaver.process.stdout.close()
        self.assertEqual(job.launchers.pop(1).wait(), 128 + signal.SIGPIPE)
        self.settled()
        self.assertEqual(self.takers_of(1), [5])
        job.finish()

    def test_host_0_says_that_another_host_has_been_replaced(self):
        job = self.cluster(spares=[5])
        job.power_off(3)
        job.launchers[0].wait_for("host 3 has left the job, and a spare has taken its ranks")
        self.settled()
        job.finish()

    def test_a_spare_can_join_after_the_rendezvous_has_gone_at_an_address_that_the_job_prints(self):
        job = self.cluster()
        job.power_off(0)
        job.rendezvous = job.await_matches(r"a new spare can join with --rendezvous (\S+)", 1)[0]
        job.start_spare(5)
        until(lambda: job.ranks_on(5) == [0, 1], lambda: f"the takeover: {job}")
        self.settled()
        job.finish()

    def test_the_rendezvous_and_a_coordinator_can_be_lost_at_once(self):
        job = self.cluster(spares=[5, 6])
        job.power_off(0, 2)
        self.settled()
        self.assertCountEqual(self.takers_of(0) + self.takers_of(2), [5, 6])
        job.finish()

    def test_a_spare_can_fail_while_it_waits_and_while_it_takes_over(self):
        job = self.cluster(spares=[5])
        job.start_spare(6)
        job.start_spare(7)
        job.await_spares().await_stepping()
        job.power_off(5, 1)
        (first,) = until(lambda: self.takers_of(1), lambda: f"a takeover: {job}", interval=0.002)
        job.power_off(first)
        self.settled()
        self.assertEqual(job.ranks_on(13 - first), [2, 3])
        job.finish()

    def test_spares_exit_with_the_status_of_a_job_that_fails(self):
        job = self.cluster(spares=[5])
        job.power_off(0)
        self.settled()
        job.power_on(0)
        returned = job.start_host(0)
        returned.wait_for("waits as a spare")
        job.await_stepping()
        job.drain(1)
        returned.wait_for("in place of host 1")
        idle = job.start_spare(7)
        idle.wait_for("waits as a spare")
        job.launchers[3].process.send_signal(signal.SIGINT)
        self.assertEqual([each.wait() for each in (returned, idle, job.launchers[5])], [130] * 3, job)

    def test_a_spare_hears_that_the_job_is_done_though_its_only_hub_does_not_hear_from_every_host(self):
        job = self.cluster(spares=[5], STARTUP_TIMEOUT="15s")
        others = [network[machine] for machine in (1, 2, 3, 4)]
        network.drop(network.between(others, [network[5]]),
                     network.between([network[4]], [network[0]]) + f" tcp dport {job.rendezvous.rpartition(':')[2]}")
        job.finish()

    def test_and_that_it_has_failed(self):
        job = self.cluster(spares=[5], STARTUP_TIMEOUT="15s")
        others = [network[machine] for machine in (1, 2, 3, 4)]
        network.drop(network.between(others, [network[5]]),
                     network.between([network[4]], [network[0]]) + f" tcp dport {job.rendezvous.rpartition(':')[2]}")
        job.launchers[4].process.send_signal(signal.SIGINT)
        self.assertEqual([launcher.wait() for launcher in job.launchers.values()], [130] * 6, job)

    def test_ctrl_c_reaches_every_host_with_no_restarts_and_no_way_to_the_rendezvous(self):
        job = self.cluster(running=False)
        job.options = ["run"]
        job.start_all().await_stepping()
        network.drop(network.between([network[4]], [network[0]]) + f" tcp dport {job.rendezvous.rpartition(':')[2]}")
        job.launchers[4].process.send_signal(signal.SIGINT)
        self.assertEqual([launcher.wait() for launcher in job.launchers.values()], [130] * 5, job)


class YieldingToSpare(ClusterTest):
    def job_with_a_broken_spare(self, **keywords):
        job = self.cluster(running=False, **keywords)
        job.program = ["sh", "-c", '[ -z "$BROKEN" ] && exec "$@"', "wrapper", *job.program]
        job.environment["BROKEN"] = "yes"
        job.start_spare(5)
        del job.environment["BROKEN"]
        job.start_all().await_stepping()
        return job

    def test_with_no_other_spare_it_leaves_its_ranks_to_the_hosts(self):
        job = self.job_with_a_broken_spare()
        self.assertEqual(job.drain(1).returncode, 0, job)
        job.launchers[5].wait_for("stands by as a spare")
        self.settled()
        self.assertNotRegex(job.everything_said(), r"restored \d+ lost")
        job.finish()

    def test_with_no_room_either_the_checkpoint_waits_for_a_better_spare(self):
        job = self.job_with_a_broken_spare(options=["--max-guests", 0], STARTUP_TIMEOUT="8s")
        self.assertEqual(job.drain(1).returncode, 0, job)
        time.sleep(9)
        job.start_spare(6)
        self.settled()
        self.assertRegex(job.launchers[6].out, r"2 restored [1-9]\d* memory")
        job.finish()

    def test_a_spare_on_which_the_program_cannot_run_gives_way_to_the_next(self):
        job = self.job_with_a_broken_spare()
        job.power_off(1)
        job.launchers[5].wait_for("in place of host 1")
        job.start_spare(6)
        self.settled()
        self.assertEqual(job.ranks_on(6), [2, 3])
        job.finish()

    def test_one_of_two_hosts_that_stay_cut_from_each_other_gives_way(self):
        job = self.cluster(spares=[5], RELAY="off")
        network.drop(network.between([network[3]], [network[4]]), network.between([network[4]], [network[3]]))
        until(lambda: self.takers_of(3) + self.takers_of(4), lambda: f"a takeover: {job}", 30)
        self.settled()
        job.finish()

    def test_so_does_one_whose_other_ranks_are_in_a_group_that_steps_on(self):
        job = self.cluster(running=False, hosts=4, ranks=12, STARTUP_TIMEOUT="1000s", RELAY="off")
        job.program = [MEMBER, "groups", job.stop_file]
        job.start_all(spares=[5]).await_matches("is stepping", 12)
        network.drop(network.between([network[1]], [network[2]]), network.between([network[2]], [network[1]]))
        job.launchers[5].wait_for("is stepping", 3)
        job.stop_file.touch()
        self.assertEqual([launcher.wait() for launcher in job.launchers.values()], [0] * 5, job)

    def test_a_host_that_loses_its_data_to_every_other_goes_whole_though_one_of_its_ranks_has_no_remote_peer(self):
        job = self.cluster(running=False, hosts=3, ranks=6, STARTUP_TIMEOUT="1000s")
        job.program = [MEMBER, "steps", job.stop_file]
        job.start_all(spares=[5]).await_matches("is stepping", 6)
        job.launchers[5].wait_for("waits as a spare")
        time.sleep(1)  # until the start's messages have been acknowledged
        network.drop(*(f"{network.between(*ends)} ip protocol tcp" for ends in (([network[0]], None), (None, [network[0]]))))
        job.launchers[5].wait_for("is stepping", 2)
        self.assertNotIn("incarnation 1", job.launchers[0].out, f"a rank was replaced behind the cut: {job}")
        job.stop_file.touch()
        self.assertEqual([job.launchers[machine].wait() for machine in (1, 2, 5)], [0] * 3, job)

    def test_a_job_that_was_split_evenly_twice_comes_back_on_its_own_hosts(self):
        job = self.cluster(hosts=4, ranks=8, spares=[5, 6])
        for _ in range(2):
            network.isolate([network[machine] for machine in (0, 1, 5)])
            until(lambda: not any(job.ranks_on(machine) for machine in range(4)), lambda: f"both halves to stop: {job}")
            network.heal()
            self.settled()
        job.finish()


class Returning(ClusterTest):
    def test_a_launcher_that_missed_a_former_holders_return_catches_up(self):
        job = self.cluster(running=False).start_all(spares=[5])
        job.await_stepping()
        returning, sleeper = job.launchers[1], job.launchers[3]
        job.signal(signal.SIGSTOP, 1)
        job.launchers[5].wait_for("restored", 2)
        job.signal(signal.SIGCONT, 1)
        returning.wait_for("stands by as a spare")
        job.await_stepping()

        restores = returning.out.count("restored")
        job.power_off(5)
        # Only the launcher is stopped, and just before the verdict.
        time.sleep(2.05)
        sleeper.process.send_signal(signal.SIGSTOP)
        returning.wait_for("restored", restores + 2)
        job.forget_events()
        sleeper.process.send_signal(signal.SIGCONT)
        until(lambda: job.ranks_on(3) == [6, 7], lambda: f"its ranks to return: {job}")
        self.settled()
        self.assertEqual(job.ranks_on(1), [2, 3])
        self.assertNotRegex(job.events(), r"(?m)^\d+ (restored \d+ lost|error)", job)
        job.finish()

    def test_a_launcher_behind_a_cut_does_not_start_its_ranks_again(self):
        job = self.cluster(spares=[5])
        deposed = job.launchers[1]
        network[1].plug(False)
        job.kill(2, 3)
        until(lambda: not job.ranks_on(1), "its ranks to end")
        until(lambda: job.ranks_on(1) or self.takers_of(1), lambda: f"a takeover: {job}")
        self.assertEqual(job.ranks_on(1), [])
        deposed.process.send_signal(signal.SIGSTOP)
        network[1].plug(True)
        self.settled([0, 2, 3, 4, 5])
        deposed.process.send_signal(signal.SIGCONT)
        deposed.wait_for("stands by as a spare")
        self.settled()
        job.finish()

    def test_a_paused_host_that_wakes_after_its_spare_took_over_becomes_a_spare(self):
        job = self.cluster(spares=[5])
        job.signal(signal.SIGSTOP, 2)
        self.settled([0, 1, 3, 4, 5])
        job.forget_events()
        job.signal(signal.SIGCONT, 2)
        job.launchers[2].wait_for("stands by as a spare")
        self.settled()
        self.assertNotIn(" restored ", job.events())
        job.power_off(4)
        self.settled()
        self.assertEqual(job.ranks_on(2), [8, 9])
        job.finish()

    def test_a_coordinator_that_gets_its_old_index_back_does_not_take_its_own_ranks_for_stale_ones(self):
        job = self.cluster(spares=[5])
        paused = []

        def replace(machine):
            paused.append(machine)
            times = job.launchers[machine].out.count("stands by")
            job.signal(signal.SIGSTOP, machine)
            job.await_stepping()
            job.signal(signal.SIGCONT, machine)
            job.launchers[machine].wait_for("stands by", times + 1)

        for machine in 1, 2, 3, 4, 2:  # each is replaced by the one before
            replace(machine)
        for _ in range(3):  # once, unless some other host has stalled for long enough to be replaced too
            if job.index_of(2) == 2:
                break
            if job.index_of(2) is not None:
                replace(2)
            replace(next(machine for machine in job.launchers if job.index_of(machine) == 2))
        self.assertEqual(job.index_of(2), 2, job)
        stalls = 0
        for machine, launcher in job.launchers.items():  # only the ranks' own clocks can excuse a further takeover
            felt = re.findall(r"(?m)^(\d+) error .* rank \1 \(incarnation (\d+)\) was paused", launcher.out)
            its_stalls = max(0, len({(int(rank) // 2, life) for rank, life in felt}) - paused.count(machine))
            self.assertLessEqual(launcher.out.count("stands by"), paused.count(machine) + its_stalls, job)
            stalls += its_stalls
        if stalls == 0:
            self.assertEqual(paused, [1, 2, 3, 4, 2, 1], job)
        self.assertNotRegex(job.everything_said(), "exited|draining")
        job.finish()

    def test_host_0_comes_back_with_an_empty_disk_and_becomes_a_spare(self):
        job = self.cluster(spares=[5])
        job.power_off(0)
        self.settled()
        job.power_on(0)
        job.start_host(0)
        job.power_off(3)
        job.launchers[0].wait_for("in place of host 3")
        self.settled()
        job.finish()

    def test_of_the_spares_on_the_two_sides_of_a_partition_only_the_majoritys_take_over(self):
        job = self.cluster(spares=[5, 6, 7, 8])
        minority, majority = [0, 2, 5, 6], [1, 3, 4, 7, 8]  # the rendezvous and the first coordinator are cut off
        network.isolate([network[machine] for machine in minority])
        self.settled(majority)
        until(lambda: not any(job.ranks_on(machine) for machine in minority), lambda: f"the minority to stop: {job}")
        self.assertCountEqual(self.takers_of(0) + self.takers_of(2), [7, 8])
        network.heal()
        for machine in 0, 2:
            job.launchers[machine].wait_for("stands by as a spare")
        self.settled()
        self.assertEqual(job.everything_said().count("in place of"), 2)
        job.finish()

    def test_an_interface_that_is_down_for_6_s_uses_no_restarts(self):
        job = self.cluster(running=False, INTERFACES="eth0")
        job.options = ["run", "--restarts", 2]
        job.start_all().await_stepping()
        network[3].output("ip", "link", "set", "eth0", "down")
        time.sleep(6)
        network[3].output("ip", "link", "set", "eth0", "up")
        self.settled()
        job.finish()


class LongCuts(ClusterTest):
    def test_hosts_and_a_spare_that_are_cut_off_for_longer_than_the_start_up_timeout_come_back_as_spares(self):
        job = self.cluster(spares=[5, 6, 7], STARTUP_TIMEOUT="8s")
        network[3].plug(False)
        self.settled([0, 1, 2, 4, 5, 6, 7])
        idle = [machine for machine in (5, 6, 7) if machine not in self.takers_of(3)][0]
        for machine in 0, idle:  # host 0 still hears its own hub
            network[machine].plug(False)
        for machine in 0, 3, idle:
            job.launchers[machine].wait_for("is cut off from the job")
        self.repair_network()
        for machine in 0, 3:
            job.launchers[machine].wait_for("stands by as a spare")
        for lost in 1, 2, 4:
            job.power_off(lost)
            self.settled()
        self.assertCountEqual(self.takers_of(1) + self.takers_of(2) + self.takers_of(4), [0, 3, idle])
        job.finish()

    def test_a_host_that_is_cut_off_exits_at_its_rejoin_timeout_whether_its_calls_are_refused_or_lost(self):
        job = self.cluster(running=False, STARTUP_TIMEOUT="8s", GRACE="0")
        job.environment["HALYARD_REJOIN_TIMEOUT"] = "15s"
        job.start_host(4)
        job.environment["HALYARD_REJOIN_TIMEOUT"] = "25s"
        job.start_host(3)
        del job.environment["HALYARD_REJOIN_TIMEOUT"]
        for machine in range(3):
            job.start_host(machine)
        for machine in 5, 6:
            job.start_spare(machine)
        job.await_stepping()
        for machine in 3, 4:
            network[machine].plug(False)
        job.await_stepping()
        returning, impatient = job.launchers.pop(3), job.launchers.pop(4)
        returning.wait_for("is cut off from the job")
        job.finish()
        network[3].plug(True)
        self.assertEqual([returning.wait(), impatient.wait()], [1, 1], job)
        self.assertIn("for 25s (HALYARD_REJOIN_TIMEOUT)", returning.out)
        self.assertIn("for 15s (HALYARD_REJOIN_TIMEOUT)", impatient.out)


class Guests(ClusterTest):
    def test_with_no_spare_survivors_share_the_ranks_and_hand_them_over_without_losing_a_step(self):
        job = self.cluster(hosts=4, ranks=12)
        job.power_off(1)
        self.settled()
        self.assertEqual([len(job.ranks_on(machine)) for machine in (0, 2, 3)], [4, 4, 4])
        job.forget_events()
        job.start_spare(5)
        until(lambda: job.ranks_on(5) == [3, 4, 5], lambda: f"the handover: {job}")
        self.settled()
        self.assertEqual(job.steps_computed_twice(), 0, job)
        job.finish()

    def test_a_host_that_has_guests_can_be_lost_too(self):
        job = self.cluster(STARTUP_TIMEOUT="16s")
        job.power_off(1)
        self.settled()
        job.power_off(next(machine for machine in job.launchers if 2 in job.ranks_on(machine)))
        self.settled()
        job.finish()

    def test_a_host_that_is_lost_with_no_room_for_its_ranks_ends_the_job(self):
        job = self.cluster(running=False, hosts=6, ranks=12, options=["--max-guests", 0], STARTUP_TIMEOUT="8s", GRACE="0")
        job.program = [MEMBER, "groups", job.stop_file]
        job.start_all().await_matches("is stepping", 12)
        job.power_off(3)
        for launcher in job.launchers.values():
            self.assertEqual(launcher.wait(), 1, job)
            self.assertRegex(launcher.out.splitlines()[-1], "lost host 3, and no host had room")


class MixedCommands(ClusterTest):
    def start(self, machine, role):
        """Machines from 5 on are spares."""
        self.job.program = ["env", f"ROLE={role}", *self.usual]
        self.job.start_host(machine) if machine < 5 else self.job.start_spare(machine)

    def setUp(self):
        self.usual = self.cluster(running=False, options=["--mixed"]).program
        for machine, role in enumerate(("sea", "air", "sea", "air", "ice")):
            self.start(machine, role)
        self.job.await_stepping()

    def test_guests_go_only_to_hosts_with_their_command(self):
        self.assertIn("no spare is free", self.job.drain(4).stdout)
        self.assertEqual(self.job.drain(1).returncode, 0)
        self.settled()
        self.assertEqual(self.job.ranks_on(3), [2, 3, 6, 7])
        self.job.finish()

    def test_a_spare_with_another_hosts_command_is_passed_over(self):
        self.start(5, "sea")
        self.job.launchers[5].wait_for("waits as a spare")
        self.job.power_off(4)
        time.sleep(4)
        self.start(6, "ice")
        self.settled()
        self.assertEqual(self.takers_of(4), [6])
        self.job.power_off(2)
        self.settled()
        self.assertEqual(self.takers_of(2), [5])
        self.job.finish()


class SlowHosts(ClusterTest):
    def test_a_slow_machine_is_moved_and_a_host_with_more_work_is_not(self):
        job = self.cluster(running=False, options=["--mixed"])
        usual = job.program
        for machine in 5, 6:
            job.start_spare(machine)
        for machine in range(job.hosts):
            job.program = [word.replace("step_us=2000", "step_us=12000") for word in usual] if machine == 1 else usual
            job.start_host(machine)
        job.await_stepping()

        slow_down([pid for rank in job.ranks_on(3) for pid in job.launchers[3].pids_of(rank)], lambda: self.takers_of(3), job)
        self.settled()
        self.assertIn("interrupted", job.everything_said())
        self.assertEqual(re.findall(r"draining host (\d+)", job.everything_said()), ["3"])
        self.assertEqual(job.steps_computed_twice(), 0, job)
        job.finish()


class SlowHostsBehindARelay(ClusterTest):
    def test_one_end_of_a_cut_is_moved_if_its_relays_slow_the_job(self):
        job = self.cluster(running=False, hosts=4, ranks=4)
        # A step is mostly sleep. If the cores set the pace, other work on them could slow the job before the cut as much as the relays do.
        job.program = [job.program[0], f"stop={job.stop_file}", "every=10", "step_us=20000", "start_again=1"]
        job.start_all(spares=[4]).await_stepping()
        time.sleep(10)  # the launchers measure the job's pace in windows of 3 s
        network.drop(network.between([network[0]], [network[1]]), network.between([network[1]], [network[0]]))
        slow_down([job.launchers[relay].process.pid for relay in (2, 3)], lambda: self.takers_of(1), job)
        self.assertIn("host 1 holds the job back: it reaches another host only through a relay", job.everything_said())
        job.await_stepping()
        self.assertEqual(re.findall(r"draining host (\d+)", job.everything_said()), ["1"])
        self.assertEqual(job.steps_computed_twice(), 0, job)
        network.heal()
        job.finish()


class SlowHostsSwitchedOff(unittest.TestCase):
    def test_a_slow_machine_stays_though_a_spare_is_free(self):
        """Two jobs are slowed alike, and the one that moves its host shows that the other had cause and time to."""
        jobs, slowed = {}, []
        for setting, machines in ("off", network[:4]), ("on", network[4:8]):
            own_network = copy.copy(network)
            own_network[:] = machines
            folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
            job = jobs[setting] = self.enterContext(Cluster(own_network, folder, hosts=3, ranks=3, MOVE_SLOW_HOSTS=setting))
            job.start_all(spares=[3]).await_stepping()
            slowed += job.launchers[1].pids_of(1)

        slow_down(slowed, lambda: "in place of host 1" in jobs["on"].everything_said(), jobs["on"])
        two_more_windows = time.monotonic() + 6
        slow_down(jobs["off"].launchers[1].pids_of(1), lambda: time.monotonic() > two_more_windows, jobs["off"])
        self.assertNotRegex(jobs["off"].everything_said(), "holds the job back|draining|interrupted")
        for job in jobs.values():
            job.finish()


class Seismic(ClusterTest):
    def test_the_checksum_is_that_of_a_calm_run_after_a_takeover_guests_and_a_handover(self):
        seismic = [program("halyard-seismic"), "--size", "40x24x40", "--steps", "2000", "--checkpoint-every", "50"]
        calm = subprocess.check_output([program("halyard"), "run", "-n", "2", "--", *seismic], text=True).splitlines()[-1]
        job = self.cluster(running=False, hosts=4, ranks=8, program=seismic, COMPRESS="on", IMPAIR="delay=1ms")
        job.start_all(spares=[5]).launchers[0].wait_for("step 200 of")
        job.power_off(2)
        job.launchers[0].wait_for("recovered")
        job.launchers[3].process.terminate()
        job.launchers[0].wait_for("recovered", 2)
        self.assertEqual(job.everything_said().count("here until a spare takes host 3"), 2, job)
        job.start_spare(6).wait_for("in place of host 3")
        until(lambda: job.ranks_on(6) == [6, 7], lambda: f"the handover: {job}")
        self.assertEqual([job.launchers[machine].wait() for machine in (0, 1, 3, 5, 6)], [0, 0, 143, 0, 0], job)
        self.assertEqual(job.launchers[0].out.splitlines()[-1], calm)


class Draining(ClusterTest):
    def test_a_drain_computes_no_step_twice_with_a_spare_or_without(self):
        job = self.cluster(spares=[5])
        for host, machine in (0, 3), (2, None):
            result = job.drain(host, machine)
            self.assertEqual(result.returncode, 0, result.stdout)
            self.assertEqual(job.launchers[host].wait(), 0, job)
            self.assertIn("at a checkpoint", job.launchers[host].out)
            self.settled()
            self.assertEqual(job.index_of(5), 0)
        self.assertIn("interrupted", job.everything_said())
        self.assertEqual(job.steps_computed_twice(), 0, job)
        job.finish()

    def test_a_drain_saves_all_of_a_threads_checkpoint_objects_at_one_step(self):
        job = self.cluster(running=False)
        job.program = [*job.program, "others=2"]
        job.start_all(spares=[5, 6, 7]).await_stepping()
        for host in 1, 2, 3:  # any of the objects may be the first to hear of a drain
            job.forget_events()
            self.assertEqual(job.drain(host).returncode, 0, job)
            self.settled()
            restored = re.findall(r"(?m)^\d+ (?:other \d )?restored (\d+)", job.events())
            self.assertEqual((len(restored), len(set(restored))), (3 * job.ranks, 1), job)
            self.assertEqual(job.steps_computed_twice(), 0, job)
        job.finish()

    def test_sigterm_is_a_notice_to_move_and_two_hosts_may_get_one_at_once(self):
        job = self.cluster(spares=[5, 6])
        for machine in 1, 3:
            job.launchers[machine].process.terminate()
        self.assertEqual([job.launchers[machine].wait() for machine in (1, 3)], [143, 143], job)
        self.settled()
        self.assertEqual(job.steps_computed_twice(), 0, job)
        self.assertNotRegex(job.everything_said(), r"restored \d+ lost")
        job.finish()

    def give_notice_and_hold(self, *machines, quiet_seconds=1):
        """The launchers are stopped before they act on their ranks' checkpoint. Returns once the group stands still."""
        for machine in machines:
            self.job.launchers[machine].process.terminate()
        for machine in machines:
            self.job.launchers[machine].wait_for("draining")
            self.job.launchers[machine].process.send_signal(signal.SIGSTOP)
        said = None
        while said != (said := self.job.everything_said()):
            time.sleep(quiet_seconds)

    def release_and_expect_no_loss(self, *machines):
        job, launchers = self.job, [self.job.launchers[machine] for machine in machines]
        send_signal([launcher.process.pid for launcher in launchers], signal.SIGCONT)
        self.assertEqual([launcher.wait() for launcher in launchers], [143] * len(machines), job)
        self.settled()
        self.assertNotRegex(job.everything_said(), r"restored \d+ lost")

    def test_hosts_that_get_notice_during_another_drain_wait_for_a_checkpoint_of_their_own(self):
        # The checkpoint for host 1 keeps shards on hosts 2 and 3, so it would not survive if all three left.
        job = self.cluster(spares=[5, 6, 7])
        self.give_notice_and_hold(1)
        self.give_notice_and_hold(2, 3)
        self.release_and_expect_no_loss(1, 2, 3)
        self.assertEqual(job.steps_computed_twice(), 0, job)
        job.finish()

    def test_a_rank_can_crash_while_three_hosts_are_ready_to_leave(self):
        job = self.cluster(running=False)
        job.program = [job.program[0], f"stop={job.stop_file}", "every=1", "step_us=500000", "start_again=1"]
        job.start_all(spares=[5, 6, 7]).await_stepping()
        self.give_notice_and_hold(1, 2, 3, quiet_seconds=1.5)
        job.forget_events()
        job.kill(0)
        self.release_and_expect_no_loss(1, 2, 3)
        job.finish()

    def test_sigterm_to_every_launcher_ends_the_job(self):
        job = self.cluster(spares=[5])
        send_signal([launcher.process.pid for launcher in job.launchers.values()], signal.SIGTERM)
        self.assertEqual([launcher.wait() for launcher in job.launchers.values()], [143] * 6, job)

    def test_a_drain_with_nowhere_to_go_is_refused_and_disturbs_nothing(self):
        job = self.cluster(options=["--max-guests", 0])
        self.assertIn("no spare is free", job.drain(1).stdout)
        self.assertIn("numbered from 0 to 4", job.drain(5).stdout)
        self.assertNotIn("interrupted", job.everything_said())
        job.finish()

    def test_a_host_that_is_lost_while_it_drains_is_replaced_all_the_same(self):
        job = self.cluster(spares=[5])
        job.launchers[1].process.terminate()
        job.launchers[1].wait_for("draining")
        job.power_off(1)
        self.settled()
        job.finish()

    def test_rank_0_reads_its_input_file_again_here_and_on_a_spare(self):
        job = self.cluster(running=False)
        (job.folder / "input").write_text("skipped\nthe model\n")
        job.program = ["sh", "-c", '[ $HALYARD_RANK = 0 ] && echo "read $(cat)"; exec "$@"', "wrapper", *job.program]
        job.start_spare(5)
        with open(job.folder / "input", "rb", buffering=0) as file:
            file.read(8)
            job.start_host(0, stdin=file)
        for machine in range(1, 5):
            job.start_host(machine)
        job.await_stepping()
        job.kill(0)
        job.launchers[0].wait_for("read the model\n", 2)
        job.await_stepping()
        job.drain(0)
        job.launchers[5].wait_for("read the model\n")
        self.settled()
        job.finish()

    def test_and_on_one_behind_a_slow_link(self) -> None:
        job = self.cluster(running=False, hosts=3, ranks=3)
        (job.folder / "input").write_bytes(bytes(4 << 20))
        job.program = ["sh", "-c", '[ $HALYARD_RANK = 0 ] && echo "read $(cat | wc -c)"; exec "$@"', "wrapper", *job.program]
        job.start_host(0, stdin=self.enterContext(open(job.folder / "input")))
        for machine in 1, 2:
            job.start_host(machine)
        job.await_stepping()
        job.start_spare(5).wait_for("waits as a spare")
        network[5].throttle("5mbit")
        self.addCleanup(network[5].unthrottle)
        job.drain(0)
        job.launchers[5].wait_for(f"read {4 << 20}\n")


if __name__ == "__main__":
    enter_private_namespaces()
    network = Network(9)
    unittest.main()
