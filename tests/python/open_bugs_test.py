"""Open bugs that a Python program shows. Each class's test is expected to fail, and its control to pass."""
import shutil
import subprocess
import unittest

from failing_test import FailingBesideMpi
from harness import HANG_SECONDS
from programs_test import PACKAGE, PYTHON, WithFolder, script, start

SHARED_MEMORY_ONLY = {"OMPI_MCA_mpi_yield_when_idle": "1", "OMPI_MCA_btl": "self,vader", "OMPI_MCA_pml": "ob1"}
# Only a wait that nothing will end has this limit, so load cannot change an outcome.
VAIN_SECONDS = 4


class SerializedMpi(unittest.TestCase):
    setUp = FailingBesideMpi.setUp

    def test_a_queued_message_leaves_during_a_wait(self, level: str = "serialized", seconds: float = VAIN_SECONDS) -> None:
        with start(2, script(f"""
            import mpi4py
            mpi4py.rc.thread_level = {level!r}
            from mpi4py import MPI
            halyard.init()
            MPI.Attach_buffer(bytearray(1 << 20))
            word, message = halyard.signals(), np.zeros(1 << 14)
            if halyard.rank() == 0:
                MPI.COMM_WORLD.Bsend(message, 1)
                halyard.signal(word, 1, 1)
                try:
                    halyard.wait(word, "==", 1, timeout={seconds})
                except halyard.TimedOut:
                    print("the wait was in vain")
                MPI.Detach_buffer()
            else:
                halyard.wait(word, "==", 1)
                MPI.COMM_WORLD.Recv(message, 0)
                halyard.signal(word, 1, 0)"""), **SHARED_MEMORY_ONLY) as job:
            self.assertEqual((job.finish(), job.lines), (0, []), job.errors)

    def control(self) -> None:
        self.test_a_queued_message_leaves_during_a_wait("funneled", HANG_SECONDS)


class Exit(unittest.TestCase):
    def assert_ends_a_threads_wait(self, ending: str, seconds: float = VAIN_SECONDS) -> None:
        with start(1, (PYTHON, "-c", f"""if True:
            import sys, threading
            class Leaving(SystemExit):
                code = 3
            def main():
                import halyard
                halyard.init()
                def listen(word):
                    try:
                        halyard.wait(word, "==", 1, timeout={seconds})
                    except halyard.TimedOut:
                        print("the wait was in vain")
                    except halyard.PeerFailed:
                        print("told")
                threading.Thread(target=listen, args=[halyard.signals()]).start()
                return 3
            {ending}""")) as job:
            self.assertEqual((job.finish(), job.lines), (3, ["told"]), job.errors)

    def control(self) -> None:
        self.assert_ends_a_threads_wait("raise SystemExit(main())", HANG_SECONDS)


class ExitWithItsOwnCode(Exit):
    """This one has been fixed."""

    def test_ends_a_threads_wait(self) -> None:
        self.assert_ends_a_threads_wait("raise Leaving(main())", HANG_SECONDS)

    def test_so_does_a_class_that_is_made_later(self) -> None:
        self.assert_ends_a_threads_wait("main(); raise type('Later', (SystemExit,), {'code': property(lambda self: 3)})", HANG_SECONDS)


class ExitFromBeforeTheImport(Exit):
    def test_ends_a_threads_wait(self) -> None:
        if subprocess.run([PYTHON, "-c", "import sys; sys.exit(sys.version_info >= (3, 12))"]).returncode:
            self.skipTest("only a Python before 3.12 has this bug")
        self.assert_ends_a_threads_wait("sys.exit(main())")


class HalyardBeforeOpenMpi5(WithFolder):
    """It needs Open MPI 5's mpirun first on the PATH, and a PYTHON whose mpi4py is built with that."""

    def test_both_start(self, starts: str = "halyard.init(); from mpi4py import MPI") -> None:
        if not shutil.which("mpirun") or "(Open MPI) 5." not in self.output_of("mpirun", "--version"):
            self.skipTest("mpirun is not Open MPI 5's")
        command = "mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", 2, *script(f"{starts}; print('started')")
        output = self.output_of("sh", "-c", '"$@" 2>&1; true', "sh", *command, **PACKAGE, **SHARED_MEMORY_ONLY, TMPDIR=str(self.folder))
        self.assertEqual(output.count("started"), 2, output)

    def test_so_they_do_in_the_other_order(self) -> None:
        self.test_both_start("from mpi4py import MPI; halyard.init()")


if __name__ == "__main__":
    unittest.main()
