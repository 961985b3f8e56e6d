"""Programs that fail, start or finish off the usual path: on a thread, beside MPI, or in a destructor."""
import os
import subprocess
import tempfile
import textwrap
import unittest

from programs_test import PACKAGE, PYTHON, script, start


class FailingThreads(unittest.TestCase):
    def test_an_exception_that_ends_a_threads_loop_restarts_the_job(self):
        program = script("""
            import threading
            halyard.init(resilient=True)
            total = np.zeros(1, int)
            checkpoint = halyard.Checkpoint({"total": total}, interval_steps=10)
            def work(first):
                for step in range(first, 50):
                    checkpoint.step(step)
                    if (halyard.rank(), halyard.incarnation(), step) == (1, 0, 35):
                        raise OSError
                    total[0] += halyard.world.allreduce(1)
                print(total[0])
            threading.Thread(target=checkpoint.run, args=[work]).start()""")
        with start(2, program, restarts=1) as job:
            self.assertEqual((job.finish(), job.lines), (0, ["100"] * 2), job)

    def status_after(self, work, daemon=False, ending="pass"):
        with start(2, script(f"""
            import threading
            halyard.init()
            thread = threading.Thread(target=exec, args=[{work!r}, globals()], daemon={daemon})
            thread.start()
            thread.join()
            {ending}""")) as job:
            return job.finish()

    def test_a_solvers_exception_fails_the_job(self):
        for work, daemon, ending in (("raise OSError", False, "pass"), ("raise OSError", False, "halyard.finalize()"),
                                     ("halyard.world.barrier(); raise OSError", True, "pass"),
                                     ("halyard.world.barrier(); sys.exit('bad input')", False, "pass"),
                                     ("halyard.finalize(); raise OSError", False, "pass")):
            with self.subTest(work=work, ending=ending):
                self.assertEqual(self.status_after(work, daemon, ending), 1)

    def test_so_does_a_writers_after_the_rank_has_finalized(self):
        self.assertEqual(self.status_after("pass", ending="halyard.finalize(); threading.Thread(target=open, args=['']).start()"), 1)

    def test_a_good_exit_and_a_daemon_that_takes_no_part_fail_nothing(self):
        self.assertEqual(self.status_after("halyard.world.barrier(); sys.exit()"), 0)
        self.assertEqual(self.status_after("raise OSError", daemon=True), 0)


class ExitBesideAThread(unittest.TestCase):
    def start(self, ending, others="halyard.world.barrier()"):
        return start(2, script(f"""
            import threading
            halyard.init()
            word = halyard.signals()
            if halyard.rank() == 1:
                threading.Thread(target=lambda: print("got", halyard.wait(word, "==", 1))).start()
                exec({ending!r})
            try:
                {others}
            except halyard.PeerFailed:
                print("told")
                time.sleep(100)  # until the launcher ends it"""), HALYARD_GRACE="1s")

    def test_one_with_an_error_ends_the_job_with_its_status(self):
        for ending, status in ("sys.exit('bad input')", 1), ("raise SystemExit(3)", 3):
            with self.subTest(ending), self.start(ending) as job:
                self.assertEqual(job.finish(), status, job)

    def test_a_good_one_waits_for_the_thread(self):
        with self.start("try: sys.exit(3)\nexcept SystemExit as caught: sys.exit(caught.code - 3)",
                        "time.sleep(3); halyard.signal(word, 1, 1)") as job:
            self.assertEqual((job.finish(), job.lines), (0, ["got 1"]), job)


class ExitOfMain(unittest.TestCase):
    ENDING = "raise SystemExit(main())"

    def test_ends_the_wait_of_a_thread_that_main_has_started(self):
        with start(1, script(f"""
            import threading
            def main():
                halyard.init()
                threading.Thread(target=halyard.wait, args=(halyard.signals(), "==", 1), kwargs=dict(timeout=15)).start()
                return 3
            {self.ENDING}""")) as job:
            self.assertEqual(job.finish(), 3, job)
            self.assertIn("PeerFailed", "".join(job.errors), "the thread's wait was not ended")


class ExitLookedUpEarly(ExitOfMain):
    ENDING = "sys.exit(main())"


class FailingBesideMpi(unittest.TestCase):
    def setUp(self):
        if subprocess.run([PYTHON, "-c", "import mpi4py"], capture_output=True).returncode:
            self.skipTest(f"{PYTHON} has no mpi4py")

    def start(self, ending, failing="(halyard.rank(), halyard.incarnation()) == (1, 0)"):
        return start(2, script(f"""
            from mpi4py import MPI
            def main():
                halyard.init(resilient=True)
                if {failing}:
                    {ending}
                print(MPI.COMM_WORLD.allreduce(1))
            sys.exit(main())"""), restarts=1, OMPI_MCA_mpi_yield_when_idle="1", OMPI_MCA_btl="self,vader")

    def test_an_error_restarts_ranks_that_wait_inside_mpi(self):
        for ending in "raise OSError", "return 3", "raise SystemExit('bad input')":
            with self.subTest(ending), self.start(ending) as job:
                self.assertEqual((job.finish(), job.lines), (0, ["2"] * 2), job)

    def test_ranks_that_all_exit_with_an_error_keep_their_status(self):
        with self.start("print('ran'); return 3", "True") as job:
            self.assertEqual((job.finish(), job.lines), (3, ["ran"] * 2), job)


class WaitingBesideMpi(unittest.TestCase):
    setUp = FailingBesideMpi.setUp

    def test_a_message_that_needs_its_sender_arrives_while_that_waits_for_the_receiver(self):
        with start(2, script("""
            from mpi4py import MPI
            MPI.Attach_buffer(bytearray(1 << 20))
            def send():
                message = np.zeros(1 << 14)
                MPI.COMM_WORLD.Recv(message, 0) if MPI.COMM_WORLD.rank else MPI.COMM_WORLD.Bsend(message, 1)
            send()
            halyard.init(resilient=True)
            def work(_):
                checkpoint.step(0), send(), checkpoint.step(1), checkpoint.wait()
                send(), halyard.world.barrier(), send()
            checkpoint = halyard.Checkpoint({"u": np.zeros(1)}, interval_steps=1)
            checkpoint.run(work)
            send()
            halyard.finalize()"""), OMPI_MCA_mpi_yield_when_idle="1", OMPI_MCA_btl="self,vader") as job:
            self.assertEqual(job.finish(), 0, job)

    def test_so_it_does_if_mpi_is_loaded_late(self):
        with start(2, script("""
            halyard.init()
            from mpi4py import MPI
            MPI.Attach_buffer(bytearray(1 << 20))
            (MPI.COMM_WORLD.Recv if halyard.rank() else MPI.COMM_WORLD.Bsend)(np.zeros(1 << 14), 1 - halyard.rank())
            halyard.world.barrier()"""), OMPI_MCA_mpi_yield_when_idle="1", OMPI_MCA_btl="self,vader") as job:
            self.assertEqual(job.finish(), 0, job)


class StartingBesideMpi(unittest.TestCase):
    setUp = FailingBesideMpi.setUp

    def test_a_large_message_that_needs_its_sender_arrives_within_the_start_up_timeout(self) -> None:
        with start(2, script("""
            from mpi4py import MPI
            MPI.Attach_buffer(np.empty(129 << 20, np.uint8))
            world = MPI.COMM_WORLD
            (world.Recv if world.rank else world.Bsend)(np.zeros(128 << 20, np.uint8), 1 - world.rank)
            halyard.init()"""), OMPI_MCA_mpi_yield_when_idle="1", OMPI_MCA_btl="self,vader") as job:
            self.assertEqual(job.finish(), 0, job)


class CleaningUpBesideMpi(unittest.TestCase):
    setUp = FailingBesideMpi.setUp

    def outcome(self, body, failure="raise OSError", before="pass", restarts=1):
        """Rank 1 fails once in `solve`, while rank 0 waits for it inside MPI."""
        with tempfile.NamedTemporaryFile("w", suffix=".py") as file:
            print(textwrap.dedent(f"""
                import atexit, contextlib, os, sys, threading, time
                from mpi4py import MPI
                {before}
                import halyard
                halyard.init(resilient=True)
                def solve():
                    if (halyard.rank(), halyard.incarnation()) == (1, 0):
                        {failure}
                    print(MPI.COMM_WORLD.allreduce(1))
                """) + body, file=file, flush=True)
            with start(2, [PYTHON, "-B", file.name], restarts=restarts, HALYARD_GRACE="1s",
                       OMPI_MCA_mpi_yield_when_idle="1", OMPI_MCA_btl="self,vader") as job:
                return job.finish(), job.lines


class HandlersThatFinalizeMpi(CleaningUpBesideMpi):
    HANDLERS = "atexit.register(MPI.Finalize)", "atexit.register(lambda: MPI.Finalize())"

    def test_a_later_one_does_not_keep_back_an_error(self):
        for handler in self.HANDLERS:
            for failure, status in ("raise OSError", 1), ("sys.exit(3)", 3):
                with self.subTest(handler=handler, failure=failure):
                    self.assertEqual(self.outcome(f"atexit.register(print, 'tidy'); {handler}; solve()", failure, restarts=0),
                                     (status, ["tidy"]))

    def test_nor_does_an_earlier_one(self):
        for handler in self.HANDLERS:
            with self.subTest(handler):
                self.assertEqual(self.outcome("solve()", before=f"atexit.register(print, 'tidy'); {handler}", restarts=0),
                                 (1, ["tidy"]))

    def test_after_a_good_end_the_remaining_handlers_still_have_the_job(self):
        self.assertEqual(self.outcome(f"atexit.register(lambda: print(halyard.world.allreduce(1))); {self.HANDLERS[1]}"),
                         (0, ["2"] * 2))

    def test_they_work_when_all_ranks_end_alike(self):
        for handler, status in zip(self.HANDLERS * 2, (0, 0, 3, 3)):
            with self.subTest(handler=handler, status=status):
                self.assertEqual(self.outcome(f"atexit.register(lambda: print(MPI.Is_finalized())); {handler}; sys.exit({status})"),
                                 (status, ["True"] * 2))


class FinalizingAfterAnError(CleaningUpBesideMpi):
    def test_it_restarts_ranks_that_wait_inside_mpi(self):
        for body in ("try: solve()\nfinally: halyard.finalize()",
                     "try: solve()\nexcept OSError: halyard.finalize(); raise",
                     "try: solve()\nexcept OSError as error: halyard.finalize(); raise RuntimeError from error",
                     "try: solve()\nexcept OSError: halyard.finalize(); sys.exit(1)",
                     "try: raise KeyError\nexcept KeyError:\n try: solve()\n finally: halyard.finalize()",
                     "with contextlib.ExitStack() as stack: stack.callback(halyard.finalize); solve()",
                     "thread = threading.Thread(target=solve); thread.start(); thread.join(); halyard.finalize()"):
            with self.subTest(body):
                self.assertEqual(self.outcome(body), (0, ["2"] * 2))

    def test_so_does_a_rank_that_a_writer_keeps_from_exiting(self):
        self.assertEqual(self.outcome("done = threading.Event(); threading.Thread(target=done.wait).start(); solve(); done.set()"),
                         (0, ["2"] * 2))

    def test_it_waits_for_a_slow_rank_after_a_caught_error_or_a_good_exit(self):
        for body in ("try: raise OSError\nexcept OSError: halyard.finalize()", "try: sys.exit()\nfinally: halyard.finalize()",
                     "try: raise OSError\nexcept OSError: halyard.finalize(); raise SystemExit(0)"):
            with self.subTest(body):
                self.assertEqual(self.outcome("time.sleep(3 * halyard.rank())\n" + body, restarts=0), (0, []))


class FinallyWithSource(CleaningUpBesideMpi):
    BODY = "try: solve()\nfinally: halyard.finalize()"

    def test_an_error_ends_the_job(self):
        alarm = "timer = threading.Timer(15, lambda: (print('it hangs'), os._exit(1))); timer.daemon = True; timer.start()\n"
        self.assertEqual(self.outcome(alarm + self.BODY, restarts=0), (1, []))


class FinallyWithoutSource(FinallyWithSource):
    BODY = f"exec({FinallyWithSource.BODY!r})"


class CaughtError(FinallyWithSource):
    BODY = "try: solve()\nexcept OSError: status = 1\nhalyard.finalize(); sys.exit(status)"


class LateCalls(unittest.TestCase):
    def test_a_destructor_may_finalize(self):
        program = script("""
            class Solver:
                def __del__(self):
                    halyard.finalize()
                    print("finalized")
            halyard.init()
            solver = Solver()""")
        with start(2, program) as job:
            self.assertEqual((job.finish(), job.lines, job.errors), (0, ["finalized"] * 2, []), job)

    def test_ctrl_c_ends_a_barrier_after_another_thread_has_joined(self):
        program = script("""
            import concurrent.futures, signal, threading
            signal.signal(signal.SIGINT, signal.default_int_handler)
            concurrent.futures.ThreadPoolExecutor().submit(halyard.init).result()
            word = halyard.signals()
            try:
                if halyard.rank() == 1:
                    halyard.wait(word, "==", 1, timeout=60)
                threading.Timer(0.5, os.kill, (os.getpid(), signal.SIGINT)).start()
                halyard.world.barrier()
            except (KeyboardInterrupt, halyard.PeerFailed) as error:
                print(type(error).__name__)""")
        with start(2, program) as job:
            job.finish()
            self.assertEqual(sorted(job.lines), ["KeyboardInterrupt", "PeerFailed"], job)

    def test_ctrl_c_ends_a_wait_under_asyncio(self):
        program = script("""
            import asyncio, signal, threading
            signal.signal(signal.SIGINT, signal.default_int_handler)
            halyard.init()
            async def main(word):
                threading.Timer(0.5, os.kill, (os.getpid(), signal.SIGINT)).start()
                halyard.wait(word, "==", 1, timeout=60)
            try:
                asyncio.run(main(halyard.signals()))
            except KeyboardInterrupt:
                print(halyard.is_out())""")
        with start(1, program) as job:
            self.assertEqual((job.finish(), job.lines), (0, ["False"]), job)


class FailingAgain(unittest.TestCase):
    NAME = "'run'"

    def test_a_job_that_fails_after_the_same_work_gives_up(self):
        with start(1, script(f"""
            halyard.init(resilient=True)
            checkpoint = halyard.Checkpoint(dict(u=np.zeros(1)), name={self.NAME}, interval_steps=1)
            checkpoint.run(lambda first: [(checkpoint.step(step), checkpoint.wait()) for step in range(first, 3)])
            checkpoint.close()
            assert halyard.incarnation() == 4"""), restarts=1) as job:
            self.assertEqual(job.finish(), 1, "it restarted again and again")


class FailingAgainUnderNewNames(FailingAgain):
    NAME = "os.urandom(8).hex()"

    def test_so_does_one_that_is_always_killed(self) -> None:
        for name, status in (self.NAME, 137), ("'run'", 0):
            with self.subTest(name=name), start(1, script(f"""
                halyard.init(resilient=True)
                def steps(first):
                    for step in range(first, first + 3):
                        checkpoint.step(step), checkpoint.wait()
                    if halyard.incarnation() < 24:
                        os.kill(os.getpid(), 9)
                checkpoint = halyard.Checkpoint(dict(u=np.zeros(1)), name={name}, interval_steps=1)
                checkpoint.run(steps)"""), restarts=1) as job:
                self.assertEqual(job.finish(), status, job)


class FailingInEveryShot(unittest.TestCase):
    """Each incarnation finishes the shot of the one before, and fails in its own."""

    def expect_to_finish(self, failure: str, at_step: int) -> None:
        with start(1, script(f"""
            halyard.init(resilient=True)
            incarnation = halyard.incarnation()
            def fail_at(step):
                if (shot, step) == (incarnation, {at_step}):
                    {failure}
            def steps(first):
                for step in range(first, 3):
                    checkpoint.step(step), checkpoint.wait(), fail_at(step)
            for shot in range(max(incarnation - ({at_step} < 3), 0), 6):
                checkpoint = halyard.Checkpoint(dict(u=np.zeros(1)), name=str(shot), interval_steps=1)
                checkpoint.run(steps)
                checkpoint.close()
                fail_at(3)"""), restarts=1) as job:
            self.assertEqual(job.finish(), 0, job)

    def test_a_sweep_that_resumes_its_shots_keeps_its_restarts(self) -> None:
        self.expect_to_finish("os._exit(3)", at_step=1)
        self.expect_to_finish("os._exit(3)", at_step=2)

    def test_so_does_one_that_is_killed_between_them(self) -> None:
        self.expect_to_finish("os.kill(os.getpid(), 9)", at_step=3)


class Values(unittest.TestCase):
    def test_an_abort_never_looks_like_success(self):
        self.assertEqual(subprocess.run(script("halyard.init(); halyard.abort(256)"), env=os.environ | PACKAGE).returncode, 1)

    def test_an_old_halos_strips_are_not_the_new_ones_after_rejoining(self):
        program = script("""
            halyard.init(will_rejoin=True)
            def exchange(value):
                halo = halyard.Halo([halyard.Edge(1 - halyard.rank(), 1 << 14)])
                sent = halo.outbox(0)
                sent[:] = value
                halo.start()
                halo.wait()
                return sent, halo.inbox(0)
            old = ()
            if halyard.incarnation() == 0:
                word = halyard.signals()
                old = exchange(1)
                try:
                    if halyard.rank() == 0:
                        halyard.signal(word, 1, 1)
                    halyard.wait(word, "==", 1)
                    os._exit(3)
                except halyard.PeerFailed:
                    halyard.rejoin()
            exchange(2)
            for strip in old:
                print(set(strip.tolist()))""")
        with start(2, program, restarts=1) as job:
            self.assertEqual((job.finish(), job.lines), (0, ["{1.0}"] * 2), job)

    def test_a_list_of_integers_is_never_summed_as_floats(self):
        with start(1, script("halyard.init(); halyard.world.allreduce([2 ** 63, 1])")) as job:
            self.assertEqual(job.finish(), 1, job)
            self.assertIn("OverflowError", str(job))


if __name__ == "__main__":
    unittest.main()
