"""Mistakes with time levels end in an error, and the right programs that are most like them do not."""
import itertools
import unittest

from programs_test import WithFolder, script, start


class Case(unittest.TestCase):
    def outcome(self, text, restarts=0):
        """What both ranks printed, or the errors of a job that failed."""
        with start(2, script(text), restarts) as job:
            return "".join(job.errors) if job.finish() else job.lines


class SymmetricLevels(Case):
    """Rank 1 is killed once, and only one rank names the other's arrays."""

    def after_a_failure(self, step, *, crash, interval=4, spare="halyard.zeros(1, int)", first="halyard.zeros(1, int)",
                        set_up="", more=""):
        return self.outcome(f"""
            halyard.init(resilient=True)
            {set_up}
            rank, first_array = halyard.rank(), {first}
            state, spare = dict(u=first_array), [{spare}]
            {more}
            checkpoint = halyard.Checkpoint(state, interval_steps={interval})
            def advance(values):
                spare[0][:] = values + 1
                state["u"], spare[0] = spare[0], state["u"]
            def work(first):
                for step in range(first, 12):
                    checkpoint.step(step)
                    checkpoint.wait()
                    halyard.world.barrier()
                    if (rank, halyard.incarnation(), step) == (1, 0, {crash}):
                        os._exit(9)
                    halyard.world.barrier()
                    {step}
                halyard.world.barrier()
            checkpoint.run(work)
            print(state["u"][0])
            """, restarts=1)

    def test_a_get_of_a_level_that_has_another_role_at_the_peer_is_an_error(self):
        self.assertIn("every symmetric level", self.after_a_failure(
            "advance(halyard.get(state['u'], 0) if rank else state['u'])", crash=9))

    def test_so_is_a_put_by_a_survivor_into_a_replacements_spare(self):
        self.assertIn("every symmetric level", self.after_a_failure(
            "advance(state['u']) if rank else (halyard.put(spare[0], state['u'] + 1, 1), advance(state['u']))",
            crash=11, interval=11))

    def test_so_is_a_get_of_a_level_that_swaps_with_a_private_one(self):
        for crash in 1, 9:
            self.assertIn("every symmetric level", self.after_a_failure(
                "advance(halyard.get(state['u'], 0) if rank and step % 2 == 0 else state['u'])",
                crash=crash, spare="np.zeros(1, int)"))

    def test_levels_that_no_peer_names_may_be_left_out(self):
        self.assertEqual(self.after_a_failure("advance(state['u'])", crash=9), ["12"] * 2)

    def test_a_replacement_may_leave_out_a_block_that_was_freed(self):
        temporary = "halyard.incarnation() or halyard.free(halyard.zeros(4))"
        registered = "(lambda array: halyard.register(array) or array)(np.zeros(1, int))"
        for level in "halyard.zeros(1, int)", registered:
            self.assertEqual(self.after_a_failure(
                "state['v'][:] = halyard.get(state['u'], 1 - rank) + 1; state.update(u=state['v'], v=state['u'])", crash=9,
                set_up=temporary, first=level, spare=level, more="state['v'] = spare[0]"), ["12"] * 2)
        self.assertEqual(self.after_a_failure("advance(state['u'])", crash=9, set_up=temporary, first="np.zeros(1, int)",
                                              spare="np.zeros(1, int)"), ["12"] * 2)

    def test_an_array_that_has_left_the_state_may_be_put_to(self):
        self.assertEqual(self.after_a_failure(
            "state['u'] = state['u'] + 1; halyard.world.barrier(); halyard.put(first_array, state['u'], 1 - rank); "
            "halyard.world.barrier(); state['u'] = first_array.copy()", crash=2), ["12"] * 2)


class SymmetricLevelsInTheState(WithFolder):
    """Each step puts into the peer's next level. Step 5 is saved, and rank 1 is killed once, before or after a swap."""
    SMALL_HEAP = "os.environ['HALYARD_HEAP_SIZE'] = '64MiB'"

    def run_job(self, crash, *, before_init="pass", set_up="pass", more="pass", last=12, **options):
        with start(2, script(f"""
            {before_init}
            halyard.init(resilient=True)
            {set_up}
            state = dict(u=halyard.zeros((1, 1), int), new=halyard.zeros((1, 1), int))
            {more}
            checkpoint = halyard.Checkpoint(state, interval_steps=5, **{options})
            def work(first):
                for step in range(first, {last}):
                    checkpoint.step(step)
                    checkpoint.wait()
                    halyard.world.barrier()
                    if (halyard.rank(), halyard.incarnation(), step) == (1, 0, {crash}):
                        os._exit(9)
                    halyard.put(state["new"], state["u"] + 1, 1 - halyard.rank())
                    halyard.world.barrier()
                    state.update(u=state["new"], new=state["u"])
                    if "flat_u" in state:
                        state.update(flat_u=state["flat_new"], flat_new=state["flat_u"])
            checkpoint.run(work)
            print(state["u"][0, 0])
            """), restarts=1) as job:
            self.assertEqual((job.finish(), job.lines), (0, [str(last)] * 2), job)

    def test_may_each_have_a_view_there_too(self):
        for crash in 6, 7:
            self.run_job(crash, more="state.update(flat_u=state['u'].reshape(-1), flat_new=state['new'].reshape(-1))")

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
            self.run_job(crash, directory=directory, **change)


class ForgottenBinds(Case):
    def steps(self, step, ending):
        return self.outcome(f"""
            import ctypes
            halyard.init()
            grid = halyard.Grid(4, periodic=True)
            class Model:
                def __init__(self):
                    self.u = np.ones(4)
                    self.field = grid.add_field(self.u, 1)
                    grid.commit()
                    grid.exchange()
            model = Model()
            for step in range(6):
                {step}
            {ending}
            print("done")
            """)

    def test_a_new_array_that_is_bound_only_for_the_result_is_an_error(self):
        for ending in ("model.field.bind(model.u); model.field.gather()", "model.field.gather()",
                       "model.field.bind(model.u); grid.exchange(); model.field.array"):
            with self.subTest(ending):
                self.assertIn("field.bind", self.steps("grid.exchange(); model.u = model.u + 1", ending))

    def test_a_program_may_exchange_an_array_that_it_has_let_go_of(self):
        for step, ending in (("model.u = None; grid.exchange()", "pass"),
                             ("model.u = None; grid.exchange()", "model.field.bind(np.ones(4)); model.field.gather()"),
                             ("at = at if step else ctypes.c_double.from_address(model.u.ctypes.data + 8); "
                              "model.u = np.ones(4); at.value += 1; grid.exchange()", "pass"),
                             ("grid.exchange(); model.u = model.u + 1", "model.field.array")):
            with self.subTest(step=step, ending=ending):
                self.assertEqual(self.steps(step, ending), ["done"] * 2)


if __name__ == "__main__":
    unittest.main()
