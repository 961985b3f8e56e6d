"""Open bugs that a short Python program shows, most of them mistakes that give a wrong result with status 0. See journal/bugs/."""
import unittest

from programs_test import script, start


class Case(unittest.TestCase):
    def assert_right_or_refused(self, text, wanted):
        with start(2, script(text), restarts=1) as job:
            if job.finish() == 0:
                self.assertEqual(job.lines, [wanted] * 2, "a wrong result in silence")

    def assert_right_after_a_failure(self, state, step, *, set_up="", interval=5):
        self.assert_right_or_refused(f"""
            halyard.init(resilient=True)
            levels = [np.ones(3, int), np.zeros(3, int)]
            {set_up}
            checkpoint = halyard.Checkpoint({state}, interval_steps={interval})
            def work(first):
                for step in range(first, 10):
                    checkpoint.step(step)
                    checkpoint.wait()
                    halyard.world.barrier()
                    if (halyard.rank(), halyard.incarnation(), step) == (1, 0, 7):
                        os._exit(9)
                    {step}
            checkpoint.run(work)
            print(levels[0][1])
            """, "89")


class SwappedWithoutAGrid(Case):
    def test(self):
        self.assert_right_after_a_failure("dict(a=levels[0], b=levels[1])", "levels[1] += levels[0]; levels.reverse()")


class LeftOutWithoutAGrid(Case):
    def test(self):
        self.assert_right_after_a_failure("dict(a=levels[0])", "levels[1 - step % 2] += levels[step % 2]")


class SwappedWithoutABind(Case):
    def test(self):
        self.assert_right_or_refused("""
            halyard.init(resilient=True)
            grid = halyard.Grid(2, periodic=True)
            now, new = np.array([0, 1, 0]), np.zeros(3, int)
            grid.add_field(now, 1)
            grid.commit()
            for step in range(4):
                grid.exchange()
                new[1] = now[0] + now[2]
                now, new = new, now
            print(now[1])
            """, "16")


class LeapfrogLevelLeftOut(Case):
    def test(self):
        self.assert_right_after_a_failure(
            "dict(even=levels[0])", "field.bind(levels[step % 2]); grid.exchange(); levels[1 - step % 2][1] += field.array[0]",
            set_up="grid = halyard.Grid(2, periodic=True); field = grid.add_field(levels[0], 1); grid.commit()", interval=6)


class LikeFields(Case):
    def assert_right_after_skipped_work(self, make_grids):
        """The replacement skips work that left a grid open, and that moved the state from one of two like fields to the other."""
        self.assert_right_or_refused(f"""
            halyard.init(resilient=True)
            def field_of(array, is_used=True):
                grid = halyard.Grid(2, periodic=True)
                field = grid.add_field(array, 1)
                if is_used:
                    grid.commit()
                return grid, field
            levels = [np.ones(3, int), np.ones(3, int)]
            (_, first), (grid, second), *_ = {make_grids}
            if halyard.incarnation() == 0:
                levels.reverse()
                alone = halyard.Grid(1, group=halyard.Group([halyard.rank()]))
                alone.add_field(np.zeros(3), 1)
                alone.commit()
            state = dict(now=levels[0])
            checkpoint = halyard.Checkpoint(state, interval_steps=5)
            def work(start):
                for step in range(start, 10):
                    checkpoint.step(step)
                    checkpoint.wait()
                    halyard.world.barrier()
                    if (halyard.rank(), halyard.incarnation(), step) == (1, 0, 7):
                        os._exit(9)
                    grid.exchange()
                    state["now"][1] += state["now"][0]
            checkpoint.run(work)
            print(state["now"][1])
            """, "1024")


class LikeFieldsChangePlaces(LikeFields):
    """These must pass. They share their program with the bug that is left, below."""

    def test(self):
        self.assert_right_after_skipped_work("map(field_of, levels)")

    def test_beside_a_third_like_field_from_elsewhere(self):
        self.assert_right_after_skipped_work(
            "[*map(field_of, levels)] + [field_of(np.ones(3, int), False) for _ in range(1 - halyard.incarnation())]")


class LikeFieldsFromOneLine(LikeFields):
    def test(self):
        self.assert_right_after_skipped_work(
            "map(field_of, levels + [np.ones(3, int)] * (1 - halyard.incarnation()), [True, True, False])")


class CtrlCInMpi(unittest.TestCase):
    def test(self):
        """The communicator's Allgather waits for a mutex. Like MPI's, it goes on through a signal."""
        with start(1, script("""
            import ctypes, functools, signal, threading, types
            signal.signal(signal.SIGINT, signal.default_int_handler)
            lock, mutex = ctypes.CDLL(None).pthread_mutex_lock, (ctypes.c_int * 16)()
            lock.argtypes = ctypes.c_void_p, ctypes.py_object, ctypes.py_object
            lock(mutex, None, None)
            def interrupt():
                while mutex[0] != 2:  # which says that it has a waiter
                    time.sleep(0.05)
                os.kill(os.getpid(), signal.SIGINT)
            threading.Thread(target=interrupt).start()
            try:
                halyard.init(types.SimpleNamespace(Get_rank=lambda: 0, Get_size=lambda: 2, Allgather=functools.partial(lock, mutex)))
            finally:
                print("cleaned up")
            """)) as job:
            job.finish()
            self.assertEqual(job.lines, ["cleaned up"], "no exception was raised")


class ShownByTheProgram(unittest.TestCase):
    def lines_of(self, ranks, text, **environment):
        try:
            with start(ranks, script(text), **environment) as job:
                job.finish()
                return job.lines
        except AssertionError as error:
            self.skipTest(f"the job did not come as far as the bug: {error}")


class UntimedWaitBesideASave(ShownByTheProgram):
    def test(self):
        """Rank 0 signals only after its save. A wait in C is let go at the standstill, in about 10 s."""
        self.assertNotIn("stalled", self.lines_of(2, """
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
            """, HALYARD_STARTUP_TIMEOUT="20s"), "the bug has shown")


class MisreadEndings(ShownByTheProgram):
    def assert_is_a_failure(self, ending):
        """The others wait for each other, so a rank that merely finalizes does not end their waits."""
        self.assertNotIn("not told", self.lines_of(3, f"""
            import ctypes
            halyard.init()
            never = halyard.signals()
            halyard.world.barrier()
            if halyard.rank() == 1:
                exec({ending!r})
            try:
                halyard.wait(never, "==", 1, timeout=6)
            except halyard.TimedOut:
                print("not told")
            """), "the bug has shown")

    def test_an_exit_whose_class_has_its_own_code_and_getattribute(self):
        self.assert_is_a_failure("class Leaving(SystemExit): code, __getattribute__ = 3, lambda *call: object.__getattribute__(*call)\n"
                                 "raise Leaving")

    def test_an_exception_whose_hook_has_another_printed(self):
        self.assert_is_a_failure("def hook(*_): sys.excepthook = sys.__excepthook__; ctypes.pythonapi.PyRun_SimpleString(b'1 / 0')\n"
                                 "sys.excepthook = hook; raise OSError")


if __name__ == "__main__":
    unittest.main()
