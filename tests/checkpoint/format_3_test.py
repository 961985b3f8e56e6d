"""A survey that commit 3db911ab has left in the middle of an inner loop goes on from there. See ../archive/old/write-format-3."""
import shutil
import tarfile
import unittest
from pathlib import Path

from scripts import Test

OLD = Path(__file__).parent.parent / "archive" / "old"


class Format3(Test):
    def assert_resumes(self, place: str, directory: str) -> None:
        with tarfile.open(OLD / "format-3-survey.tar.gz") as archive:
            for member in archive:  # they are to be this user's
                member.uid, member.gid, member.uname, member.gname = self.folder.stat().st_uid, self.folder.stat().st_gid, "", ""
                archive.extract(member, self.folder)
        shutil.copy(OLD / "survey.py", self.folder / place)
        job = self.start("-c", "exec $PYTHON survey.py", program="sh", within=place, DIRECTORY=directory,
                         options="--tasks 2 --ranks-per-task 2 --checkpoint-dir disk")
        said = [line[line.index("shot"):] for line in self.lines(job)]
        self.assertEqual(said, ["shot 1 of task 1 from 5", "shot 2 of task 1 from 0", "shots of task 1 give 24"])

    def test_from_a_local_disk(self) -> None:
        self.assert_resumes("local", "")

    def test_from_a_shared_directory(self) -> None:
        self.assert_resumes("shared", "saved")


if __name__ == "__main__":
    unittest.main()
