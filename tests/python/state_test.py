"""A restore gives back exactly the state, in the program's own arrays."""
import os
import shutil
import unittest
from pathlib import Path

from programs_test import PACKAGE, PYTHON, WithFolder, script, start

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

    def test_a_tracked_entry_gets_back_the_changes_that_were_named(self):
        self.assertEqual(self.lines_of(1, script("""
            halyard.init(resilient=True)
            slots = np.zeros((6, 20_000))
            checkpoint = halyard.Checkpoint(dict(slots=slots), interval_steps=1)
            checkpoint.track("slots")
            def work(first):
                for step in range(first, 6):
                    checkpoint.step(step)
                    checkpoint.wait()
                    if step == 5 and first == 0:
                        os._exit(1)
                    slots[step] = step + 1
                    checkpoint.changed(slots[step, ::-1])
                print(first, slots.sum())
            checkpoint.run(work)
            """), restarts=1), ["5 420000.0"])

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

    def test_so_it_does_if_a_restore_follows_and_finds_nothing(self):
        self.assertEqual(self.lines_of(1, script(f"""
            halyard.init(resilient=True)
            state = dict(cells=np.arange(100_000))
            checkpoint = halyard.Checkpoint(state, directory="{self.folder}/file/saved")
            open("{self.folder}/file", "w").close()
            try:
                checkpoint.run(print)
            except halyard.Error:
                os.unlink("{self.folder}/file")
            try:
                checkpoint.restore()
            except halyard.NoCheckpoint:
                print(state["cells"].sum())
            """)), ["4999950000"])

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
                state, faults = dict(count=np.zeros(1, int)), [] if halyard.incarnation() else [OSError()]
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
                """), restarts=1), ["20"] * 3)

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

    def test_an_entry_keeps_its_class(self):
        self.assertEqual(self.results_after_a_failure(
            "state = dict(m=np.matrix([[1, 1], [0, 1]]), u=np.zeros(1).view(Measured)); state['u'].unit = 'Pa'",
            "state['m'] *= state['m']; state['u'] += 1",
            "state['m'][0, 1], state['u'][0], getattr(state['u'], 'unit', None)"), ["16 4.0 Pa"] * 2)

    def test_small_state_may_have_any_shape_and_dtype(self):
        self.assertEqual(self.results_after_a_failure(
            "state = types.SimpleNamespace(sum=np.array(0), none=np.zeros(0), day=np.zeros(1, 'M8[D]'), pair=np.zeros(1, 'i2,f8'))",
            "state.sum += step; state.day += 1; state.pair['f1'] += 0.5",
            "state.sum, state.day[0], state.pair['f1'][0]"), ["6 1970-01-05 2.0"] * 2)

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

    def test_pythons_streams_are_flushed_before_the_loop_hears_of_a_failure(self):
        """The loop is one that ends the process, as it may under --restarts."""
        self.assertEqual(self.output_of(*script("""
            from halyard._library import lib
            halyard.init(resilient=True)
            sys.stdout, sys.stderr = open(os.dup(1), "w"), open(os.dup(1), "w")
            def work(first):
                print("out", end=" ")
                print("error", end="", file=sys.stderr)
                lib.halyard_checkpoint_loop = lambda *_: os._exit(0)
                raise halyard.PeerFailed
            halyard.Checkpoint({}).run(work)
            """), **PACKAGE), "out error")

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


class UntimedWaitBesideASave(unittest.TestCase):
    def test_goes_on_at_the_standstill_as_in_c(self):
        """Rank 0 signals only after its save."""
        with start(2, script("""
            halyard.init(resilient=True)
            done = halyard.signals()
            checkpoint = halyard.Checkpoint(dict(tally=halyard.zeros(1)))
            def work(first):
                if halyard.rank() == 1:
                    began = time.monotonic()
                    halyard.wait(done, "==", 1)
                    print("stalled" if time.monotonic() - began > 18 else "went on")
                checkpoint.save(1)
                if halyard.rank() == 0:
                    halyard.signal(done, 1, 1)
            checkpoint.run(work)
            assert checkpoint.info.saves == 0
            """), HALYARD_STARTUP_TIMEOUT="20s") as job:
            self.assertEqual((job.finish(), job.lines), (0, ["went on"]), job)


class WaitsBesideARankThatHasEnded(unittest.TestCase):
    def test_go_on_while_a_rank_a_thread_or_a_handler_may_still_write(self):
        wakers = ("time.sleep(15); wake()", "threading.Timer(15, wake).start()", "signal.signal(signal.SIGALRM, wake); signal.alarm(15)")
        for job in [self.enterContext(start(3, script(f"""
            import signal, threading
            halyard.init()
            word = halyard.signals()
            def wake(*_):
                for rank in 0, 2:
                    halyard.signal(word, 1, rank)
            if halyard.rank() == 0:
                {waker}
            if halyard.rank() != 1:
                print(halyard.wait(word, "==", 1))
            """))) for waker in wakers]:
            self.assertEqual((job.finish(), job.lines), (0, ["1"] * 2), job)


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


class StoredFiles(WithFolder):
    """stored/ has the files that the package of d20d084 wrote for `PROGRAM`, with each of these steps, at step 5."""
    PROGRAM = """
        halyard.init(resilient=True)
        grid = halyard.Grid(4, periodic=True)
        state = dict(u=np.arange(6.0), new=grid.zeros(1), table=np.zeros((2, 3), "int16", "F"), seen=np.ma.zeros(9))
        field = grid.add_field(state["u"], 1)
        grid.commit()
        checkpoint = halyard.Checkpoint(state, directory="files", interval_steps=5)
        def work(first):
            for step in range(first, 8):
                checkpoint.step(step)
                field.bind(state["u"])
                grid.exchange()
                state["new"][1:-1] = state["u"][2:] + 2 * state["u"][:-2]
                state["table"][0, 1] += step
                state["seen"][step] = np.ma.masked
                {}
            print(first, state["u"][1:-1].tolist(), state["table"].tolist(), state["seen"].count())
        checkpoint.run(work)
        """
    STEPS = {"in-place": "state['u'][...] = state['new']", "swapped": "state.update(u=state['new'], new=state['u'])"}

    def assert_resumes_from(self, name):
        program = script(self.PROGRAM.format(self.STEPS["in-place"]))
        undisturbed = self.output_of(*program, **PACKAGE)
        shutil.rmtree(self.folder / "files")
        shutil.copytree(Path(__file__).with_name("stored") / name, self.folder / "files")
        self.output_of(Path(os.environ["BINARIES"]) / "halyard", "checkpoint", "upgrade", "files")
        self.assertEqual(self.output_of(*program, **PACKAGE), "5" + undisturbed.removeprefix("0"))

    def test_an_unchanged_program_resumes(self):
        self.assert_resumes_from("in-place")

    def test_one_that_swapped_its_entries_resumes_if_it_copies_instead(self):
        self.assert_resumes_from("swapped")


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

    def test_a_level_may_be_derived_from_the_state_again(self):
        self.assertIsNone(self.outcome("exchanged(other if step % 2 else state['a']); state['a'] += 1; other[:] = 2 * state['a']",
                                       at_start="other[:] = 2 * state['a']", crash=17))

    def test_a_new_array_that_was_never_bound_is_an_error(self):
        self.assertIn("has been rebound", self.outcome("grid.exchange(); state['a'] = state['a'] + 1"))

    def test_programs_that_are_right_pass_though_their_values_are_random(self):
        for step in ("state['ab'[1 - step % 2]][:] = exchanged(state['ab'[step % 2]])",
                     "other[:] = state['a'] + 1; state['a'][:] = exchanged(other if step % 2 else state['a'])",
                     "state['a'][:] = exchanged(other if step % 2 else state['a'])",
                     "other[:] = state['a']; state['a'][:] = other[:] = exchanged(other if step % 2 else state['a'])",
                     "exchanged(state['b']) if first else None; exchanged(state['a'])",
                     "field.bind(np.zeros(12)); grid.exchange(); grid.exchange()"):
            with self.subTest(step):
                self.assertIsNone(self.outcome(step, crash=17))


class GridsLeftOpen(WithFolder):
    """Each shot makes a grid and leaves it open. A rank is killed in the second, and whoever comes next skips the first."""

    def shots(self, in_jobs):
        with start(3, script(f"""
            os.chdir({str(self.folder)!r})
            def shot(number):
                grid = halyard.Grid(30 if number or not {in_jobs} else 60)
                u = halyard.Levels(grid.zeros(1), grid.zeros(1))
                grid.add_field(u, 1)
                grid.commit()
                u[0][1:-1] = halyard.rank()
                checkpoint = halyard.Checkpoint(dict(u=u), name=str(number), interval_steps=3, directory="files")
                def work(first):
                    for step in range(first, 9):
                        checkpoint.step(step)
                        checkpoint.wait()
                        if (number, step, halyard.rank()) == (1, 4, 1) and not os.path.exists("killed"):
                            open("killed", "w")
                            os.kill(os.getpid(), 9)
                        grid.exchange(u[step])
                        u[step + 1][1:-1] = u[step][2:] + u[step][:-2]
                    return first, halyard.world.allreduce(u[9][1:-1].sum())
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
            """)) as job:
            return job.finish(), job

    def whole_shot(self):
        cells = [0] + [rank for rank in range(3) for _ in range(10)] + [0]
        for _ in range(9):
            cells[1:-1] = [left + right for left, right in zip(cells, cells[2:])]
        return float(sum(cells))

    def test_one_of_an_earlier_job_is_forgotten(self):
        self.assertNotEqual(self.shots(in_jobs=True)[0], 0)
        status, job = self.shots(in_jobs=True)
        self.assertEqual((status, job.lines), (0, [f"3 {self.whole_shot()}"]), job)

    def test_one_of_work_that_has_ended_does_not_cost_the_files(self):
        self.assertNotEqual(self.shots(in_jobs=False)[0], 0)
        status, job = self.shots(in_jobs=False)
        self.assertEqual((status, job.lines), (0, [f"3 {self.whole_shot()}"]), job)


class RandomPrograms(WithFolder):
    def test_each_ends_as_its_serial_run_does(self):
        for seed in range(6):
            (notes := self.folder / str(seed)).mkdir()
            with self.subTest(seed), start(3, [PYTHON, RANDOM_PROGRAM, seed, notes], restarts=3, OMP_NUM_THREADS="1") as job:
                self.assertEqual((job.finish(), job.lines), (0, ["right"] * 3), job)


if __name__ == "__main__":
    unittest.main()
