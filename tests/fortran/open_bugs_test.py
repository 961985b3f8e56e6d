"""Output that a save does not flush. Each class's test is expected to fail, and its control to pass."""
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from harness import HANG_SECONDS, test_program


class Test(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_program(self, name: str, *arguments: str) -> None:
        subprocess.run([test_program(name), *arguments], cwd=self.folder, stdout=subprocess.PIPE, timeout=HANG_SECONDS)


class TwoWayReaderOfAPipe(Test):
    def open_pipe(self, name: str, access: int) -> int:
        os.mkfifo(self.folder / name)
        end = os.open(self.folder / name, access | os.O_NONBLOCK)
        self.addCleanup(os.close, end)
        return end

    def test_gets_what_came_before_the_save(self, access: int = os.O_RDWR) -> None:
        os.write(self.open_pipe("input", os.O_RDWR), b"abcd")
        with open(self.open_pipe("output", access), "rb", 0, closefd=False) as reader:
            self.run_program("fortran_troubled_output", "pipes")
            self.assertEqual(reader.read(9), b"ab", "output is missing")

    def control(self) -> None:
        self.test_gets_what_came_before_the_save(os.O_RDONLY)


if __name__ == "__main__":
    unittest.main()
