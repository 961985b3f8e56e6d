"""Checkpoint objects that have the same options and memory, in a group whose members are all replaced."""
import textwrap
import unittest

from programs_test import script, start

PRELUDE = """
    import contextlib, signal
    halyard.init(resilient=True)
    arrays = [np.zeros(3, int) for _ in range(3)]
    def make(index):
        return halyard.Checkpoint(dict(u=arrays[index]))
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
        except halyard.NoCheckpoint as error:
            outcome = "unknown" if "its own name" in str(error) else "none"
        if halyard.rank() == 0:
            print(outcome)
    """


class Case(unittest.TestCase):
    def outcomes(self, first, then):
        """Object I saves I + 1 in `first`. One rank then pauses, the other resigns, and their replacements run `then`."""
        with start(2, script(textwrap.indent(textwrap.dedent(PRELUDE), " " * 12) + f"""
            if halyard.incarnation() == 0:
                {first}
                halyard.world.barrier()
                if halyard.rank() == 1:
                    os.kill(os.getpid(), signal.SIGSTOP)
                halyard.world.barrier()
            halyard.world.recover()
            {then}
            """), restarts=2) as job:
            self.assertEqual(job.finish(), 0, job)
            return job.lines


class Twins(Case):
    TOGETHER = "a, b = make(0), make(1); save(0, a); save(1, b)"

    def test_those_that_are_made_together_may_be_restored_in_any_order(self):
        self.assertEqual(self.outcomes(self.TOGETHER, "a, b = make(0), make(1); restore(1, b); b.save(6); b.wait(); restore(0, a)"),
                         ["2", "1"])

    def test_one_does_not_get_the_state_of_another_that_the_replacements_skip(self):
        self.assertEqual(self.outcomes(self.TOGETHER, "restore(1, make(1))"), ["unknown"])

    def test_nor_does_later_work_get_that_of_the_work_which_was_interrupted(self):
        self.assertEqual(self.outcomes("save(0, make(0)).close(); save(1, make(1))", "restore(1, make(1)); restore(2, make(2))"),
                         ["unknown", "unknown"])

    def test_nor_do_twins_change_places_if_one_other_object_is_skipped_and_another_is_made(self):
        other = "halyard.Checkpoint(dict(v=arrays[2]))"
        self.assertEqual(self.outcomes(f"save(2, {other}).close(); {self.TOGETHER}", f"a, b, y = make(0), make(1), {other}; restore(1, b)"),
                         ["unknown"])

    def test_nor_if_another_object_is_made_before_them_in_place_of_after(self):
        other = "halyard.Checkpoint(dict(v=arrays[2]))"
        self.assertEqual(self.outcomes(f"a, b, x = make(0), make(1), {other}; save(0, a); save(1, b)",
                                       f"x, a, b = {other}, make(0), make(1); restore(0, a)"), ["unknown"])
        self.assertEqual(self.outcomes(f"a, b, x = make(0), make(1), {other}; save(0, a); save(1, b)",
                                       f"x, a, b = {other}, make(0), make(1); restore(2, x); restore(0, a)"), ["none", "unknown"])
        self.assertEqual(self.outcomes(f"a, b, x = make(0), make(1), {other}; x.close(); save(0, a); save(1, b)",
                                       f"x, a, b = {other}, make(0), make(1); x.close(); restore(0, a)"), ["unknown"])

    def test_nor_if_only_one_of_them_had_saved(self):
        other = "halyard.Checkpoint(dict(v=arrays[2]))"
        outcomes = self.outcomes(f"a, b, x = make(0), make(1), {other}; x.close(); restore(0, a); save(1, b)",
                                 f"x, a, b = {other}, make(0), make(1); x.close(); restore(0, a)")
        self.assertEqual(outcomes[-1], "unknown")

    def test_one_that_is_known_to_be_no_twin_may_stand_before_them(self):
        work = "x = halyard.Checkpoint(dict(v=arrays[2])); {0}(2, x); a, b = make(0), make(1); {0}(0, a); {0}(1, b)"
        self.assertEqual(self.outcomes(work.format("save"), work.format("restore")), ["3", "1", "2"])

    def test_an_object_with_other_memory_is_no_twin_and_may_be_skipped(self):
        self.assertEqual(self.outcomes("save(0, halyard.Checkpoint(dict(v=arrays[0]))); save(1, make(1))", "restore(1, make(1))"),
                         ["2"])

    def test_or_be_made_in_another_order_or_later(self):
        other = "halyard.Checkpoint(dict(v=arrays[2]))"
        self.assertEqual(self.outcomes(f"a, x = make(0), {other}; save(0, a); save(2, x)",
                                       f"x, a = {other}, make(0); restore(0, a); restore(2, x)"), ["1", "3"])
        self.assertEqual(self.outcomes(f"{self.TOGETHER}; save(2, {other}).close()",
                                       "a, b = make(0), make(1); restore(0, a); restore(1, b)"), ["1", "2"])


class TwinsAmongOthers(Case):
    OTHER = "halyard.Checkpoint(dict(v=arrays[2]))"

    def repeated(self, work):
        return self.outcomes(work.format("save"), work.format("restore"))

    def test_an_object_may_be_made_between_their_restores(self):
        self.assertEqual(self.repeated(f"a, b = make(0), make(1); {{0}}(0, a); x = {self.OTHER}; {{0}}(1, b)"), ["1", "2"])

    def test_one_that_has_no_memory_yet_may_stand_beside_them(self):
        self.assertEqual(self.repeated(f"x, a, b = {self.OTHER}, make(0), make(1); {{0}}(0, a); {{0}}(1, b); {{0}}(2, x)"), ["1", "2", "3"])

    def test_two_others_may_change_places_around_them(self):
        others = self.OTHER, self.OTHER.replace("v=", "w=")
        self.assertEqual(self.outcomes("x, a, b, y = {}, make(0), make(1), {}; save(0, a); save(1, b)".format(*others),
                                       "y, a, b, x = {1}, make(0), make(1), {0}; restore(0, a); restore(1, b)".format(*others)), ["1", "2"])

    def test_one_that_was_finished_and_closed_need_not_be_restored(self):
        self.assertEqual(self.outcomes("a, b = make(0), make(1); save(0, a).close(); save(1, b)", "a, b = make(0), make(1); restore(1, b)"),
                         ["2"])

    def test_one_that_was_never_restored_does_not_get_the_state_of_the_other(self):
        self.assertEqual(self.outcomes("a, b = make(0), make(1); save(0, a)", "a, b = make(0), make(1); restore(1, b); restore(0, a)"),
                         ["none", "1"])

    def test_one_that_had_not_saved_does_not_supersede_the_other(self):
        outcomes = self.outcomes("a, b = make(0), make(1); save(0, a); restore(1, b)", "a, b = make(0), make(1); restore(1, b); restore(0, a)")
        self.assertEqual(outcomes[-2:], ["none", "1"])


class SkippedOnlyObject(Case):
    def test(self):
        self.assertNotEqual(self.outcomes("save(0, make(0))", "restore(1, make(1))"), ["1"], "a wrong result in silence")


class TwinsInAnotherOrder(Case):
    def test(self):
        self.assertNotEqual(self.outcomes(Twins.TOGETHER, "b, a = make(1), make(0); restore(0, a)"), ["2"], "a wrong result in silence")


class OtherInAClosedTwinsPlace(Case):
    BEFORE = ""

    def test(self):
        other = TwinsAmongOthers.OTHER
        for x_closed, a_closed in ("x.close()", "a.close()"), ("pass", "pass"):
            outcomes = self.outcomes(f"{self.BEFORE}x, a, b = {other}, make(0), make(1); {x_closed}; save(0, a); save(1, b)",
                                     f"{self.BEFORE}a, b, x = make(0), make(1), {other}; {a_closed}; restore(1, b)")
            self.assertNotEqual(outcomes, ["1"], "a wrong result in silence")
            self.assertEqual(outcomes, ["unknown"])


class OtherWithNoShapeInATwinsPlace(OtherInAClosedTwinsPlace):
    """The calls are those of a C program that gives each object its memory only just before its restore."""
    BEFORE = "halyard._library.lib.halyard_checkpoint_set_shape = lambda *_: 0; "


if __name__ == "__main__":
    unittest.main()
