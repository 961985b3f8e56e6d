"""Time levels are chosen by the step's number. What a restart could not repeat is an error, in a run with no fault too."""
import itertools
import os
import unittest
from unittest import mock

from programs_test import WithFolder, script, start


class Stencil(unittest.TestCase):
    """Two ranks make nine steps, and save step 5. The keywords are lines of the program."""

    def run_job(self, crash=None, *, set_up="field = grid.add_field(u, 1)", state="u=u", at_start="pass", before_the_step="pass",
                call="checkpoint.step(step)", exchange="grid.exchange(u[step])", now="u[step]", after="pass",
                fault="halyard.rank() == 1 and os._exit(9)"):
        job = self.enterContext(start(2, script(f"""
            halyard.init(resilient=True)
            grid = halyard.Grid(2, periodic=True)
            u = a, b = halyard.Levels(np.array([0, 1, 0]), np.zeros(3, int))
            {set_up}
            grid.commit()
            state = dict({state})
            checkpoint = halyard.Checkpoint(state, interval_steps=5)
            def work(first):
                {at_start}
                for step in range(first, 9):
                    {before_the_step}
                    {call}
                    checkpoint.wait()
                    halyard.world.barrier()
                    if (halyard.incarnation(), step) == (0, {crash}):
                        {fault}
                    {exchange}
                    u[step + 1][1] = {now}[0] + 2 * {now}[1] + step
                    {after}
            checkpoint.run(work)
            print(u[9][1])
            """), restarts=0 if crash is None else 2))
        return job.finish(), job

    def assert_right(self, crashes=(3, 6, 7), wanted=24599, **lines):
        for crash in crashes:
            with self.subTest(crash=crash, **lines):
                status, job = self.run_job(crash, **lines)
                self.assertEqual((status, job.lines), (0, [str(wanted)] * 2), job)

    def assert_refused(self, saying, **lines):
        with self.subTest(**lines):
            status, job = self.run_job(**lines)
            self.assertEqual((status, job.lines), (1, []), job)
            self.assertRegex("\n".join(job.errors), saying)


class LevelsByTheStep(Stencil):
    TWO_FIELDS = "fields = fa, fb = grid.add_field(a, 1), grid.add_field(b, 1)"

    def test_chosen_after_the_step(self):
        self.assert_right()

    def test_chosen_after_a_save(self):
        self.assert_right([3], after="step == 2 and checkpoint.save(3)")
        self.assert_right([4], call="checkpoint.step(step); step == 3 and checkpoint.save(step)")
        self.assert_right(call="if step % 5 == 0: checkpoint.save(step)")

    def test_exchanged_before_the_step(self):
        self.assert_right(before_the_step="grid.exchange(u[step])", exchange="pass")

    def test_read_before_the_step(self):
        self.assert_right(before_the_step="cell = u[step][1]", exchange="pass", now="[cell, cell]")

    def test_bound_in_each_step(self):
        self.assert_right(exchange="field.bind(u[step]); grid.exchange()")

    def test_each_with_a_field_of_its_own(self):
        for given in "fields[step % 2]", "fa if fa.array is u[step] else fb", "u[step]", "":
            self.assert_right([6, 7], set_up=self.TWO_FIELDS, exchange=f"grid.exchange({given})")

    def test_a_field_chosen_by_its_first_array_when_no_process_survives(self):
        self.assert_right([6], set_up=self.TWO_FIELDS, exchange="grid.exchange(fa if u[step] is a else fb)", fault="raise OSError")

    def test_partly_filled_at_the_start(self):
        self.assert_right([2, 3], set_up="grid.add_field(u, 1); a[:] = 0, 0, 7; b[1] = 1", before_the_step="if step == 0: a[1] = 1")

    def test_filled_again_at_a_step_that_is_saved(self):
        self.assert_right(before_the_step="if step == 5: u[5][1], u[6][1] = 301, 0")

    def test_written_like_the_other_level_after_a_restore(self):
        self.assert_right([6, 7], wanted=8237, at_start="if first == 5: u[5][1] = u[4][1]")

    def test_three_in_one_array_that_the_state_has_too(self):
        for state in "u=u, whole=whole", "whole=whole, u=u":
            self.assert_right([6, 7], set_up="whole = np.array([a, b, b]); u = halyard.Levels(*whole); grid.add_field(u, 1)", state=state)


class LikeFields(unittest.TestCase):
    def test_a_restore_binds_none(self):
        """One line makes the fields. After the restart it makes one fewer, and another of their arrays is in the state."""
        with start(2, script("""
            halyard.init(resilient=True)
            def field_of(array, is_used):
                grid = halyard.Grid(2, periodic=True)
                field = grid.add_field(array, 1)
                if is_used:
                    grid.commit()
                return grid, field
            arrays = [np.ones(3, int) for _ in range(3 - halyard.incarnation())]
            grids, fields = zip(*map(field_of, arrays, [True, True, False]))
            now = arrays[1 - halyard.incarnation()]
            checkpoint = halyard.Checkpoint(dict(now=now), interval_steps=5)
            def work(first):
                assert fields[0].array is arrays[0]
                for step in range(first, 10):
                    checkpoint.step(step)
                    checkpoint.wait()
                    halyard.world.barrier()
                    if (halyard.rank(), halyard.incarnation(), step) == (1, 0, 7):
                        os._exit(9)
                    grids[1].exchange(now)
                    now[1] += now[0]
            checkpoint.run(work)
            print(now[1])
            """), restarts=1) as job:
            self.assertEqual((job.finish(), job.lines), (0, ["1024"] * 2), job)


class SymmetricLevelsInTheState(WithFolder):
    """Each step puts into the peer's next level. Step 5 is saved, and rank 1 is killed once, at an even or an odd step."""
    SMALL_HEAP = "os.environ['HALYARD_HEAP_SIZE'] = '64MiB'"

    def run_job(self, crash, *, before_init="pass", set_up="pass", more="pass", last=12,
                move="halyard.put(u[step + 1], u[step] + 1, 1 - halyard.rank())", **options):
        with start(2, script(f"""
            {before_init}
            halyard.init(resilient=True)
            {set_up}
            u = halyard.Levels(halyard.zeros((1, 1), int), halyard.zeros((1, 1), int))
            state = dict(u=u)
            {more}
            checkpoint = halyard.Checkpoint(state, interval_steps=5, **{options})
            def work(first):
                for step in range(first, {last}):
                    checkpoint.step(step)
                    checkpoint.wait()
                    halyard.world.barrier()
                    if (halyard.rank(), halyard.incarnation(), step) == (1, 0, {crash}):
                        os._exit(9)
                    {move}
                    halyard.world.barrier()
            checkpoint.run(work)
            print(u[{last}][0, 0])
            """), restarts=1) as job:
            self.assertEqual((job.finish(), job.lines), (0, [str(last)] * 2), job)

    def test_may_be_read_by_the_peer_instead(self):
        for crash in 6, 7:
            self.run_job(crash, move="u[step + 1][:] = halyard.get(u[step], 1 - halyard.rank()) + 1")

    def test_may_each_have_a_view_there_too(self):
        for crash in 6, 7:
            self.run_job(crash, more="state.update(flat=halyard.Levels(*(level.reshape(-1) for level in u)))")

    def test_a_replacement_may_have_a_smaller_heap(self):
        for crash in 6, 7:
            begun = str(self.folder / str(crash))
            self.run_job(crash, before_init=f"if os.path.exists({begun!r}): {self.SMALL_HEAP}",
                         more=f"open({begun!r}, 'w').close()")

    def test_a_job_that_resumes_may_have_put_them_elsewhere(self):
        changes = dict(before_init=self.SMALL_HEAP), dict(set_up="other = halyard.zeros(1000)")
        for number, (crash, change) in enumerate(itertools.product((6, 7), changes)):
            directory = str(self.folder / str(number))
            self.run_job(None, last=6, directory=directory)
            with mock.patch.dict(os.environ, HALYARD_SAME_WORK="on"):  # code that is given with -c is known by its text
                self.run_job(crash, directory=directory, **change)


class ReboundEntries(Stencil):
    CURE = r"ValueError: the state's 'a' has been rebound.*a\[\.\.\.\] = .*halyard\.Levels"

    def test_raise_at_the_next_step(self):
        for rebind in "state.update(a=b, b=a)", "state['a'] = a + 1", "state['a'] = 0":
            self.assert_refused(self.CURE, state="a=a, b=b", after=f"assert step == 0; {rebind}")

    def test_or_at_the_next_save_or_restore(self):
        for call in "save(1)", "restore()":
            self.assert_refused(self.CURE, state="a=a, b=b", after=f"state.update(a=b, b=a); checkpoint.{call}; print('went on')")

    def test_and_go_on_raising_when_they_have_been_put_back(self):
        self.assert_refused(self.CURE, state="a=a, b=b", at_start="import unittest; state['a'] = b; "
                            "unittest.TestCase().assertRaises(ValueError, checkpoint.step, 0); state['a'] = a")

    def test_so_does_an_entry_that_comes_or_goes(self):
        for change in "state['more'] = a", "del state['u']":
            self.assert_refused("all its entries before", after=change)

    def test_a_level_can_be_changed_but_not_replaced(self):
        self.assert_right([None], after="u[step] += 1")
        self.assert_refused("a level cannot be replaced", after="u[step] = u[step] + 1")

    def test_levels_must_be_alike_and_apart(self):
        for arrays, saying in ("a, a", "share memory"), ("a, b[1:]", "same shape"), ("", "one array for each"), ("[a, b]", "NumPy array"):
            self.assert_refused(saying, set_up=f"halyard.Levels({arrays})")


class ExchangedArrays(Stencil):
    CURE = r"ValueError: .*grid\.exchange\(u\[step\]\)"
    ONE_ARRAY = "field = grid.add_field(a, 1)"

    def test_need_no_bind_though_the_program_swaps_or_copies_them(self):
        self.assert_right([None], set_up=self.ONE_ARRAY, at_start="own = [a, b]", exchange="grid.exchange(own[0])", after="own.reverse()")
        self.assert_right(set_up=self.ONE_ARRAY, exchange="copy = u[step] + 0; grid.start(copy); grid.wait()", now="copy")

    def test_each_finds_its_own_among_like_fields(self):
        self.assert_right(set_up="v = halyard.Levels(a + 0, b + 0); grid.add_field(v, 1); grid.add_field(u, 1)",
                          exchange="v[step][1] = -1; grid.exchange(*[u[step], v[step]][::1 - 2 * halyard.rank()])")

    def test_a_field_of_levels_must_be_told_which(self):
        for call in "grid.exchange()", "grid.start(field)", "field.gather()", "field.array":
            self.assert_refused(self.CURE, exchange=call)

    def test_so_must_one_that_has_exchanged_another_array(self):
        self.assert_refused(self.CURE, set_up=self.ONE_ARRAY, exchange="grid.exchange(b); grid.exchange()")

    def test_a_bind_that_a_restart_would_lose_does_not_outlast_its_step(self):
        for first in "a", "a + 0":
            self.assert_refused(self.CURE, set_up=f"field = grid.add_field({first}, 1)", exchange="grid.exchange()",
                                after="field.bind(u[step + 1])")

    def test_one_that_fits_no_field_or_several_is_refused(self):
        self.assert_refused("no field of this grid", exchange="grid.exchange(np.zeros(3))")
        self.assert_refused("must be a NumPy array, not Levels", exchange="grid.exchange(u)")
        self.assert_refused("several fields", set_up=LevelsByTheStep.TWO_FIELDS, exchange="grid.exchange(a + 0)")

    def test_so_are_two_of_one_field(self):
        for arrays in "a, b", "b, a":
            self.assert_refused("one array of each field", exchange=f"grid.exchange({arrays})")


if __name__ == "__main__":
    unittest.main()
