"""Which array of a halyard.Levels `halyard checkpoint export` gives."""
import os
import struct
import subprocess
import tempfile
import unittest
from pathlib import Path

from harness import LoopbackJob, program

COUNT = """
import halyard
halyard.init(resilient=True)
grid = halyard.Grid((4, 4))
u = halyard.Levels(grid.zeros(ghost=1), grid.zeros(ghost=1))
field = grid.add_field({field}, ghost=1)
grid.commit()
checkpoint = halyard.Checkpoint(dict(u=u), directory="saved", interval_steps=5)
def work(first):
    for step in range(first, 12):
        checkpoint.step(step)
        grid.exchange(u[step])
        u[step + 1][field.owned] = step + 1
checkpoint.run(work)
halyard.finalize()
"""


class ExportedLevels(unittest.TestCase):
    def halyard(self, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([program("halyard"), *words], cwd=self.folder, text=True, capture_output=True, timeout=LoopbackJob.LONGEST,
                              env=os.environ | {"PYTHONPATH": str(Path(os.environ["BINARIES"]).parent / "python")})

    def exported(self, field: str) -> list[float | None]:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.halyard("run", "-n", "2", "--", os.environ["PYTHON"], "-B", "-c", COUNT.format(field=field)).check_returncode()
        return [None if self.halyard("checkpoint", "export", "saved", "u", "u.npy", "--step", step).returncode
                else struct.unpack("d", (self.folder / "u.npy").read_bytes()[-8:])[0] for step in ("5", "10")]

    def test_it_is_that_of_the_step_or_none(self) -> None:
        self.assertEqual(self.exported("u"), [5, 10])
        self.assertEqual(self.exported("u[0]"), [None, 10])
        self.assertEqual(self.exported("u[1]"), [5, None])


if __name__ == "__main__":
    unittest.main()
