"""A restore gives back exactly the state, however the program holds its arrays."""
import os
import unittest
from pathlib import Path

from programs_test import PYTHON, WithFolder, script, start

RANDOM_PROGRAM = Path(__file__).with_name("random_program.py")


class Restores(WithFolder):
    def lines_of(self, ranks, command, restarts=0):
        with start(ranks, command, restarts) as job:
            self.assertEqual(job.finish(), 0, job)
            return job.lines

    def test_a_closed_checkpoint_lets_go_of_its_state_with_no_collection(self):
        self.assertEqual(self.lines_of(1, script("""
            import gc, weakref
            gc.disable()
            halyard.init(resilient=True)
            def shot():
                cells = np.zeros(8)
                checkpoint = halyard.Checkpoint(dict(cells=cells))
                checkpoint.run(checkpoint.step)
                checkpoint.close()
                return weakref.ref(cells)
            print(shot()())
            """)), ["None"])

    def test_a_put_that_lands_during_the_first_restore_is_in_the_initial_state(self):
        self.assertEqual(self.lines_of(2, script("""
            halyard.init(resilient=True)
            word = halyard.zeros(1, np.int64)
            checkpoint = halyard.Checkpoint(dict(word=word))
            if halyard.rank() == 0:
                time.sleep(0.5)
                halyard.put(word, np.array([42]), 1)
                halyard.quiet()
            checkpoint.run(lambda step: halyard.rank() == 1 and print(word[0]))
            """)), ["42"])

    def test_the_initial_state_outlasts_a_first_call_that_failed(self):
        self.assertEqual(self.lines_of(1, script(f"""
            halyard.init(resilient=True)
            state = dict(cells=np.arange(100_000))
            checkpoint = halyard.Checkpoint(state, directory="{self.folder}/file/saved")
            open("{self.folder}/file", "w").close()
            try:
                checkpoint.run(print)
            except halyard.Error:
                os.unlink("{self.folder}/file")
            checkpoint.run(lambda step: print(state["cells"].sum()))
            """)), ["4999950000"])

    def test_so_it_does_if_a_restore_follows(self):
        self.assertEqual(self.lines_of(1, script(f"""
            halyard.init(resilient=True)
            state = dict(cells=np.arange(100_000))
            checkpoint = halyard.Checkpoint(state, directory="{self.folder}/file/saved")
            open("{self.folder}/file", "w").close()
            try:
                checkpoint.run(print)
            except halyard.Error:
                os.unlink("{self.folder}/file")
            for _ in range(2):
                print(checkpoint.restore(), state.pop("cells").sum())
            """)), ["0 4999950000"] * 2)

    def test_a_directory_of_the_format_that_ignored_the_fields_groups_is_restored(self):
        for is_older, line in (True, "0 False"), (False, "1 True"):
            self.assertEqual(self.lines_of(1, script(f"""
                halyard.init(resilient=True)
                grid = halyard.Grid(8, group=halyard.Group([0], 1))
                field, keys_of = grid.add_field(grid.zeros(1), 1), halyard._state._keys_of
                if {is_older}:
                    halyard._state._keys_of = lambda fields, spans, _: keys_of(fields, spans, grid.group)
                checkpoint = halyard.Checkpoint(dict(u=field.array), directory="{self.folder}")
                def work(first):
                    print(first, field.array.all(), flush=True)
                    if first == 0:
                        field.array[:] = 1
                        checkpoint.save(1)
                        checkpoint.wait()
                checkpoint.run(work)
                """)), [line])

    def test_a_like_grid_that_only_the_replacement_had_at_first_is_not_bound_to_the_state(self):
        self.assertEqual(self.lines_of(2, script("""
            halyard.init(resilient=True)
            def make_field():
                grid = halyard.Grid(8)
                return grid.add_field(grid.zeros(1), 1)
            solvers = make_field()
            checkpoint = halyard.Checkpoint(dict(u=solvers.array))
            if halyard.incarnation() == 0:
                try:
                    checkpoint.restore()
                except halyard.NoCheckpoint:
                    pass
            other = make_field()
            own = other.array
            if halyard.incarnation() == 0:
                try:
                    checkpoint.save(1)
                    checkpoint.wait()
                    if halyard.rank() == 1:
                        os.kill(os.getpid(), 9)
                    halyard.world.barrier()
                except halyard.PeerFailed:
                    pass
            halyard.world.recover()
            print(checkpoint.restore(), other.array is own)
            checkpoint.wait()
            """), restarts=1), ["1 True"] * 2)

    def test_like_fields_that_work_which_was_skipped_had_swapped_keep_their_own_entries(self):
        for has_left_a_grid in False, True:
            self.assertEqual(self.lines_of(2, script(f"""
                halyard.init(resilient=True)
                grid, is_original = halyard.Grid(8), halyard.incarnation() == 0
                state = dict(u=grid.zeros(1), v=grid.zeros(1))
                one, other = grid.add_field(state["u"], 1), grid.add_field(state["v"], 1)
                if is_original:
                    one.bind(state["v"]), other.bind(state["u"])
                if is_original and {has_left_a_grid}:
                    halyard.Grid(8).add_field(grid.zeros(1), 1)
                checkpoint = halyard.Checkpoint(state)
                def work(first):
                    if first == 0:
                        checkpoint.save(1)
                        checkpoint.wait()
                        if halyard.rank() == 1:
                            os.kill(os.getpid(), 9)
                        halyard.world.barrier()
                    return one.array is state["v"] and other.array is state["u"]
                print(checkpoint.run(work))
                """), restarts=1), ["True"] * 2)

    def test_shots_on_two_groups_keep_their_own_fields_in_whichever_order_their_threads_made_them(self):
        self.assertEqual(self.lines_of(2, script("""
            halyard.init(resilient=True)
            groups, fields = [halyard.Group(range(2), tag) for tag in (1, 2)], {}
            for number in (1, 0) if halyard.incarnation() else (0, 1):
                grid = halyard.Grid(8, group=groups[number])
                fields[number] = grid.add_field(grid.zeros(1), 1)
            own, other = fields[0].array, fields[1].array
            checkpoint = halyard.Checkpoint(dict(u=own), group=groups[0])
            def work(first):
                if first == 0:
                    checkpoint.save(1)
                    checkpoint.wait()
                    groups[0].barrier()
                    if halyard.rank() == 1:
                        os._exit(9)
                    groups[0].barrier()
            checkpoint.run(work)
            print(fields[0].array is own, fields[1].array is other)
            halyard.world.recover()
            """), restarts=1), ["True True"] * 2)

    def test_an_object_that_code_in_c_has_made_refuses_two_pointers_to_one_array(self):
        self.assertEqual(self.lines_of(1, script("""
            from halyard._library import ffi, lib
            halyard.init(resilient=True)
            made, step, levels = ffi.new("halyard_checkpoint*"), ffi.new("uint64_t*"), ffi.new("uint64_t[]", [1, 2])
            pointers = ffi.new("void*[]", [levels, levels + 1])
            lib.halyard_checkpoint_create(halyard.world._handle, ffi.NULL, made)
            for index, name in enumerate((b"now", b"next")):
                lib.halyard_checkpoint_add_pointer(made[0], name, pointers + index, 8)
            lib.halyard_checkpoint_restore(made[0], step)
            assert not lib.halyard_checkpoint_save(made[0], 1) and not lib.halyard_checkpoint_wait(made[0])
            pointers[1] = pointers[0]
            print(lib.halyard_checkpoint_restore(made[0], step) == lib.HALYARD_INVALID_ARGUMENT)
            lib.halyard_checkpoint_destroy(made[0])
            """)), ["True"])

    def test_a_run_that_follows_an_exception_finishes_the_work(self):
        for who in "True", "halyard.rank() == 1":
            self.assertEqual(self.lines_of(3, script(f"""
                halyard.init(resilient=True)
                state, faults = dict(count=np.zeros(1, int)), [OSError()]
                checkpoint = halyard.Checkpoint(state, interval_steps=5)
                def work(first):
                    for step in range(first, 20):
                        checkpoint.step(step)
                        halyard.world.barrier()
                        state["count"] += 1
                        if step == 12 and faults and {who}:
                            raise faults.pop()
                try:
                    checkpoint.run(work)
                except OSError:
                    checkpoint.run(work)
                print(state["count"][0])
                """)), ["20"] * 3)

    def results_after_a_failure(self, set_up, step, result):
        return self.lines_of(2, script(f"""
            import types
            class Measured(np.ndarray):
                def __array_finalize__(self, model):
                    assert self.size, "it may have rules of its own"
                    self.unit = getattr(model, "unit", None)
            halyard.init(resilient=True)
            {set_up}
            checkpoint = halyard.Checkpoint(state, interval_steps=2)
            def work(first):
                for step in range(first, 4):
                    checkpoint.step(step)
                    checkpoint.wait()
                    halyard.world.barrier()
                    if (halyard.rank(), halyard.incarnation(), step) == (1, 0, 3):
                        os._exit(9)
                    {step}
            checkpoint.run(work)
            print({result})
            """), restarts=1)

    def test_an_entry_that_is_replaced_keeps_its_class(self):
        self.assertEqual(self.results_after_a_failure(
            "state = dict(m=np.matrix([[1, 1], [0, 1]]), u=np.zeros(1).view(Measured)); state['u'].unit = 'Pa'",
            "state.update(m=state['m'] * state['m'], u=state['u'] + 1)",
            "state['m'][0, 1], state['u'][0], getattr(state['u'], 'unit', None)"), ["16 4.0 Pa"] * 2)

    def test_two_views_of_the_same_bytes_stay_in_place(self):
        self.assertEqual(self.results_after_a_failure("u = np.zeros((2, 2), int); state = dict(u=u, flat=u.reshape(-1))",
                                                      "u[1, 1] += 1", "u[1, 1], state['flat'][3], state['u'] is u"), ["4 4 True"] * 2)

    def test_a_state_that_changes_in_place_may_be_a_read_only_mapping(self):
        self.assertEqual(self.results_after_a_failure("state = types.MappingProxyType(dict(u=np.zeros(1, int)))",
                                                      "state['u'][0] += 1", "state['u'][0]"), ["4"] * 2)

    def test_the_files_of_one_package_are_refused_to_another(self):
        text = script("""
            halyard.init(resilient=True)
            checkpoint = halyard.Checkpoint(dict(u=np.ones(1)), directory="files", interval_steps=5)
            print(checkpoint.run(lambda first: [checkpoint.step(step) for step in range(first, 7)] and first))
            """)[-1]
        for package in "one", "other":
            (self.folder / package).mkdir()
            (self.folder / package / "__main__.py").write_text(text)
        python = ["env", "-C", self.folder, PYTHON]
        self.assertEqual([self.lines_of(1, [*python, *name]) for name in (["-m", "one"], ["one/"])], [["0"], ["5"]])
        for name in ["-m", "other"], ["other/__main__.py"]:
            with start(1, [*python, *name]) as job:
                self.assertNotEqual(job.finish(), 0, job)
                self.assertIn("Mismatch", "".join(job.errors))

    def symmetric_swap(self, spare, crash):
        """Two symmetric levels, of which each rank reads its peer's. A rank prints its result, or that a get was refused."""
        return self.lines_of(2, script(f"""
            halyard.init(resilient=True)
            state = dict(u=halyard.zeros(1))
            spare = {spare}
            spare["v"] = halyard.zeros(1)
            checkpoint = halyard.Checkpoint(state, interval_steps=4)
            def work(first):
                for step in range(first, 12):
                    checkpoint.step(step)
                    checkpoint.wait()
                    halyard.world.barrier()
                    if (halyard.rank(), halyard.incarnation(), step) == (1, 0, {crash}):
                        os._exit(9)
                    halyard.world.barrier()
                    try:
                        spare["v"][:] = halyard.get(state["u"], 1 - halyard.rank()) + 1
                    except halyard.InvalidArgument:
                        refused.append(step)
                    state["u"], spare["v"] = spare["v"], state["u"]
                halyard.world.barrier()
            refused = []
            checkpoint.run(work)
            print("refused" if refused else state["u"][0])
            """), restarts=1)

    def test_symmetric_levels_that_swap_get_the_same_places_at_every_rank(self):
        for crash in 9, 10:
            self.assertEqual(self.symmetric_swap("state", crash), ["12.0"] * 2)

    def test_an_entry_that_swaps_with_a_symmetric_spare_stays_symmetric(self):
        self.assertEqual(self.symmetric_swap("{}", 10), ["12.0"] * 2)

    def test_such_an_entry_is_refused_by_a_get_if_the_spare_has_its_array(self):
        self.assertIn("refused", self.symmetric_swap("{}", 9))

    def test_a_halo_objects_strips_can_be_read_after_the_job(self):
        self.assertEqual(self.lines_of(2, script("""
            halyard.init()
            halo = halyard.Halo([halyard.Edge(1 - halyard.rank(), 4)])
            outbox = halo.outbox(0)
            outbox[:] = 7
            halo.start()
            halo.wait()
            inbox = halo.inbox(0)
            halyard.finalize()
            print(inbox.sum(), outbox.sum())
            """)), ["28.0 28.0"] * 2)


class WaitTest(unittest.TestCase):
    """The package and OpenSHMEM make one wait of many short ones, whose ends must not let the members at a save go on."""
    LIBRARY = Path(os.environ["BINARIES"]).with_name("lib") / "libhalyard-shmem.so"

    def warnings(self, wait, before_the_save, after_it="pass", set_up="pass", **environment):
        with start(3, script(f"""
            import ctypes
            halyard.init(resilient=True)
            {set_up}
            rank, done = halyard.rank(), halyard.signals()
            checkpoint = halyard.Checkpoint(dict(tally=halyard.zeros(1)))
            def signal(seconds):
                time.sleep(seconds)
                halyard.signal(done, 1, 0)
            def work(first):
                if rank == 0:
                    {wait}
                if rank == 1:
                    {before_the_save}
                checkpoint.save(1)
                if rank == 1:
                    {after_it}
            checkpoint.run(work)
            """), **environment) as job:
            self.assertEqual(job.finish(), 0, job)
            return "".join(job.errors).count("has waited in vain")


class WaitsBesideASave(WaitTest):
    def test_one_for_a_slow_member_keeps_the_barrier(self):
        for more in "", "ranks=[1]", "timeout=100":
            with self.subTest(more):
                self.assertEqual(self.warnings(f"halyard.wait(done, '==', 1, {more})", "signal(2.5)"), 0)

    def test_so_does_one_in_openshmem(self):
        wait = "shmem.shmem_uint64_wait_until(ctypes.c_void_p(done.ctypes.data), halyard._library.lib.HALYARD_EQ, ctypes.c_uint64(1))"
        self.assertEqual(self.warnings(wait, "signal(2.5)", "pass", f"shmem = ctypes.CDLL('{self.LIBRARY}'); shmem.shmem_init()"), 0)

    def test_one_for_a_member_that_is_at_the_save_still_ends(self):
        self.assertGreater(self.warnings("halyard.wait(done, '==', 1)", "pass", "signal(0)", HALYARD_STARTUP_TIMEOUT="15s"), 0)

    def test_and_has_its_whole_timeout_again(self):
        self.assertGreater(self.warnings("halyard.wait(done, '==', 1, timeout=8)", "pass", "signal(2)"), 0)


class WaitForSeveralWords(WaitTest):
    def test_has_its_whole_timeout_again_whether_or_not_the_first_came_before(self):
        wait = "halyard.wait_all([(done, '>=', 1), (more, '==', 1)], timeout=8)"
        for before, after in ("pass", "signal(0); time.sleep(2)"), ("signal(5)", "time.sleep(4)"):
            with self.subTest(before):
                self.assertGreater(self.warnings(wait, before, f"{after}; halyard.signal(more, 1, 0)", "more = halyard.signals()"), 0)


class WithOpenShmem(unittest.TestCase):
    def test_a_replacement_passes_the_barrier_of_its_set_up(self):
        library = Path(os.environ["BINARIES"]).with_name("lib") / "libhalyard-shmem.so"
        with start(2, script(f"""
            import ctypes
            halyard.init(resilient=True)
            shmem = ctypes.CDLL("{library}")
            shmem.shmem_init()
            shmem.shmem_barrier_all()
            state = dict(x=np.zeros(1, int))
            checkpoint = halyard.Checkpoint(state, interval_steps=2)
            def work(first):
                for step in range(first, 5):
                    checkpoint.step(step)
                    state["x"] += halyard.world.allreduce(step)
                    if (halyard.rank(), halyard.incarnation(), step) == (1, 0, 3):
                        os._exit(9)
            checkpoint.run(work)
            print(state["x"][0])
            halyard.finalize()
            """), restarts=1) as job:
            self.assertEqual((job.finish(), job.lines), (0, ["20"] * 2), job)


class PrivateLevels(unittest.TestCase):
    """Two levels swap in the state, and the program has other ways to them too. Step 5 is restored."""
    BY_ITS_FIRST_ARRAY = "grid.exchange(fa if state['u'] is a else fb)"
    AN_ERROR = "exchanges another level|Mismatch"

    def assert_right(self, before_the_step="pass", exchange="fa.bind(state['u']); grid.exchange(fa)", u="state['u']",
                     new="state['new']", swap="state.update(u=state['new'], new=state['u'])", crashes=(6, 7),
                     is_everyone_replaced=False, may_end_with=None, call="checkpoint.step(step)", set_up="pass"):
        for crash in crashes:
            with self.subTest(crash), start(2, script(f"""
                halyard.init(resilient=True)
                grid = halyard.Grid(2, periodic=True)
                levels = a, b = np.array([0, 1, 0]), np.zeros(3, int)
                fields = fa, fb = grid.add_field(a, 1), grid.add_field(b, 1)
                grid.commit()
                state, own = dict(u=a, new=b), [a, b]
                {set_up}
                checkpoint = halyard.Checkpoint(state, interval_steps=5)
                def work(first):
                    for step in range(first, 9):
                        {before_the_step}
                        {call}
                        checkpoint.wait()
                        halyard.world.barrier()
                        if (halyard.rank(), halyard.incarnation(), step) == (1, 0, {crash}) and not {is_everyone_replaced}:
                            os._exit(9)
                        if {is_everyone_replaced} and (first, step) == (0, {crash}):
                            raise RuntimeError("a process that ends so hands its checkpoint over")
                        {exchange}
                        {new}[1] = {u}[0] + 2 * {u}[1] + step
                        {swap}
                checkpoint.run(work)
                print(state["u"][1])
                """), restarts=2 if is_everyone_replaced else 1) as job:
                status = job.finish()
                if status and may_end_with:
                    self.assertRegex("".join(job.errors), may_end_with)
                    self.assertEqual(job.lines, [])
                    continue
                self.assertEqual((status, job.lines), (0, ["24599"] * 2), "a wrong result in silence")


class SwappedEntries(PrivateLevels):
    BY_STEP = "state.update(u=levels[step % 2], new=levels[1 - step % 2])"

    def test_may_be_chosen_by_the_steps_number(self):
        self.assert_right(self.BY_STEP, crashes=(3, 6, 7))

    def test_also_if_the_program_binds_before_the_step_or_never(self):
        self.assert_right(f"{self.BY_STEP}; fa.bind(state['u'])", "grid.exchange(fa)")
        self.assert_right(self.BY_STEP, "grid.exchange(fields[step % 2])")

    def test_may_each_have_a_field_that_is_never_bound(self):
        self.assert_right(exchange="grid.exchange(fa if fa.array is state['u'] else fb)")
        self.assert_right(exchange="grid.exchange(fields[step % 2])")

    def test_a_field_may_be_bound_to_its_first_array_again(self):
        self.assert_right(exchange=f"fa.bind(a); fb.bind(b); {self.BY_ITS_FIRST_ARRAY}", may_end_with="Mismatch")

    def test_a_field_that_is_chosen_by_its_first_array_gives_no_wrong_result(self):
        self.assert_right(exchange=self.BY_ITS_FIRST_ARRAY, may_end_with=self.AN_ERROR)

    def test_such_fields_may_take_turns_while_variables_or_views_swap_with_the_entries(self):
        swap = "own.reverse(); state.update(u=state['new'], new=state['u'])"
        for field in "fields[step % 2]", "fa if fa.array is state['u'] else fb":
            self.assert_right(exchange=f"grid.exchange({field})", u="own[0]", new="own[1]", swap=swap)
        self.assert_right("own[:] = [level[:2] for level in own]", "grid.exchange(fields[step % 2])", new="own[1]", swap=swap)

    def test_may_be_swapped_once_before_the_first_step(self):
        self.assert_right("if step == 0: state['new'][1] = state['u'][1]; state['u'][1] = 7; state.update(u=state['new'], new=state['u'])",
                          crashes=(2, 3, 6))

    def test_may_follow_variables_that_swap_with_them(self):
        for exchange in "grid.exchange()", "fa.bind(own[0]); grid.exchange(fa)":
            self.assert_right(exchange=exchange, u="own[0]", new="own[1]", swap="own.reverse(); state.update(u=own[0], new=own[1])")


class SwappedAroundASave(PrivateLevels):
    def test_may_be_chosen_by_the_steps_number(self):
        self.assert_right(SwappedEntries.BY_STEP, call="if step % 5 == 0: checkpoint.save(step)")

    def test_a_swap_after_it_may_be_part_of_the_work(self):
        swap = "own.reverse(); state.update(u=own[0], new=own[1])"
        for call in "checkpoint.save(step)", "if step % 5 == 0: checkpoint.save(step)":
            self.assert_right(exchange="grid.exchange()", u="own[0]", new="own[1]", swap=swap, call=call)

    def test_so_it_may_if_a_step_of_the_same_number_follows(self):
        swap = "state.update(u=state['new'], new=state['u'])"
        self.assert_right(f"if step > 0: {swap}", swap=f"checkpoint.save(5) if step == 4 else {swap} if step == 8 else None")


class FieldByItsFirstArrayAndSavedByHand(PrivateLevels):
    BY_HAND = "if step % 5 == 0: checkpoint.save(step)"

    def test_gives_no_wrong_result(self):
        self.assert_right(exchange=self.BY_ITS_FIRST_ARRAY, call=self.BY_HAND, may_end_with=self.AN_ERROR)

    def test_an_exchange_for_an_output_at_the_save_need_not_be_repeated(self):
        field, swap = "(fa if fa.array is state['{}'] else fb)", "state.update(u=state['new'], new=state['u'])"
        self.assert_right(f"if step > 0: {swap}", f"grid.exchange({field.format('u')})", call="pass", crashes=[6],
                          swap=f"(checkpoint.save(6), grid.exchange({field.format('new')})) if step == 5 else step == 8 and {swap}")

    def test_is_not_refused_if_both_levels_are_exchanged(self):
        swap = "state.update(u=state['new'], new=state['u'])"
        self.assert_right(exchange="; ".join([self.BY_ITS_FIRST_ARRAY, swap] * 2), crashes=[6], call=self.BY_HAND)

    def test_nor_are_fields_that_are_chosen_in_other_ways(self):
        for field in "fields[step % 2]", "fa if fa.array is state['u'] else fb":
            self.assert_right(exchange=f"grid.exchange({field})", call=self.BY_HAND)


class FilledAgain(PrivateLevels):
    """Before a step, the work gives the entries certain arrays, and writes what they held there the first time."""

    def fill(self, step, value, new="state['new'][1] = 0"):
        return f"if step == {step}: {SwappedEntries.BY_STEP}; state['u'][1] = {value}; {new}"

    def test_at_the_first_step(self):
        for new in "state['new'][1] = 0", "pass":
            self.assert_right(self.fill(0, 1, new), crashes=(2, 3))

    def test_in_part_though_the_initial_levels_differ_elsewhere(self):
        self.assert_right(self.fill(0, 1), set_up="a[:] = 0, 0, 7", crashes=(2, 3))

    def test_at_a_step_that_is_saved(self):
        for new in "state['new'][1] = 0", "pass":
            self.assert_right(self.fill(5, 301, new))

    def test_with_fields_that_take_turns(self):
        self.assert_right(self.fill(5, 301), "grid.exchange(fields[step % 2])")


class WrittenBeforeTheChoice(unittest.TestCase):
    """The work writes to an entry before its loop chooses the entries by the step's number. Step 5 is saved."""

    def assert_prints(self, wanted, crash, levels="np.zeros(2, int), np.zeros(2, int)", write="pass"):
        with start(2, script(f"""
            halyard.init(resilient=True)
            levels = {levels}
            state, entries = dict(u=levels[0], new=levels[1]), []
            checkpoint = halyard.Checkpoint(state, interval_steps=5)
            def work(first):
                entries.append(first)
                {write}
                for step in range(first, 9):
                    state.update(u=levels[step % 2], new=levels[1 - step % 2])
                    checkpoint.step(step)
                    checkpoint.wait()
                    halyard.world.barrier()
                    if (halyard.rank(), halyard.incarnation(), step) == (1, 0, {crash}):
                        os._exit(9)
                    halyard.world.barrier()
                    state["new"][0] = 2 * state["u"].sum()
                    state.update(u=state["new"], new=state["u"])
            checkpoint.run(work)
            print(state["u"][0])
            """), restarts=1) as job:
            self.assertEqual((job.finish(), job.lines), (0, [str(wanted)] * 2), f"a wrong result in silence: {job}")

    def test_an_initial_condition_stays_in_it(self):
        self.assert_prints(512, 3, write="if first == 0: state['u'][0] = 1")

    def test_though_it_differs_from_that_of_the_first_time(self):
        self.assert_prints(1024, 3, write="if first == 0: state['u'][0] = len(entries) + halyard.incarnation()")

    def test_so_does_a_change_after_a_restore(self):
        for crash in 6, 7:
            self.assert_prints(16, crash, write="if first == 5: state['u'][0] = 1")

    def test_levels_may_be_of_a_class_with_its_own_copy(self):
        level = "type('Level', (np.ndarray,), dict(copy=lambda self: np.array(self)))"
        self.assert_prints(512, 3, levels=f"[np.array(each).view({level}) for each in ([1, 0], [0, 0])]")

    def test_levels_may_differ_only_in_their_masks(self):
        self.assert_prints(852, 3, levels="np.ma.array([1, 1], mask=[0, 1]), np.ma.array([1, 1], mask=[0, 0])")


class InOneArray(PrivateLevels):
    def test_that_the_state_has_too(self):
        for entries in "u=both[0], new=both[1], both=both", "both=both, u=both[0], new=both[1]":
            self.assert_right(set_up=f"both = np.array(levels); state = dict({entries})")

    def test_that_comes_last_is_as_it_was_saved(self):
        self.assert_right(exchange=f"{SwappedEntries.BY_STEP}; fa.bind(state['u']); grid.exchange(fa)",
                          set_up="levels = np.array(levels); state = dict(u=levels[0], new=levels[1], both=levels)")

    def test_that_comes_first_leaves_them_with_variables_that_swap_too(self):
        self.assert_right(exchange="fa.bind(own[0]); grid.exchange(fa)", u="own[0]", new="own[1]",
                          swap="own.reverse(); state.update(u=own[0], new=own[1])",
                          set_up="both = np.array(levels); own = list(both); state = dict(both=both, u=own[0], new=own[1])")


class ChosenAndSavedByHand(PrivateLevels):
    def test(self):
        self.assert_right(SwappedEntries.BY_STEP, crashes=[4], call="checkpoint.step(step); step == 3 and checkpoint.save(step)")


class ChosenAfterSkippedWork(PrivateLevels):
    def test(self):
        self.assert_right(SwappedEntries.BY_STEP, crashes=[6], set_up="if halyard.incarnation() == 0: state.update(u=b, new=a)")

    def test_with_fields_that_take_turns(self):
        self.assert_right(SwappedEntries.BY_STEP, "grid.exchange(fields[step % 2])",
                          set_up="if halyard.incarnation() == 0: state.update(u=b, new=a)")

    def test_with_a_return_to_the_initial_state(self):
        self.assert_right(SwappedEntries.BY_STEP, crashes=(2, 3), set_up="if halyard.incarnation() == 0: state.update(u=b, new=a)")


class ChosenAfterASave(PrivateLevels):
    """An open bug: journal/bugs/python-private-levels.md."""

    def test(self):
        self.assert_right(SwappedEntries.BY_STEP, swap="step == 2 and checkpoint.save(3)", crashes=[3])


class ChosenAfterTheStep(PrivateLevels):
    """An open bug: journal/bugs/python-private-levels.md."""

    def test(self):
        self.assert_right(exchange=f"{SwappedEntries.BY_STEP}; grid.exchange()", crashes=[6])


class ExchangedBeforeTheStep(PrivateLevels):
    """An open bug, on the same page."""

    def test(self):
        self.assert_right(f"{SwappedEntries.BY_STEP}; fa.bind(state['u']); grid.exchange(fa)", "pass", crashes=[6])


class ReadBeforeTheStep(PrivateLevels):
    """An open bug, on the same page."""

    def test(self):
        self.assert_right(f"{SwappedEntries.BY_STEP}; now = state['u'][1]", "pass", u="[now, now]", crashes=[6])


class PartlyFilledAtTheStart(PrivateLevels):
    """An open bug: journal/bugs/python-levels-filled-again.md. The work writes what the other level began with."""

    def test(self):
        self.assert_right("if step == 0: state.update(u=a, new=b); a[1] = 1", set_up="a[:] = 0, 0, 7; b[1] = 1", crashes=[3])


class ChosenAfterAnOlderSave(PrivateLevels):
    """An open bug: journal/bugs/python-private-levels.md. The first processes mark the entries as the earlier format did."""
    OLDER_MARKS = ("if halyard.incarnation() == 0: halyard._state._AT_A_STEP = 0; "
                   "halyard._state.State._cycle_marks = lambda _: [1, 1]")

    def test(self):
        self.assert_right(SwappedEntries.BY_STEP, crashes=[6], is_everyone_replaced=True, set_up=self.OLDER_MARKS)


class WrittenLikeTheOtherLevel(unittest.TestCase):
    """An open bug: journal/bugs/python-levels-filled-again.md. At step 5, the levels hold 32 and 16."""

    def test(self):
        WrittenBeforeTheChoice.assert_prints(self, 256, 6, write="state['u'][0] = 16 if first else 1")


class FieldByItsFirstArray(PrivateLevels):
    """An open bug: journal/bugs/python-private-levels.md."""

    def test(self):
        self.assert_right(exchange=self.BY_ITS_FIRST_ARRAY, crashes=[6], is_everyone_replaced=True, may_end_with=self.AN_ERROR)


class SwapsWithNoSurvivor(WithFolder):
    """The levels swap through variables. Step 15 is the last that is saved, and the first processes end in step 17."""

    def run_job(self, choose, end, restarts=0, arguments=(), last="18", **options):
        with start(2, (*script(f"""
            halyard.init(resilient=True)
            grid = halyard.Grid(20, periodic=True)
            levels = [np.ones(12), np.zeros(12)]
            field = grid.add_field(levels[0], 1)
            grid.commit()
            checkpoint = halyard.Checkpoint(dict(a=levels[0], b=levels[1]), interval_steps=5, **{options})
            def work(first):
                for step in range(first, 19):
                    checkpoint.step(step)
                    checkpoint.wait()
                    halyard.world.barrier()
                    if (first, step) == (0, 17):
                        {end}
                    now = levels[{choose} % 2]
                    field.bind(now)
                    grid.exchange()
                    levels[1 - {choose} % 2][:] = now + 1
                    if step == {last}:
                        return
            checkpoint.run(work)
            """), *arguments), restarts) as job:
            status, said = job.finish(), "".join(job.errors)
            return ("error" if status else "warning") if "another time level" in said else said if status else None

    def resume(self, choose):
        directory = str(self.folder / "saved")
        self.assertIsNone(self.run_job(choose, "return", directory=directory))
        return self.run_job(choose, "return", directory=directory)

    def replace_all(self, choose, **options):
        """A process that ends by an exception resigns, and so hands its checkpoint over."""
        return self.run_job(choose, "raise RuntimeError", 2, **options)

    def test_a_group_of_replacements_that_has_them_the_wrong_way_round_gets_an_error(self):
        for options in {}, {"directory": str(self.folder)}:
            self.assertEqual(self.replace_all("(step - first)", **options), "error")

    def test_a_new_job_gets_a_warning(self):
        self.assertEqual(self.resume("(step - first)"), "warning")

    def test_a_job_with_other_arguments_may_choose_other_levels(self):
        for arguments in [], ["backwards"]:
            self.assertIsNone(self.run_job("(step + len(sys.argv))", "return", 0, arguments, directory=str(self.folder)))

    def test_so_may_one_that_makes_a_step_where_the_last_ended_with_other_exchanges(self):
        for choose, end in ("step", 15), ("(step + 1)", 17):
            (self.folder / "plan").write_text(f"{choose},{end}")
            plan = f"eval(open({str(self.folder / 'plan')!a}).read())"
            self.assertIsNone(self.run_job(f"{plan}[0]", "pass", directory=str(self.folder / "saved"), last=f"{plan}[1]"))

    def test_levels_that_the_steps_number_chooses_do_not(self):
        self.assertIsNone(self.resume("step"))
        self.assertIsNone(self.replace_all("step"))
        self.assertLessEqual(len(list(self.folder.glob("*/*.0/*.levels"))), 2)


class Mistakes(unittest.TestCase):
    def outcome(self, step, *, set_up="", at_start="pass", crash=None):
        """Runs 20 steps on three ranks. Returns what they wrote to the standard error, or None if the job ended well."""
        with start(3, script(f"""
            halyard.init(resilient=True)
            grid, dice = halyard.Grid(30, periodic=True), np.random.default_rng()
            state, other = dict(a=dice.random(12), b=dice.random(12)), dice.random(12)
            field = grid.add_field(state["a"], 1)
            grid.commit()
            checkpoint = halyard.Checkpoint(state, interval_steps=5)
            def exchanged(array):
                field.bind(array)
                grid.exchange()
                return array + dice.random(12)
            {set_up}
            def work(first):
                {at_start}
                for step in range(first, 20):
                    checkpoint.step(step)
                    checkpoint.wait()
                    halyard.world.barrier()
                    if (halyard.rank(), halyard.incarnation(), step) == (1, 0, {crash}):
                        os._exit(9)
                    {step}
            checkpoint.run(work)
            """), restarts=int(crash is not None)) as job:
            return "".join(job.errors) if job.finish() else None

    def test_variables_that_swap_in_place_of_the_entries_are_an_error(self):
        self.assertIn("another time level", self.outcome("b[:] = exchanged(a); a, b = b, a", crash=17,
                                                         at_start="a, b = state.values()"))

    def test_so_they_are_when_only_the_replacement_has_them_the_wrong_way_round(self):
        # The messages that make a group follow rank 1's record of step 15, so the others have that before it dies.
        self.assertIn("rank 1 exchanged another time level", self.outcome(
            "step == 16 and halyard.Group(range(3), 7).close(); levels[1][:] = exchanged(levels[0]); levels.reverse()",
            set_up="levels = list(state.values())", crash=17))

    def test_a_time_level_that_is_not_in_the_state_is_an_error(self):
        self.assertIn("every time level", self.outcome("levels[1 - step % 2][:] = exchanged(levels[step % 2])",
                                                       set_up="levels = state['a'], other", crash=17))

    def test_one_that_is_derived_from_the_state_again_is_not(self):
        self.assertIsNone(self.outcome("exchanged(other if step % 2 else state['a']); state['a'] += 1; other[:] = 2 * state['a']",
                                       at_start="other[:] = 2 * state['a']", crash=17))

    def test_an_array_that_only_its_field_holds_may_be_asked_for_at_any_time(self):
        self.assertIsNone(self.outcome("grid.exchange(); step == 19 and field.array",
                                       at_start="exchanged(np.zeros(12))"))

    def test_a_new_array_that_was_never_bound_is_an_error(self):
        self.assertIn("field.bind", self.outcome("grid.exchange(); state['a'] = state['a'] + 1"))

    def test_programs_that_are_right_pass_though_their_values_are_random(self):
        for step in ("state['b'][:] = exchanged(state['a']); state.update(a=state['b'], b=state['a'])",
                     "state['ab'[1 - step % 2]][:] = exchanged(state['ab'[step % 2]])",
                     "other[:] = state['a'] + 1; state['a'][:] = exchanged(other if step % 2 else state['a'])",
                     "state['a'][:] = exchanged(other if step % 2 else state['a'])",
                     "other[:] = state['a']; state['a'][:] = other[:] = exchanged(other if step % 2 else state['a'])",
                     "exchanged(state['b']) if first else None; exchanged(state['a'])",
                     "field.bind(np.zeros(12)); grid.exchange(); grid.exchange()"):
            with self.subTest(step):
                self.assertIsNone(self.outcome(step, crash=17))


class GridsLeftOpen(WithFolder):
    """Each shot makes a grid and leaves it open. A rank is killed in the second, and whoever comes next skips the first."""

    def shots(self, in_jobs, restarts, directory=None):
        with start(3, script(f"""
            os.chdir({str(self.folder)!r})
            def shot(number):
                grid = halyard.Grid(30 if number or not {in_jobs} else 60)
                state = dict(now=grid.zeros(1), next=grid.zeros(1))
                field = grid.add_field(state["now"], 1)
                grid.commit()
                state["now"][1:-1] = halyard.rank()
                checkpoint = halyard.Checkpoint(state, name=str(number), interval_steps=3, directory={directory!r})
                def work(first):
                    for step in range(first, 9):
                        checkpoint.step(step)
                        checkpoint.wait()
                        if (number, step, halyard.rank()) == (1, 4, 1) and not os.path.exists("killed"):
                            open("killed", "w")
                            os.kill(os.getpid(), 9)
                        grid.exchange()
                        state["next"][1:-1] = state["now"][2:] + state["now"][:-2]
                        state["now"], state["next"] = state["next"], state["now"]
                        field.bind(state["now"])
                    return first, halyard.world.allreduce(state["now"][1:-1].sum())
                result = checkpoint.run(work)
                if halyard.rank() == 0:
                    print(*result)
                checkpoint.close()
            for number in (todo := [1] if os.path.exists("killed") else [0, 1]):
                if {in_jobs} or number == todo[0]:
                    os.environ["HALYARD_JOB_NAME"] = f"shot{{number}}"
                    halyard.init(resilient=True)
                shot(number)
                if {in_jobs} or number == 1:
                    halyard.finalize()
            """), restarts) as job:
            return job.finish(), job

    def whole_shot(self):
        cells = [0] + [rank for rank in range(3) for _ in range(10)] + [0]
        for _ in range(9):
            cells[1:-1] = [left + right for left, right in zip(cells, cells[2:])]
        return float(sum(cells))

    def test_one_of_an_earlier_job_is_forgotten(self):
        status, job = self.shots(in_jobs=True, restarts=1)
        self.assertEqual((status, job.lines[1:]), (0, [f"3 {self.whole_shot()}"]), job)

    def test_one_of_work_that_has_ended_does_not_cost_the_files(self):
        self.assertNotEqual(self.shots(in_jobs=False, restarts=0, directory="files")[0], 0)
        status, job = self.shots(in_jobs=False, restarts=0, directory="files")
        self.assertEqual((status, job.lines), (0, [f"3 {self.whole_shot()}"]), job)


class RandomPrograms(unittest.TestCase):
    def test_each_ends_as_its_serial_run_does(self):
        for seed in range(6):
            with self.subTest(seed), start(3, [PYTHON, RANDOM_PROGRAM, seed], restarts=3, OMP_NUM_THREADS="1") as job:
                self.assertEqual((job.finish(), job.lines), (0, ["right"] * 3), job)


if __name__ == "__main__":
    unittest.main()
