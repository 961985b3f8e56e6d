"""Whole Python programs, as a user starts, interrupts and installs them. PYTHON names an interpreter with NumPy."""
import os
import random
import subprocess
import tempfile
import textwrap
import time
import unittest
from pathlib import Path

from harness import LoopbackJob, until

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ["BINARIES"]).parent
PYTHON = os.environ["PYTHON"]
PACKAGE = {"PYTHONPATH": str(BUILD / "python"), "PYTHONUNBUFFERED": "1", "PYTHONDONTWRITEBYTECODE": "1"}
WAVE = ROOT / "examples/python/wave2d.py"


def script(text):
    return PYTHON, "-c", "import halyard, numpy as np, os, sys, time\n" + textwrap.dedent(text)


def start(ranks, command, restarts=0, **more):
    return LoopbackJob(["run"], ["-n", ranks, "--restarts", restarts, "--", *command], **PACKAGE, **more)


class WithFolder(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def output_of(self, *command, status=0, **environment):
        run = subprocess.run(list(map(str, command)), env=os.environ | environment, cwd=self.folder, text=True,
                             capture_output=True, stdin=subprocess.DEVNULL, timeout=LoopbackJob.LONGEST)
        self.assertEqual(run.returncode, status, run.stdout + run.stderr)
        return run.stdout


class Endings(unittest.TestCase):
    def test_a_program_that_forgets_to_finalize_ends_well_once(self):
        with start(3, script("halyard.init(); halyard.world.barrier(); print('done')"), restarts=1) as job:
            self.assertEqual((job.finish(), job.lines, job.errors), (0, ["done"] * 3, []), job)

    def test_so_does_one_whose_standard_output_is_gone(self):
        for program in ("halyard.init(); sys.stdout.close()", "sys.stdout.close(); halyard.init()",
                        "sys.stdout = None; halyard.init()"):
            with self.subTest(program), start(2, script(program), restarts=1) as job:
                self.assertEqual((job.finish(), job.errors), (0, []), job)

    def test_an_exception_at_one_rank_is_a_failure_at_the_others(self):
        with start(3, script("""
            halyard.init()
            assert halyard.rank() != 1, "my own bug"
            try:
                halyard.world.barrier()
            except halyard.PeerFailed as error:
                print("lost", error.rank)
            """)) as job:
            self.assertEqual((job.finish(), job.count("lost")), (1, 2), job)
            self.assertIn("lost 1", job.lines)
            self.assertIn("rank 1", job.errors[-1])

    def test_so_it_is_while_another_thread_of_that_rank_waits(self):
        for begin in "threading.Thread(target=listen).start()", "pool.submit(listen)":
            with self.subTest(begin), start(2, script(f"""
                import concurrent.futures, threading
                halyard.init()
                word, pool = halyard.signals(), concurrent.futures.ThreadPoolExecutor()
                def listen():
                    halyard.wait(word, "==", 1)
                if halyard.rank() == 1:
                    {begin}
                    raise RuntimeError("my own bug")
                try:
                    halyard.world.barrier()
                except halyard.PeerFailed as error:
                    print("lost", error.rank)
                """), HALYARD_GRACE="60s") as job:
                self.assertEqual((job.finish(), job.lines), (1, ["lost 1"]), job)

    def test_a_wait_for_a_rank_that_has_exited_with_an_error_ends_the_job(self):
        with start(2, script("""
            halyard.init()
            ready = halyard.signals()
            if halyard.rank() == 1:
                sys.exit("cannot read the model")
            try:
                halyard.wait(ready, "==", 1)
            except (halyard.Mismatch, halyard.PeerFailed) as error:
                print("gave up on", error.rank)
            """)) as job:
            self.assertEqual((job.finish(), job.lines), (1, ["gave up on 1"]), job)

    def test_so_does_one_at_which_the_others_wait_for_each_other(self):
        with start(3, script("""
            halyard.init()
            ready = halyard.signals()
            if halyard.rank() == 1:
                sys.exit(3)
            try:
                halyard.wait(ready, "==", 1)
            except halyard.PeerFailed:
                print("gave up")
            """), HALYARD_GRACE="60s") as job:
            self.assertNotEqual(job.finish(), 0, job)
            self.assertEqual(job.lines, ["gave up"] * 2, job)

    def test_an_exit_with_an_error_that_is_caught_is_no_failure(self):
        with start(2, script("""
            halyard.init()
            for keeps in False, True:
                try:
                    sys.exit(3)
                except SystemExit as leaving:
                    assert type(leaving) is SystemExit and leaving.code == 3
                    kept = keeps and leaving
            time.sleep(3 * halyard.rank())
            sys.exit(0)
            """)) as job:
            self.assertEqual((job.finish(), job.errors), (0, []), job)

    def test_nor_is_one_whose_handler_exits_well(self):
        with start(3, script("""
            halyard.init()
            time.sleep(3 * (halyard.rank() == 0))
            try:
                sys.exit("nothing to plot")
            except SystemExit:
                if halyard.rank() == 1:
                    sys.exit(0)
                raise SystemExit
            """)) as job:
            self.assertEqual((job.finish(), job.errors), (0, []), job)

    def test_exit_may_be_kept_in_a_class(self):
        with start(1, script("""
            halyard.init()
            class App:
                leave = sys.exit
            App().leave(0)
            """)) as job:
            self.assertEqual((job.finish(), job.errors), (0, []), job)

    def test_an_exit_with_the_error_that_main_returns_is_seen(self):
        with start(3, script("""
            def main():
                halyard.init()
                ready = halyard.signals()
                if halyard.rank() == 1:
                    return 3
                try:
                    halyard.wait(ready, "==", 1)
                except halyard.PeerFailed:
                    print("gave up")
            sys.exit(main())
            """), HALYARD_GRACE="60s") as job:
            self.assertNotEqual(job.finish(), 0, job)
            self.assertEqual(job.lines, ["gave up"] * 2, job)

    def test_symmetric_arrays_can_be_read_after_the_job_and_in_a_forked_child(self):
        with start(2, script("""
            halyard.init()
            array = halyard.zeros(1 << 20)
            array += 2
            if os.fork() == 0:
                sys.exit()
            assert os.wait()[1] == 0
            halyard.finalize()
            print(array.sum())
            """)) as job:
            self.assertEqual((job.finish(), job.lines, job.errors), (0, ["2097152.0"] * 2, []), job)

    def test_an_exit_with_an_error_in_the_middle_of_the_steps_ends_the_job(self):
        with start(3, script("""
            halyard.init(resilient=True)
            grid = halyard.Grid(30)
            checkpoint = halyard.Checkpoint({"u": grid.add_field(grid.zeros(1), 1).array})
            grid.commit()
            def work(first):
                for step in range(first, 100):
                    checkpoint.step(step)
                    if (halyard.rank(), step) == (1, 50):
                        sys.exit("bad input")
                    grid.exchange()
                print("done")
            checkpoint.run(work)
            """), restarts=1) as job:
            self.assertEqual((job.finish(), job.lines), (1, []), job)
            self.assertIn("rank 1 exited with status 1", job.errors[-1])

    def test_a_daemon_thread_may_be_in_a_call_when_the_program_ends(self):
        for ending in "halyard.finalize()", "pass":
            with start(2, (PYTHON, "-c", "import atexit, time; atexit.register(time.sleep, 0.3)\n" + script(f"""
                import threading
                halyard.init()
                word, started = halyard.signals(), threading.Event()
                def listen():
                    started.set()
                    try:
                        halyard.wait(word, "==", 1)
                    except halyard.Error:
                        pass
                threading.Thread(target=listen, daemon=True).start()
                started.wait()
                time.sleep(0.05)
                {ending}
                """)[-1])) as job:
                self.assertEqual((job.finish(), job.errors), (0, []), job)

    def test_an_abort_gives_the_job_its_status(self):
        with start(3, script("halyard.init(); halyard.abort(7) if halyard.rank() == 2 else time.sleep(600)")) as job:
            self.assertEqual(job.finish(), 7, job)


class Exits(unittest.TestCase):
    """However a rank's exit is written, its status decides whether that is a failure."""

    def ends_the_job(self, ending, first=""):
        with start(3, (PYTHON, "-c", first + script(f"""
            halyard.init()
            ready = halyard.signals()
            if halyard.rank() == 1:
                exec({ending!r})
            try:
                halyard.wait(ready, "==", 1)
            except halyard.PeerFailed:
                print("gave up")
            """)[-1]), HALYARD_GRACE="60s") as job:
            until(lambda: job.launchers[0].exited, "the end of a job that hangs", 50)
            self.assertEqual(job.lines, ["gave up"] * 2, job)

    def test_an_error_that_is_raised(self):
        self.ends_the_job("raise SystemExit(1)")

    def test_the_built_in_exit(self):
        self.ends_the_job("exit('bad input')")

    def test_an_exit_that_was_imported_before_the_package(self):
        self.ends_the_job("leave(3)", "from sys import exit as leave\n")

    def test_one_that_is_caught_and_raised_again(self):
        self.ends_the_job("try: sys.exit(3)\nexcept SystemExit as error: kept = error\nraise kept")

    def test_one_whose_clean_up_catches_another(self):
        self.ends_the_job("try: sys.exit(3)\nfinally:\n try: sys.exit(0)\n except SystemExit: pass")

    def test_one_in_code_that_c_runs(self):
        self.ends_the_job("import ctypes; ctypes.pythonapi.PyRun_SimpleString(b'sys.exit(3)')")

    def test_a_good_end_after_a_caught_error_is_no_failure(self):
        """Rank 0 is still writing the results when the other ends well."""
        with start(2, script("""
            halyard.init()
            try:
                time.sleep(5) if halyard.rank() == 0 else sys.exit("nothing to plot")
            except SystemExit:
                exit(0)
            finally:
                print("tidied up")
            """)) as job:
            self.assertEqual(job.finish(), 0, "a good end was taken for a failure")

    def test_nor_is_one_after_the_program_has_read_an_errors_code(self):
        with start(2, script("""
            halyard.init()
            try:
                time.sleep(4) if halyard.rank() == 0 else sys.exit(3)
            except SystemExit as leaving:
                leaving.code += 1
                assert leaving.code == 4
            """)) as job:
            self.assertEqual((job.finish(), job.errors), (0, []), job)

    def test_a_finalize_that_fails_at_exit_loses_no_file(self):
        with start(3, (PYTHON, "-c", "import atexit; atexit.register(print, 'handled')\n" + script("""
            halyard.init(resilient=True)
            if halyard.rank() == 2:
                os._exit(9)
            results = open(os.dup(1), "w")
            print("result", file=results)
            """)[-1]), HALYARD_GRACE="60s") as job:
            self.assertEqual((job.finish(), sorted(job.lines)), (9, ["handled"] * 2 + ["result"] * 2), job)

    def test_and_gives_an_error_status(self):
        with start(1, script("halyard.init(); halyard._library.lib.halyard_resign()")) as job:
            self.assertEqual(job.finish(), 1, job)
            self.assertIn("exited with status 1", job.errors[-1])

    def test_a_caught_one_keeps_no_frame_and_exit_can_be_pickled(self):
        with start(1, script("""
            import pickle, weakref
            halyard.init()
            def tool():
                global kept
                cells = np.zeros(1)
                kept = weakref.ref(cells)
                sys.exit(3)
            try:
                tool()
            except SystemExit:
                pass
            print(kept())
            print(pickle.loads(pickle.dumps(sys.exit)) is sys.exit)
            """)) as job:
            self.assertEqual((job.finish(), job.lines), (0, ["None", "True"]), job)


class CodeOfAClass(unittest.TestCase):
    ends_the_job = Exits.ends_the_job

    def test_is_the_jobs_status(self):
        with start(2, script("""
            class Leaving(SystemExit):
                code = 3
            halyard.init()
            ready = halyard.signals()
            if halyard.rank() == 1:
                sys.exit(Leaving(3))
            try:
                halyard.wait(ready, "==", 1, ranks=[1])
            except halyard.PeerFailed:
                time.sleep(100)  # until the launcher ends it, so that its own error cannot come first
            """)) as job:
            self.assertEqual(job.finish(), 3, "the status was lost")

    def test_is_seen_in_a_class_that_is_made_after_init(self):
        self.ends_the_job("class Leaving(SystemExit): code = property(lambda self: 3)\nraise Leaving")

    def test_and_in_one_that_inherits_it(self):
        self.ends_the_job("raise Leaving", "class Base(SystemExit): code = 3\nclass Leaving(Base): pass\n")

    def test_a_destructor_may_read_another_code_meanwhile(self):
        self.ends_the_job("class Reader:\n def __del__(self): SystemExit(0).code\n"
                          "def leave(reader): sys.exit(3)\nleave(Reader())")

    def test_of_0_is_no_failure(self):
        with start(2, script("""
            class Done(SystemExit):
                code = 0
            halyard.init()
            time.sleep(4) if halyard.rank() == 0 else sys.exit(Done("finished"))
            """)) as job:
            self.assertEqual((job.finish(), job.errors), (0, []), job)


class EarlierExceptions(unittest.TestCase):
    ends_the_job = Exits.ends_the_job

    def test_one_that_an_extension_has_printed_is_no_failure(self):
        with start(2, script("""
            import ctypes
            halyard.init()
            if halyard.rank() == 0:
                ctypes.pythonapi.PyRun_SimpleString(b"1 / 0")
            """)) as job:
            self.assertEqual(job.finish(), 0, job)

    def test_an_earlier_console_hides_no_uncaught_one(self):
        self.ends_the_job("import code, io; sys.stdin = io.StringIO(); sys.stdout = sys.stderr; code.interact(); raise OSError")

    def test_one_at_the_interpreters_prompt_is_no_failure(self):
        with start(2, ("sh", "-c", f"printf 'import halyard\\nhalyard.init()\\nhalyard.rank() or 1 / 0\\n' | {PYTHON} -i")) as job:
            self.assertEqual(job.finish(), 0, job)
            self.assertNotIn("halyard.finalize", "".join(job.errors))


class RareEndings(unittest.TestCase):
    def assert_is_a_failure(self, ending, first=""):
        """The others wait for each other, so a rank that merely finalizes does not end their waits."""
        with start(3, (PYTHON, "-c", first + script(f"""
            import ctypes
            halyard.init()
            never = halyard.signals()
            halyard.world.barrier()
            if halyard.rank() == 1:
                exec({ending!r})
            try:
                halyard.wait(never, "==", 1, timeout=6)
            except halyard.PeerFailed:
                print("told")
            """)[-1]), HALYARD_GRACE="60s") as job:
            self.assertNotEqual(job.finish(), 0, job)
            self.assertEqual(job.lines, ["told"] * 2, job)

    def test_an_exit_whose_class_has_its_own_code_and_getattribute(self):
        self.assert_is_a_failure("class Leaving(SystemExit): code, __getattribute__ = 3, lambda *call: object.__getattribute__(*call)\n"
                                 "raise Leaving")

    def test_an_exception_whose_hook_has_another_printed(self):
        self.assert_is_a_failure("def hook(*_): sys.excepthook = sys.__excepthook__; ctypes.pythonapi.PyRun_SimpleString(b'1 / 0')\n"
                                 "sys.excepthook = hook; raise OSError")

    def test_an_exit_that_was_kept_in_a_list(self):
        self.assert_is_a_failure("kept[0](3)", "import sys; kept = [sys.exit]\n")

    def test_pythons_own_exit_is_left_as_it_was(self):
        with start(1, (PYTHON, "-c", "import sys; own = lambda: (sys.exit, dict(vars(SystemExit))); before = own(); "
                                     "import halyard; halyard.init(); print(own() == before)")) as job:
            self.assertEqual((job.finish(), job.lines), (0, ["True"]), job)

    def test_a_registered_array_serves_its_peers_when_the_interpreter_has_gone(self):
        with start(2, script("""
            halyard.init()
            cells = np.full(1 << 22, halyard.rank())
            halyard.register(cells)
            if halyard.rank() == 0:
                try:
                    halyard.wait_any([(cells[:1], "==", 9)], ranks=[1])
                except halyard.Mismatch:  # rank 1 is finalizing
                    print(halyard.get(cells, 1).sum())
            """), HALYARD_PATHS="tcp") as job:
            self.assertEqual((job.finish(), job.lines), (0, [str(1 << 22)]), job)


class Interrupts(unittest.TestCase):
    """Rank 0 blocks for good, and gets SIGINT. Rank 1 is alive, and does not take part."""

    def interrupted(self, call, afterwards="pass", peer="halyard.wait(word, '==', 1)"):
        job = self.enterContext(start(2, script(f"""
            import asyncio, signal, threading
            signal.signal(signal.SIGINT, signal.default_int_handler)  # a test runner may have had it ignored
            halyard.init()
            word = halyard.signals()
            halo = halyard.Halo([halyard.Edge(1 - halyard.rank(), 8)])
            if halyard.rank() == 1:
                {peer}
                sys.exit()
            threading.Timer(1, os.kill, [os.getpid(), signal.SIGINT]).start()
            try:
                {call}
            except KeyboardInterrupt:
                print("caught")
                {afterwards}
            """), HALYARD_GRACE="1s"))
        return job.finish(), job

    def test_an_interrupted_wait_leaves_the_job_usable(self):
        status, job = self.interrupted("halyard.wait(word, '==', 1)", "halyard.signal(word, 1, rank=1)")
        self.assertEqual((status, job.lines), (0, ["caught"]), job)

    def test_a_signal_that_has_been_caught_does_not_interrupt_the_next_call(self):
        """The main thread keeps the GIL from the signal until that call."""
        with start(2, script("""
            import signal
            signal.signal(signal.SIGINT, signal.default_int_handler)
            halyard.init()
            sys.setswitchinterval(10)
            try:
                while halyard.rank() == 0:
                    os.kill(os.getpid(), signal.SIGINT)
                time.sleep(2)
            except KeyboardInterrupt:
                print("caught")
            halyard.world.barrier()
            """)) as job:
            self.assertEqual((job.finish(), job.lines), (0, ["caught"]), job)

    def test_an_interrupted_collective_call_raises_and_the_others_are_told(self):
        for call in "halyard.world.barrier()", "halo.outbox(0); halo.start(); halo.wait()":
            status, job = self.interrupted(call, "assert halyard.is_out(); time.sleep(0.2)")
            self.assertEqual(job.lines, ["caught"], job)
            self.assertIn("PeerFailed", "".join(job.errors))
            self.assertNotEqual(status, 0)

    def test_a_collective_call_is_interrupted_under_asyncio(self):
        status, job = self.interrupted("""async def main():
                    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, print)
                    halyard.world.barrier()
                asyncio.run(main())""")
        self.assertEqual(job.lines, ["caught"], job)
        self.assertNotEqual(status, 0)

    def test_the_programs_own_wake_up_descriptor_hears_of_signals_that_come_during_a_call(self):
        status, job = self.interrupted("""read_end, write_end = os.pipe2(os.O_NONBLOCK)
                signal.set_wakeup_fd(write_end)
                halyard.world.barrier()""", "print(list(os.read(read_end, 9)), signal.set_wakeup_fd(-1) == write_end)")
        self.assertEqual(job.lines, ["caught", "[2] True"], job)

    def test_an_interrupted_finalize_raises_and_fails_the_job(self):
        status, job = self.interrupted("halyard.finalize()", "raise", peer="time.sleep(600)")
        self.assertEqual(job.lines, ["caught"], job)
        self.assertIn("KeyboardInterrupt", job.errors, job)
        self.assertNotEqual(status, 0)

    def test_one_at_exit_ends_the_process(self):
        with start(2, script("""
            import signal
            signal.signal(signal.SIGINT, signal.default_int_handler)
            halyard.init()
            word, pids = halyard.signals(), halyard.world.allgather(os.getpid())
            if halyard.rank() == 1:
                try:
                    halyard.wait(word, "==", 1, ranks=[0])
                except halyard.Mismatch:  # rank 0 is finalizing
                    os.kill(pids[0], signal.SIGINT)
                    time.sleep(600)
            """), HALYARD_GRACE="1s") as job:
            self.assertEqual(job.finish(), 130, job)

    def test_an_interrupted_init_raises(self):
        """Rank 1 never calls it, or stops inside it, before rank 0 has come."""
        for peer in "time.sleep(600)", "threading.Timer(1, os.kill, [os.getpid(), signal.SIGSTOP]).start(); halyard.init()":
            with self.subTest(peer), start(2, script(f"""
                import signal, threading
                signal.signal(signal.SIGINT, signal.default_int_handler)
                if os.environ["HALYARD_RANK"] == "1":
                    {peer}
                    time.sleep(600)
                time.sleep(2)
                try:
                    threading.Timer(1, os.kill, [os.getpid(), signal.SIGINT]).start()
                    halyard.init()
                    time.sleep(600)
                finally:
                    print("cleaned up")
                """), HALYARD_GRACE="1s", HALYARD_FAILURE_TIMEOUT="off") as job:
                self.assertNotEqual(job.finish(), 0)
                self.assertEqual(job.lines, ["cleaned up"], job)
                self.assertIn("KeyboardInterrupt", job.errors, job)

    def test_so_does_one_that_waits_for_a_connection(self):
        rule = "table ip t { chain c { type filter hook input priority 0; ip protocol tcp drop; }; }"
        without_tcp = ["unshare", "-rn", "sh", "-c", f'ip link set lo up && nft "{rule}" && exec "$@"', "sh"]
        if subprocess.run([*without_tcp, "true"], capture_output=True).returncode != 0:
            self.skipTest("cannot make a network namespace that drops TCP")
        settings = dict(HALYARD_PATHS="tcp", HALYARD_STARTUP_TIMEOUT="60s", HALYARD_FAILURE_TIMEOUT="off", HALYARD_GRACE="1s")
        run = subprocess.run([*without_tcp, BUILD / "bin/halyard", "run", "-n", "2", "--", *script("""
            import signal, threading
            signal.signal(signal.SIGINT, signal.default_int_handler)
            if os.environ["HALYARD_RANK"] == "1":
                halyard.init()
            began = time.monotonic()
            try:
                threading.Timer(2, os.kill, [os.getpid(), signal.SIGINT]).start()
                halyard.init()
            except KeyboardInterrupt:
                print("before the timeout" if time.monotonic() - began < 55 else "only after it")
                os._exit(1)
            """)], env=os.environ | PACKAGE | settings, text=True, capture_output=True, timeout=LoopbackJob.LONGEST)
        self.assertEqual(run.stdout, "before the timeout\n", run.stderr)


class CtrlCInMpi(unittest.TestCase):
    def test_ends_the_process_and_says_why(self):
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
            halyard.init(types.SimpleNamespace(Get_rank=lambda: 0, Get_size=lambda: 2, Allgather=functools.partial(lock, mutex)))
            """)) as job:
            self.assertEqual(job.finish(), 130, job)
            self.assertIn("KeyboardInterrupt", job.errors)


class Recovery(WithFolder):
    def wave(self, ranks, *arguments, **more):
        with start(ranks, ["env", "-C", self.folder, PYTHON, WAVE, "--steps", 200, *arguments], restarts=1, **more) as job:
            self.assertEqual(job.finish(), 0, job)
            return job.lines, (self.folder / "wave.png").read_bytes()

    def test_the_example_draws_the_same_picture_after_a_rank_is_killed(self):
        (_, result), picture = self.wave(1)
        self.assertGreater(len(picture), 10000)
        for hosts, victim in (1, 2), (3, 0):
            lines, again = self.wave(6, "--crash", victim, hosts=hosts)
            self.assertEqual((lines[-1], again), (result, picture))
            self.assertRegex(lines[-2], "starting at step (50|100)$")

    def test_a_process_that_repeats_the_first_job_is_not_let_into_the_second(self):
        with start(2, script("""
            for job in 1, 2:
                halyard.init(resilient=True)
                if job == 2 and halyard.rank() == 1 and halyard.incarnation() == 0: os._exit(3)
                halyard.Checkpoint({}).run(lambda first: print(job, halyard.world.allreduce(job)))
                halyard.finalize()
            """), restarts=1, HALYARD_GRACE="0") as job:
            self.assertNotEqual(job.finish(), 0, job)
            self.assertEqual(set(job.lines), {"1 2"}, job)

    def test_kills_at_random_moments_change_no_bit(self):
        """The ranks step until told to stop, and then compare their state with that of one process that did it all."""
        stop, dice = self.folder / "stop", random.Random(7)
        with start(6, script(f"""
            halyard.init(resilient=True)
            initial = np.random.default_rng(1).integers(0, 1 << 63, (48, 40), "uint64")
            grid = halyard.Grid(initial.shape, periodic=True)
            levels = halyard.Levels(grid.zeros(1, "uint64"), grid.zeros(1, "uint64"))
            field = grid.add_field(levels, 1)
            grid.commit()
            levels[0][field.owned] = initial[grid.block.slices]
            checkpoint = halyard.Checkpoint(dict(u=levels), interval_steps=7)
            def mixed(u):
                return 3 * u[1:-1, 1:-1] + (u[2:, 1:-1] ^ u[:-2, 1:-1] >> 7) + (u[1:-1, 2:] ^ u[1:-1, :-2] >> 5)
            def work(first):
                for step in range(first, 1 << 60):
                    checkpoint.step(step)
                    if step == first + 20 and halyard.rank() == 0:
                        print("stepping")
                    if step % 20 == 0 and halyard.world.allreduce(int(os.path.exists("{stop}"))):
                        break
                    grid.exchange(levels[step])
                    levels[step + 1][field.owned] = mixed(levels[step])
                whole = initial
                for _ in range(step):
                    whole = mixed(np.pad(whole, 1, "wrap"))
                print("right" if (levels[step][field.owned] == whole[grid.block.slices]).all() else "wrong")
            checkpoint.run(work)
            """), restarts=8, hosts=3, OMP_NUM_THREADS="1") as job:
            for kill in range(8):
                job.wait_for("stepping", kill + 1)
                time.sleep(dice.uniform(0, 0.02))
                job.kill(dice.randrange(6))
            job.wait_for("stepping", 9)
            stop.touch()
            self.assertEqual((job.finish(), job.count("right"), job.count("wrong")), (0, 6, 0), job)

    def test_a_newcomers_mistake_is_explained_in_pythons_own_terms(self):
        with start(1, script("halyard.init(resilient=True); halyard.Checkpoint({'time': 0.0})"), restarts=1) as job:
            self.assertEqual(job.finish(), 1, job)
            self.assertIn("an array of one element", "".join(job.errors))

    def test_a_new_job_resumes_from_a_directory_only_with_the_same_blocks_and_types(self):
        def run(placement="last_fastest", dtype="float64"):
            with start(4, script(f"""
                halyard.init(resilient=True)
                state = {{"u": np.zeros((4, 4), "{dtype}")}}
                checkpoint = halyard.Checkpoint(state, directory="{self.folder}", interval_steps=5)
                grid = halyard.Grid((8, 8), blocks=(2, 2), placement="{placement}")
                def work(first):
                    for step in range(first, 7):
                        checkpoint.step(step)
                        state["u"] += 1
                    checkpoint.wait()
                    return first
                print(checkpoint.run(work), int(state["u"].max()))
                """)) as job:
                return job.lines if job.finish() == 0 else "".join(job.errors)

        self.assertEqual([run(), run()], [["0 7"] * 4, ["5 7"] * 4])
        self.assertIn("Mismatch", run(placement="first_fastest"))
        self.assertIn("Mismatch", run(dtype="int64"))

    def test_a_loop_of_the_programs_own_rejoins_and_keeps_its_memory(self):
        with start(3, script("""
            halyard.init(will_rejoin=True)
            born_in = halyard.incarnation()
            if (halyard.rank(), born_in) == (1, 0):
                os._exit(3)
            while True:
                try:
                    print(halyard.world.allreduce(born_in + 1), halyard.incarnation())
                    break
                except halyard.PeerFailed:
                    halyard.rejoin()
            """), restarts=1) as job:
            self.assertEqual((job.finish(), job.lines), (0, ["4 1"] * 3), job)

    def test_one_that_rejoins_makes_its_objects_again_and_goes_on_from_its_checkpoint(self):
        with start(3, script("""
            halyard.init(resilient=True, will_rejoin=True)
            def work(first):
                for step in range(first, 10):
                    checkpoint.step(step)
                    checkpoint.wait()
                    total[0] += halyard.world.allreduce(step)
                    if (halyard.rank(), halyard.incarnation(), step) == (1, 0, 7):
                        os._exit(3)
                return first
            while True:
                try:
                    total = halyard.zeros(1, int)
                    checkpoint = halyard.Checkpoint(dict(total=total), interval_steps=5)
                    print(checkpoint.run(work), total[0])
                    break
                except halyard.PeerFailed:
                    halyard.rejoin()
                    try:
                        checkpoint.step(7)
                    except halyard.InvalidArgument:
                        print("gone", total[0] > 0)
            """), restarts=1) as job:
            self.assertEqual((job.finish(), sorted(job.lines)), (0, ["5 135"] * 3 + ["gone True"] * 2), job)

    def test_a_rejoin_that_is_refused_names_its_cure_and_leaves_the_job_intact(self):
        for option, restarts, cure in (False, 1, "will_rejoin"), (True, 0, "--restarts"):
            with self.subTest(cure), start(2, script(f"""
                halyard.init(will_rejoin={option})
                try:
                    halyard.rejoin()
                except halyard.Error as error:
                    print("{cure}" in str(error), halyard.world.allreduce(1))
                """), restarts) as job:
                self.assertEqual((job.finish(), job.lines, job.errors), (0, ["True 2"] * 2, []), job)


class Starting(WithFolder):
    def test_two_scripts_are_two_programs_whatever_their_names_and_a_copy_is_the_same(self):
        for name, comment in ("wave", ""), ("copy", ""), ("heat", "# another"):
            (self.folder / name).mkdir()
            (self.folder / name / "main.py").write_text(f"import halyard\nhalyard.init()\n{comment}")
        for other, status in ("copy", 0), ("heat", 1):
            choice = f"[ $HALYARD_RANK = 0 ] && name=wave || name={other}; exec {PYTHON} {self.folder}/$name/main.py"
            with LoopbackJob(["run"], ["-n", 2, "--", "sh", "-c", choice], hosts=2, **PACKAGE) as job:
                self.assertEqual((job.finish(), "run different programs" in str(job)), (status, bool(status)), job)

    def test_with_no_launcher(self):
        self.assertEqual(self.output_of(*script("halyard.init(); print(halyard.rank(), halyard.size())"), **PACKAGE), "0 1\n")

    def test_after_an_abort_that_no_launcher_hears_it_resigns_before_mpi_would_wait_at_exit(self):
        program = "import atexit; atexit.register(lambda: print(halyard.is_out())); import halyard; halyard.init(); halyard.abort(0)"
        self.assertEqual(self.output_of(PYTHON, "-c", program, **PACKAGE), "True\n")

    def under_mpi(self, text, status=0):
        if subprocess.run([PYTHON, "-c", "import mpi4py"], capture_output=True).returncode:
            self.skipTest(f"{PYTHON} has no mpi4py")
        return self.output_of("mpirun.openmpi", "--oversubscribe", "--mca", "btl", "self,vader", "-n", 4, *script(text), status=status,
                              **PACKAGE, TMPDIR=str(self.folder), OMPI_ALLOW_RUN_AS_ROOT="1", OMPI_ALLOW_RUN_AS_ROOT_CONFIRM="1")

    def test_beside_mpi4py_a_wait_for_a_rank_that_has_exited_ends(self):
        self.assertEqual(self.under_mpi("""
            from mpi4py import MPI
            halyard.init(MPI.COMM_WORLD)
            word = halyard.signals()
            if halyard.rank() > 0:
                sys.exit()
            try:
                halyard.wait(word, "==", 1, ranks=[1])
            except halyard.Mismatch as error:
                print(error.rank)
            halyard.finalize()
            """), "1\n")

    def test_so_do_two_waits_that_name_no_rank(self):
        self.assertEqual(self.under_mpi("""
            from mpi4py import MPI
            halyard.init(MPI.COMM_WORLD)
            word, rest = halyard.signals(), MPI.COMM_WORLD.Split(halyard.rank() == 1)
            if halyard.rank() == 1:
                sys.exit()
            try:
                halyard.wait(word, "==", 1)
            except halyard.Mismatch as error:
                if told := rest.gather(error.rank):
                    print(told)
            """).splitlines()[0], "[1, 1, 1]")

    def test_an_exit_with_an_error_is_a_failure_to_such_waits(self):
        """Rank 1 lingers, or mpirun would end the others before they had printed."""
        self.assertEqual(self.under_mpi("""
            from mpi4py import MPI
            halyard.init(MPI.COMM_WORLD)
            word, rest = halyard.signals(), MPI.COMM_WORLD.Split(halyard.rank() == 1)
            class Lingering:
                def __del__(self, barrier=MPI.COMM_WORLD.Barrier):
                    barrier()
            if halyard.rank() == 1:
                lingering = Lingering()
                sys.exit(3)
            try:
                halyard.wait(word, "==", 1)
            except halyard.PeerFailed as error:
                if told := rest.gather(error.rank):
                    print(told)
                MPI.COMM_WORLD.Barrier()
                time.sleep(100)
            """, status=3).splitlines()[0], "[1, 1, 1]")

    def test_from_mpi4py_communicators(self):
        output = self.under_mpi("""
            from mpi4py import MPI
            rank = MPI.COMM_WORLD.rank
            halyard.init(MPI.COMM_WORLD.Split(rank % 2))
            sums = MPI.COMM_WORLD.gather(halyard.world.allreduce(rank))
            if rank == 0:
                print(sums)
            """)
        self.assertEqual(output, "[2, 4, 2, 4]\n")


class Installing(WithFolder):
    SUM = "import halyard; halyard.init(); total = halyard.world.allreduce(1); halyard.rank() or print(total)"

    def test_an_installation_can_be_moved(self):
        self.output_of("cmake", "--install", BUILD, "--prefix", self.folder / "first")
        prefix = (self.folder / "first").rename(self.folder / "moved")
        (packages,) = prefix.glob("lib/python3*/*-packages")
        self.assertEqual(self.output_of(prefix / "bin/halyard", "run", "-n", 2, "--", PYTHON, "-c", self.SUM,
                                        PYTHONPATH=str(packages)), "2\n")

    def test_pip_installs_the_package_and_the_command_offline(self):
        self.output_of(PYTHON, "-m", "venv", "--system-site-packages", "--without-pip", "venv")
        python = self.folder / "venv/bin/python"
        self.output_of(python, "-m", "pip", "install", "--no-index", "--no-cache-dir", "--ignore-installed", "--no-deps",
                       "--config-settings", f"build-dir={BUILD}", ROOT, PYTHONDONTWRITEBYTECODE="1")
        self.assertEqual(self.output_of(self.folder / "venv/bin/halyard", "run", "-n", 2, "--", python, "-c", self.SUM), "2\n")

    def test_the_type_hints_are_right(self):
        if subprocess.run([PYTHON, "-c", "import mypy"], capture_output=True).returncode:
            self.skipTest(f"{PYTHON} has no mypy")
        self.output_of(PYTHON, "-m", "mypy", "--config-file", ROOT / "pyproject.toml", ROOT / "bindings/python/halyard")


if __name__ == "__main__":
    unittest.main()
