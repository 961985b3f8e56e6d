"""Programs whose followed pointers swap, and which lose a rank. See swapping.c."""
import unittest

from harness import LoopbackJob, test_program


class Swapping(unittest.TestCase):
    def outcome(self, *arguments):
        with LoopbackJob(["run"], ["-n", 2, "--restarts", 1, "--", test_program("checkpoint_swapping"), *arguments]) as job:
            return job.finish(), sorted(job.lines)

    def expect_the_undisturbed_result(self, program):
        undisturbed = self.outcome(program, "undisturbed")
        self.assertEqual(undisturbed[0], 0, undisturbed)
        self.assertEqual(self.outcome(program), undisturbed)

    def test_levels_that_a_skipped_shot_left_swapped_give_no_wrong_result(self):
        self.expect_the_undisturbed_result("skipped-shot")

    def test_nor_do_symmetric_levels_that_peers_read(self):
        self.expect_the_undisturbed_result("symmetric")

    def test_nor_does_a_failure_in_the_middle_of_a_swap(self):
        self.expect_the_undisturbed_result("mid-swap")


if __name__ == "__main__":
    unittest.main()
