"""halyard_rejoin takes a process into the next incarnation with its private memory. See rejoin.c."""
import unittest

from harness import LoopbackJob, test_program


class Rejoin(unittest.TestCase):
    def outcome(self, variant: str, hosts: int = 1, restarts: int = 2) -> tuple[int, list[str], str]:
        command = ["-n", 6, "--restarts", restarts, "--", test_program("checkpoint_rejoin"), variant]
        with LoopbackJob(["run"], command, hosts) as job:
            return job.finish(), sorted(job.lines), str(job)

    def expect_new_processes(self, ranks: set[int], variant: str, hosts: int = 1) -> None:
        status, lines, log = self.outcome(variant, hosts)
        expected = [f"rank {rank} has 900 from step 20, after {1 if rank in ranks else 2} joins" for rank in range(6)]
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

    def test_it_must_have_been_announced(self) -> None:
        self.expect_refusal("invalid argument: set will_rejoin", "unannounced")

    def test_it_needs_restarts(self) -> None:
        self.expect_refusal("launch failed: .*--restarts", "plain")


if __name__ == "__main__":
    unittest.main()
