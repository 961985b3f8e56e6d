"""halyard_rejoin takes a process into the next incarnation with its private memory. See rejoin.c."""
import os
import signal
import time
import unittest

from harness import LoopbackJob, test_program
from launch.launching import LaunchTest, Started


class Rejoin(unittest.TestCase):
    def outcome(self, variant: str, hosts: int = 1, restarts: int = 2) -> tuple[int, list[str], str]:
        command = ["-n", 6, "--restarts", restarts, "--", test_program("checkpoint_rejoin"), variant]
        with LoopbackJob(["run"], command, hosts) as job:
            return job.finish(), sorted(job.lines), str(job)

    def expect_new_processes(self, ranks: set[int], variant: str, hosts: int = 1, step: int = 20) -> None:
        status, lines, log = self.outcome(variant, hosts)
        expected = [f"rank {rank} has 900 from step {step}, after {1 if rank in ranks else 2} joins" for rank in range(6)]
        self.assertEqual((status, lines), (0, expected), log)

    def expect_refusal(self, pattern: str, variant: str) -> None:
        _, lines, log = self.outcome(variant, restarts=0)
        refusals = [line for line in lines if not line.startswith("rank")]
        self.assertEqual(len(refusals), 5, log)
        for line in refusals:
            self.assertRegex(line, pattern)

    def test_only_the_rank_that_failed_is_a_new_process(self) -> None:
        for hosts in 1, 3:
            self.expect_new_processes({1}, "plain", hosts)

    def test_so_is_one_that_dies_while_the_others_rejoin(self) -> None:
        self.expect_new_processes({1, 2}, "twice", 3)

    def test_one_that_is_stopped_is_not_waited_for_for_ever(self) -> None:
        self.expect_new_processes({1}, "paused")

    def test_another_threads_wait_does_not_hold_it_up(self) -> None:
        self.expect_new_processes({1}, "waiter")

    def test_other_threads_that_poll_do_not_keep_the_old_ports(self) -> None:
        self.expect_new_processes({1}, "pollers")

    def test_it_may_follow_a_finalize_that_has_failed(self) -> None:
        self.expect_new_processes({1}, "finalizing", step=50)

    def test_it_must_have_been_announced(self) -> None:
        self.expect_refusal("invalid argument: set will_rejoin", "unannounced")

    def test_it_needs_restarts(self) -> None:
        self.expect_refusal("launch failed: .*--restarts", "plain")


class RejoinAfterLongSetUp(unittest.TestCase):
    def test_survivors_outwait_a_set_up_that_is_longer_than_the_timeout_at_every_start(self) -> None:
        command = ["-n", 6, "--restarts", 1, "--", "sh", "-c", 'sleep 10; exec "$0" plain', test_program("checkpoint_rejoin")]
        with LoopbackJob(["run"], command, 2, HALYARD_STARTUP_TIMEOUT="8s") as job:
            self.assertEqual((job.finish(), sum(line.endswith("after 2 joins") for line in job.lines)), (0, 5), job)


class RejoinLate(LaunchTest):
    PROGRAM = test_program("checkpoint_rejoin")
    RESTARTS = "--restarts", 2

    def expect_same_processes(self, launcher: Started, count: int) -> None:
        self.assertEqual((launcher.wait(), str(launcher).count("has 900 from step 20, after 2 joins")), (0, count), launcher)

    def ready_hosts(self, count: int) -> list[Started]:
        self.spare(count, 6, self.PROGRAM, "hosts", options=self.RESTARTS)
        hosts = self.hosts(count, 6, self.PROGRAM, "hosts", options=self.RESTARTS)
        for host in hosts:
            host.wait_for("ready", 6 // count)
        time.sleep(3)  # for the spare to call again, and get its vote
        return hosts

    def test_a_prompt_one_outwaits_a_late_one_and_then_a_slow_set_up(self) -> None:
        self.expect_same_processes(self.run_job(6, self.PROGRAM, "late", options=self.RESTARTS, STARTUP_TIMEOUT="10s"), 5)

    def test_so_does_one_on_another_host(self) -> None:
        _, other = self.hosts(2, 6, self.PROGRAM, "late", options=self.RESTARTS, STARTUP_TIMEOUT="10s")
        self.expect_same_processes(other, 3)

    def test_ranks_that_lost_their_majority_with_the_other_host(self) -> None:
        hosts = self.ready_hosts(2)
        hosts[1].signal_all(signal.SIGSTOP)
        self.expect_same_processes(hosts[0], 3)

    def test_one_that_is_in_a_short_pause_when_a_host_is_found_silent(self) -> None:
        hosts = self.ready_hosts(3)
        paused, = hosts[1].pids_of(3)
        hosts[2].signal_all(signal.SIGSTOP)
        time.sleep(1.9)
        os.kill(paused, signal.SIGSTOP)
        time.sleep(1.1)
        os.kill(paused, signal.SIGCONT)
        self.expect_same_processes(hosts[1], 2)


if __name__ == "__main__":
    unittest.main()
