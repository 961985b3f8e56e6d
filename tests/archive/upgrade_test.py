"""`halyard checkpoint upgrade`, on files that earlier versions wrote. See old/write-files."""
import os
import shutil
import unittest
from pathlib import Path

from harness import test_program
from jobs import Test, halyard

OLD = Path(__file__).parent / "old"
FORMATS = "format-1", "format-2"


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*.ckpt")}


class UpgradeTest(Test):
    def copies(self, case):
        for name in FORMATS:
            yield Path(shutil.copytree(OLD / name / case, self.folder / name / case))

    def upgrade(self, *arguments, status=0):
        result = halyard("checkpoint", "upgrade", *arguments)
        self.assertEqual(result.returncode, status, result)
        return result.stdout + result.stderr

    def plain(self, saved, ranks=3):
        return halyard("run", "-n", ranks, "--", test_program("archive_plain"), saved, 30)

    def assert_same_result(self, job, old, step=15):
        expected = (old / "result").read_text().replace("from 0", f"from {step}")
        self.assertEqual((job.returncode, job.stdout), (0, expected), job)

    def assert_resumes_once_upgraded(self, case, run, *options):
        for old in self.copies(case):
            before, refused = contents(old), run(old)
            self.assertEqual((refused.returncode != 0, refused.stdout), (True, ""))
            self.assertIn(f"halyard checkpoint upgrade {old}", refused.stderr)
            self.assertIn(f"halyard checkpoint upgrade {old}", halyard("checkpoint", "list", old).stdout)
            self.assertRegex(self.upgrade(old, *options), "upgraded step 15 .*\n.*upgraded step 10 .*\n$")
            self.assertEqual(halyard("checkpoint", "verify", old).returncode, 0)
            self.assert_same_result(run(old), old)
            self.assertIn("nothing to upgrade", self.upgrade(old))
            self.assert_same_result(run(old), old, 25)
            self.assertEqual(len(list(old.glob("*/*.manifest"))), 2)
            self.assertEqual(contents(old), before)


class FromC(UpgradeTest):
    def test_arrays_and_pointers(self):
        self.assert_resumes_once_upgraded("plain", self.plain)

    def test_a_grid(self):
        self.assert_resumes_once_upgraded("grid", lambda old: halyard("run", "-n", 3, "--", test_program("archive_grid"), old, 30))

    def test_another_program_or_size_is_still_refused(self):
        for case, ranks, words in ("grid", 3, "the program 'grid'"), ("plain", 2, "a group of 3 ranks"):
            for old in self.copies(case):
                self.upgrade(old)
                self.assertIn(words, self.plain(old, ranks).stderr)

    def test_the_result_is_refused_as_a_local_disk(self):
        for old in self.copies("plain"):
            self.upgrade(old)
            job = halyard("run", "-n", 3, "--checkpoint-dir", old, "--", test_program("archive_plain"), "", 30)
            self.assertEqual((job.returncode, job.stdout, "give another --checkpoint-dir" in job.stderr), (1, "", True), job)

    def test_a_damaged_file_gives_the_step_before_and_both_the_command_and_the_job_say_so(self):
        for old in self.copies("plain"):
            damaged = next(old.glob("*.1/*-step-15.ckpt"))
            damaged.write_bytes(damaged.read_bytes()[:-6] + b"damage")
            self.assertIn("member 1's file of step 15 is missing or damaged", self.upgrade(old))
            job = self.plain(old)
            self.assert_same_result(job, old, 10)
            self.assertRegex(job.stderr, "step 15 .* missing or damaged")

    def test_a_repeat_goes_back_only_as_far_as_the_first_upgrade_did(self):
        for old in self.copies("plain"):
            whole = Path(shutil.copytree(old, old.with_name("whole")))
            self.upgrade(whole)
            for folder in old, whole:
                os.truncate(next(folder.glob("*.1/*-step-15.ckpt")), 50)
            self.assertIn("step 15 is missing or damaged", self.upgrade(whole, "--again", status=1))
            self.assert_same_result(self.plain(whole), whole)
            self.upgrade(old)
            self.assertIn("upgraded step 10", self.upgrade(old, "--again"))
            self.assert_same_result(self.plain(old), old, 10)

    def test_with_nothing_whole_it_fails_and_the_job_is_still_refused(self):
        for old in self.copies("plain"):
            for path in old.glob("*.2/*.ckpt"):
                os.truncate(path, 50)
            self.assertIn("member 2's file of step 15", self.upgrade(old, status=1))
            self.assertFalse(list(old.rglob("*.part")))
            self.assertIn("halyard checkpoint upgrade", self.plain(old).stderr)

    def test_one_that_fills_the_disk_can_be_run_again(self):
        disk = self.small_disk("small", 1 << 20)
        old = Path(shutil.copytree(OLD / "format-2/plain", disk / "saved"))
        (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - 40_000))  # room for one checkpoint
        self.assertIn("No space left", self.upgrade(old, status=1))
        (disk / "filler").unlink()
        self.assertIn("halyard checkpoint upgrade", self.plain(old).stderr)
        self.upgrade(old)
        self.assert_same_result(self.plain(old), old)

    def test_it_does_not_hide_what_this_version_has_saved(self):
        self.assertEqual(self.plain(self.folder / "new").returncode, 0)
        for old in self.copies("plain"):
            self.assertIn("has already saved step 25", self.upgrade(self.folder / "new", old, status=1))
            self.assert_same_result(self.plain(self.folder / "new"), old, 25)

    def test_it_does_not_choose_between_formats_or_pass_over_a_misspelt_directory(self):
        first, second = self.copies("plain")
        self.assertIn("both earlier formats", self.upgrade(first, second, status=1))
        self.assertIn("No such file", self.upgrade(first, self.folder / "typo", status=1))


class InAnyOrder(UpgradeTest):
    def mixed(self, old, order=None):
        return halyard("run", "-n", 1, "--", test_program("archive_mixed"), order or old.name, old, 30)

    def test_arrays_pointers_and_grids(self):
        for orders in self.copies("mixed"):
            for old in orders.iterdir():
                self.upgrade(old)
                self.assert_same_result(self.mixed(old), old, 5)

    def test_what_an_earlier_upgrade_has_corrupted_is_refused_until_it_is_upgraded_again(self):
        old = Path(shutil.copytree(OLD / "upgraded-by-3db911ab/pg", self.folder / "pg"))
        self.assertIn("upgraded step 5", self.upgrade(old))
        refused = self.mixed(old)
        self.assertEqual((refused.returncode != 0, refused.stdout), (True, ""))
        self.assertIn("upgrade --again", refused.stderr)
        self.upgrade(old, "--again")
        self.assert_same_result(self.mixed(old), old, 5)
        self.assertIn("has already saved step", self.upgrade(old, "--again", status=1))

    def test_an_upgrade_that_was_cut_short_leaves_nothing_beside_the_next(self):
        for old in self.copies("plain"):
            self.upgrade(old)
            for note in old.glob("*.checkpoints/*upgraded*"):
                note.unlink()
            self.assertIn("upgraded step 15", self.upgrade(old))
            self.assertEqual(len(list(old.rglob("*.part"))), 2 * 3)
            self.assert_same_result(self.plain(old), old)

    def test_nor_does_a_repeat_that_was_cut_short(self):
        for old in self.copies("plain"):
            self.upgrade(old)
            first = set(old.rglob("*"))
            self.upgrade(old, "--again")
            for path in set(old.rglob("*-step-*")) - first:
                if path.suffix != ".part":
                    path.unlink()
            self.upgrade(old, "--again")
            self.assertEqual(len(list(old.rglob("*.part"))), 2 * 2 * 3)
            self.assert_same_result(self.plain(old), old)


class FromLocalDisks(UpgradeTest):
    def test_they_are_gathered_in_any_order(self):
        for old in self.copies("local"):
            self.assertNotIn("warning", self.upgrade(old / "shared", *(old / disk for disk in "350412")))
            self.assert_same_result(self.plain(old / "shared", 6), old)

    def test_shards_make_up_for_two_disks_but_not_for_three(self):
        for old in self.copies("local"):
            self.assertIn("give the directories of them all", self.upgrade(old / "shared", *(old / disk for disk in "135"), status=1))
            self.assertIn("the other files make up for it", self.upgrade(old / "shared", *(old / disk for disk in "1345")))
            self.assert_same_result(self.plain(old / "shared", 6), old)

    def test_those_that_the_ranks_had_all_left_are_not_enough(self):
        _, old = self.copies("local")
        for path in list(old.rglob("*-step-15.ckpt")):
            path.with_suffix(".left").touch()
        self.assertIn("where the ranks left", self.upgrade(old / "shared", *(old / disk for disk in "012345"), status=1))


class FromPython(UpgradeTest):
    def heat(self, form):
        return lambda old: halyard("run", "-n", 2, "--", os.environ["PYTHON"], "-B", OLD / "heat.py", old, 30, form)

    def test_fixed_entries(self):
        self.assert_resumes_once_upgraded("fixed", self.heat("fixed"))

    def test_entries_that_were_swapped_become_levels(self):
        self.assert_resumes_once_upgraded("swapped", self.heat("levels"), "--levels", "u=u,new")

    def test_a_wrong_name_among_the_levels_upgrades_nothing(self):
        for old in self.copies("swapped"):
            self.assertIn("--levels names 'old'", self.upgrade(old, "--levels", "u=u,old", status=1))
            self.assertIn("--levels needs", self.upgrade(old, "--levels", "u", status=1))
            self.assertFalse(list(old.rglob("*.part")))


if __name__ == "__main__":
    unittest.main()
