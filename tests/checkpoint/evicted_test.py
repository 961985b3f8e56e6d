"""A checkpoint outlives processes that are evicted, however they end."""
import re
import unittest

from harness import Job, LoopbackJob, test_program


class Evicted(unittest.TestCase):
    def test_a_checkpoint_survives_the_eviction_of_more_ranks_than_its_level(self):
        with Job(1, 6) as job:
            job.start(0, None, ["run", "-n", 6, "--restarts", 5, "--", test_program("checkpoint_evicted")])
            job.await_exit(120)
            self.assertEqual(set(re.findall(r"rank (\d) restored (.*)", job.output())),
                             {(str(rank), "7 right") for rank in range(6)}, job)

    def test_and_a_pause_of_half_of_the_ranks_after_the_loop_while_the_others_finalize(self):
        with Job(2, 2) as job:
            for host in range(2):
                job.start(host, None, ["run", "-n", 2, "--restarts", 5, *job.host_arguments(host), "--",
                                       test_program("checkpoint_evicted"), "late"])
            job.await_exit(120)
            self.assertEqual(set(re.findall(r"rank (\d) restored (.*)", job.output())), {("0", "7 right"), ("1", "7 right")}, job)


class Woken(unittest.TestCase):
    def test_a_rank_that_wakes_from_a_long_pause_knows_at_once_that_it_is_out(self):
        with LoopbackJob(["run"], ["-n", 9, "--", test_program("checkpoint_woken")], 1) as job:
            job.finish()
            self.assertEqual(job.lines, ["out"] * 4, job)


class Exits(unittest.TestCase):
    def expect_a_restore(self, *arguments):
        with Job(1, 6) as job:
            job.start(0, None, ["run", "-n", 6, "--restarts", 5, "--", test_program("checkpoint_evicted_exit"), *arguments])
            job.await_exit(120)
            self.assertEqual(set(re.findall(r"rank (\d) restored (.*)", job.output())),
                             {(str(rank), "7 right") for rank in range(6)}, job.output())


class ExitOnceOut(Exits):
    def test_a_process_that_has_been_told_that_it_is_out_needs_no_exit_handlers(self):
        self.expect_a_restore()


class ExitAtTheError(Exits):
    def test(self):
        self.expect_a_restore("unasked")


if __name__ == "__main__":
    unittest.main()
