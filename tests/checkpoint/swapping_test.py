"""Programs whose followed pointers swap, and which lose a rank. See swapping.c."""
import unittest

from harness import LoopbackJob, test_program


class Case(unittest.TestCase):
    def outcome(self, *arguments):
        with LoopbackJob(["run"], ["-n", 2, "--restarts", 1, "--", test_program("checkpoint_swapping"), *arguments]) as job:
            return job.finish(), sorted(job.lines)

    def is_refused(self, program, reason):
        """Otherwise it ends as if nobody had been killed."""
        undisturbed, (status, lines) = self.outcome(program, "undisturbed"), self.outcome(program)
        self.assertEqual(undisturbed[0], 0, undisturbed)
        if status != 0 and any(reason in line for line in lines):
            return True
        self.assertEqual((status, lines), undisturbed)
        return False


class Swapping(Case):
    def test_levels_that_a_skipped_shot_left_swapped_give_no_wrong_result(self):
        self.is_refused("skipped-shot", "another time level")


class SwappedSymmetricLevels(Case):
    def test(self):
        self.assertFalse(self.is_refused("symmetric", "another time level"), "the job did not finish")


class PointersOnOneArray(Case):
    def test(self):
        self.assertFalse(self.is_refused("mid-swap", "one array"), "the job did not finish")


if __name__ == "__main__":
    unittest.main()
