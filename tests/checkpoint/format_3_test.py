"""A survey that commit 3db911ab has left in the middle of an inner loop goes on from there, once it is upgraded. See ../archive/old/write-format-3."""
import shutil
import subprocess
import tarfile
import unittest
from pathlib import Path

from harness import Job, program
from scripts import Test

OLD = Path(__file__).parent.parent / "archive" / "old"


class OldSurvey(Test):
    def setUp(self) -> None:
        super().setUp()
        with tarfile.open(OLD / "format-3-survey.tar.gz") as archive:
            for member in archive:  # they are to be this user's
                member.uid, member.gid, member.uname, member.gname = self.folder.stat().st_uid, self.folder.stat().st_gid, "", ""
                archive.extract(member, self.folder)

    def resume(self, place: str, directory: str) -> Job:
        for folder in filter(Path.is_dir, (self.folder / place).iterdir()):
            subprocess.run([program("halyard"), "checkpoint", "upgrade", folder], check=True)
        return self.start("-c", "exec $PYTHON survey.py", program="sh", within=place, DIRECTORY=directory,
                          options="--tasks 2 --ranks-per-task 2 --checkpoint-dir disk")


class Format3(OldSurvey):
    def assert_resumes(self, place: str, directory: str) -> None:
        shutil.copy(OLD / "survey.py", self.folder / place)
        job = self.resume(place, directory)
        said = [line[line.index("shot"):] for line in self.lines(job)]
        self.assertEqual(said, ["shot 1 of task 1 from 5", "shot 2 of task 1 from 0", "shots of task 1 give 24"])

    def test_from_a_local_disk(self) -> None:
        self.assert_resumes("local", "")

    def test_from_a_shared_directory(self) -> None:
        self.assert_resumes("shared", "saved")


class OldInnerLoopOfAnotherModel(OldSurvey):
    def assert_is_not_restored(self) -> None:
        source = (OLD / "survey.py").read_text().replace('name="shots"', 'name="shots", description="another model"')
        (self.folder / "shared/survey.py").write_text(source)
        _, lines, errors = self.outcome(self.resume("shared", "saved"))
        self.assertNotIn("from 5", str(lines), "the old model's state was restored")
        self.assertRegex(f"{lines}{errors}", "from 0|Mismatch")

    def test_where_the_outer_loop_has_saved_nothing(self) -> None:
        shutil.rmtree(self.folder / "shared/saved/shots.task-1.checkpoints")
        self.assert_is_not_restored()

    def test_where_it_has_saved(self) -> None:
        self.assert_is_not_restored()


if __name__ == "__main__":
    unittest.main()
