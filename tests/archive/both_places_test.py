"""A job with both a shared directory and --checkpoint-dir, which earlier jobs have used apart."""
import unittest

from jobs import Test
from local_disks_test import OnLocalDisks


class Jobs(Test):
    def restored(self, machine: str, is_shared: bool, **arguments: int) -> int:
        """Runs a job to its end, and returns the step at which it began."""
        job = self.enterContext(OnLocalDisks(2, 1, 0, None, arguments | {"directory": "saved"}))
        job.add(self.folder / machine, 0, **{"directory": self.folder / "shared"} if is_shared else {})
        (step, _), = job.finish().first_restores()
        return step


class BothPlaces(Jobs):
    def test_stale_disks_do_not_win_by_having_saved_more_often(self) -> None:
        self.restored("a", False, every=2, steps=11)
        self.restored("b", True, every=20, steps=45)
        self.assertEqual(self.restored("a", True, every=10, steps=55), 40)
        self.assertEqual(self.restored("a", False, every=10, steps=55), 50)

    def test_nor_does_a_stale_directory(self) -> None:
        self.restored("b", True, every=2, steps=11)
        self.restored("a", False, every=20, steps=45)
        self.assertEqual(self.restored("a", True, every=10, steps=45), 40)
        self.assertEqual(self.restored("b", True, every=10, steps=45), 40)


class Countdown(Jobs):
    def resume_on(self, machine: str) -> None:
        self.restored("a", False, every=2, steps=11, down_from=1000)
        self.restored("b", True, every=20, steps=45, down_from=1000)
        furthest = self.restored("b", False, every=20, steps=45, down_from=1000)
        self.assertEqual(self.restored(machine, True, every=20, steps=45, down_from=1000), furthest, "it went back")

    def test_on_stale_disks(self) -> None:
        self.resume_on("a")

    def test_on_empty_disks(self) -> None:
        self.resume_on("c")


if __name__ == "__main__":
    unittest.main()
