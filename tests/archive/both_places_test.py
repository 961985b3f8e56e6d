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
        self.said = job.warnings()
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

    def test_a_damaged_manifest_does_not_let_stale_disks_win_and_neither_branch_is_removed(self) -> None:
        self.restored("a", False, every=2, steps=11)
        self.restored("b", True, every=20, steps=65)
        manifest, = self.folder.glob("shared/*/*-step-60.manifest")
        whole = manifest.read_bytes()
        manifest.write_bytes(whole[:40] + b"!" + whole[41:])
        self.assertEqual(self.restored("a", True, every=2, steps=49), 40)
        self.assertRegex(self.said, "(?s)step 60 .* damaged.*--checkpoint-dir also holds step 10")
        manifest.write_bytes(whole)
        self.assertEqual(self.restored("c", True, every=20, steps=65), 60)
        self.assertTrue(list(self.folder.glob("a/saved/*/*-step-10.rank-1.part")))

    def test_going_back_to_the_directory_leaves_the_further_step_of_a_damaged_disk(self) -> None:
        self.restored("a", True, every=10, steps=15)
        self.restored("a", False, every=100, steps=205)
        parts = {path: path.read_bytes() for path in self.folder.glob("a/saved/*/*.rank-1.part")}
        for path, whole in parts.items():
            path.write_bytes(b"!" + whole[1:])
        self.assertEqual(self.restored("a", True, every=100, steps=405), 10)
        self.assertIn("going back to step 10, from the directory", self.said)
        self.assertLessEqual({path.name for path in parts}, {path.name for path in self.files()})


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
