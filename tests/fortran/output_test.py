"""What a program wrote before a checkpoint is in its files after a restart."""
import subprocess
import tempfile
import unittest
from pathlib import Path

from harness import program, test_program


class Output(unittest.TestCase):
    def keeps_every_sample(self, runtime):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        subprocess.run([program("halyard"), "run", "-n", "2", "--restarts", "1", "--", test_program(f"fortran_output_{runtime}")],
                       cwd=folder, stdin=subprocess.DEVNULL, check=True, timeout=120)
        for name in (f"{kind}.{rank}" for kind in ("numbered", "new", "appended") for rank in (0, 1)):
            with self.subTest(name):
                self.assertEqual(set((folder / name).read_bytes()), set(range(1, 101)))

    def test_of_a_survivor_and_of_a_killed_rank(self):
        self.keeps_every_sample("shared")

    def test_with_a_static_runtime(self):
        self.keeps_every_sample("static")


if __name__ == "__main__":
    unittest.main()
