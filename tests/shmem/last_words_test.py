"""However an OpenSHMEM job ends, its files are whole and its status is true."""
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from harness import test_program
from jobs_test import Case, Job


class InFolder(Case):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def job(self, how, ranks=3, **more):
        return Job(ranks, "last_words", how, self.folder, **more)


class GlobalExit(InFolder):
    def assert_all_flushed(self):
        self.assertEqual(sorted((self.folder / "results").read_text().splitlines()), ["PE 0", "PE 1", "PE 2"])

    def flushes(self, how):
        self.ends(self.job(how), 0)
        self.assert_all_flushed()

    def flushes_under(self, *launcher):
        if not shutil.which(launcher[0]):
            self.skipTest(f"there is no {launcher[0]}")
        subprocess.run([*launcher, "-n", "3", test_program("shmem_last_words"), "barrier", self.folder],
                       stdin=subprocess.DEVNULL, capture_output=True, timeout=120)
        self.assert_all_flushed()

    def test_a_thread_of_the_caller_may_be_reading(self):
        self.flushes("caller-reads")

    def test_the_others_may_be_reading(self):
        self.flushes("others-read")

    def test_the_others_may_have_returned_from_main(self):
        self.flushes("returned")

    def test_mpichs_launcher_kills_nobody_too_soon(self):
        self.flushes_under("mpiexec.mpich", "-localhost", "127.0.0.1")

    def test_nor_does_open_mpis(self):
        self.flushes_under("mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none",
                           "--mca", "orte_tmpdir_base", self.folder)


class LastCalls(InFolder):
    def test_a_last_save_that_fails_is_reported(self):
        self.ends(self.job("failed-save"), 1, "saved")


class Constants(InFolder):
    def test_an_address_in_a_constant_is_the_targets_own(self):
        self.ends(self.job("constant", 2), 0)

    def test_one_in_a_library_is_refused(self):
        self.ends(self.job("constant-in-library", 2), 1, "leave out its `const`")


if __name__ == "__main__":
    unittest.main()
