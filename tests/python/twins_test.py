"""Checkpoint objects with the same memory are known by their names, whatever a restarted program skips or reorders."""
import textwrap
import unittest

from programs_test import script, start

PRELUDE = """
    import contextlib, signal
    halyard.init(resilient=True)
    arrays = [np.zeros(3, int) for _ in range(3)]
    def make(index):
        return halyard.Checkpoint(dict(u=arrays[index]), name=str(index))
    def save(index, checkpoint):
        with contextlib.suppress(halyard.NoCheckpoint):
            checkpoint.restore()
        arrays[index][:] = index + 1
        checkpoint.save(5)
        checkpoint.wait()
        return checkpoint
    def restore(index, checkpoint):
        try:
            checkpoint.restore()
            outcome = arrays[index][0]
        except halyard.NoCheckpoint:
            outcome = "none"
        if halyard.rank() == 0:
            print(outcome)
    """


class Case(unittest.TestCase):
    def outcomes(self, first, then):
        """Object I saves I + 1 in `first`. One rank then pauses, the other resigns, and the next incarnation runs `then`."""
        with start(2, script(textwrap.indent(textwrap.dedent(PRELUDE), " " * 12) + f"""
            if halyard.incarnation() == 0:
                {first}
                halyard.world.barrier()
                if halyard.rank() == 1:
                    os.kill(os.getpid(), signal.SIGSTOP)
                halyard.world.barrier()
            {then}
            """), restarts=2) as job:
            self.assertEqual(job.finish(), 0, job)
            return job.lines


class Twins(Case):
    TOGETHER = "a, b = make(0), make(1); save(0, a); save(1, b)"

    def test_those_that_are_made_together_may_be_restored_in_any_order(self):
        self.assertEqual(self.outcomes(self.TOGETHER, "a, b = make(0), make(1); restore(1, b); b.save(6); b.wait(); restore(0, a)"),
                         ["2", "1"])

    def test_or_be_made_in_another_order(self):
        self.assertEqual(self.outcomes(self.TOGETHER, "b, a = make(1), make(0); restore(0, a)"), ["1"])

    def test_one_does_not_get_the_state_of_another_that_is_skipped(self):
        self.assertEqual(self.outcomes(self.TOGETHER, "restore(1, make(1))"), ["2"])
        self.assertEqual(self.outcomes("save(0, make(0))", "restore(1, make(1))"), ["none"])

    def test_nor_does_later_work_get_that_of_the_work_which_was_interrupted(self):
        self.assertEqual(self.outcomes("save(0, make(0)).close(); save(1, make(1))", "restore(1, make(1)); restore(2, make(2))"),
                         ["2", "none"])

    def test_nor_does_one_take_the_place_of_another_that_is_closed(self):
        self.assertEqual(self.outcomes("x, a, b = make(2), make(0), make(1); x.close(); save(0, a); save(1, b)",
                                       "a, b, x = make(0), make(1), make(2); a.close(); restore(1, b); restore(2, x)"), ["2", "none"])

    def test_one_that_had_not_saved_does_not_supersede_the_other(self):
        self.assertEqual(self.outcomes("a, b = make(0), make(1); save(0, a); restore(1, b)",
                                       "a, b = make(0), make(1); restore(1, b); restore(0, a)"), ["none", "none", "1"])

    def test_two_with_one_name_are_refused_with_no_fault(self):
        for first in "save(0, twin(0))", "save(0, twin(0)).close()":
            with self.subTest(first), start(2, script(PRELUDE + f"""
    twin = lambda index: halyard.Checkpoint(dict(u=arrays[index]))
    {first}
    restore(1, twin(1))
    """)) as job:
                self.assertEqual((job.finish(), job.lines), (1, []), job)
                self.assertIn("give each its own name", "".join(job.errors))


if __name__ == "__main__":
    unittest.main()
