"""A save counts only once it is where the user asked for it."""
import contextlib
import re
import shutil
import signal
import subprocess
import unittest
from pathlib import Path

from harness import Job, enter_private_namespaces
from scripts import COUNT, PYTHON, Test

# The write of step 5 fails, and a rank dies before any call has reported that.
DIES_AFTER_A_FAILED_WRITE = """
halyard.init(resilient=True)
checkpoint = halyard.Checkpoint({"u": np.ones(9999)}, directory=os.environ["DIRECTORY"], interval_steps=5)
def work(first):
    say("from", first)
    hold("go")
    for step in range(first, 6):
        checkpoint.step(step)
    if first == 0:
        while checkpoint.info.saves == 0:
            time.sleep(0.01)
        hold("die")
        die_once()
    checkpoint.wait()
checkpoint.run(work)
halyard.finalize()
"""


def fill(disk: Path) -> None:
    with contextlib.suppress(OSError), open(disk / "filler", "wb", buffering=0) as filler:
        while True:
            filler.write(bytes(4096))


class FailedWrites(Test):
    def setUp(self) -> None:
        super().setUp()
        self.disk = self.mount("-t", "tmpfs", "-o", "size=4m,mode=700", "none", on="disk")

    def assert_is_written_after_a_restart(self, directory: str, options: str) -> None:
        self.write(DIES_AFTER_A_FAILED_WRITE)
        job = self.start(options=f"--restarts 1 {options}", DIRECTORY=directory)
        job.await_matches("holding go", 1)
        fill(self.disk)
        (self.folder / "go").touch()
        job.await_matches("holding die", 1)
        (self.disk / "filler").unlink()
        (self.folder / "die").touch()
        self.assertIn("from 5", self.lines(job))
        self.assertEqual(self.outcome(self.start(options=options, DIRECTORY=directory))[1][0], "from 5")

    def test_a_restart_writes_what_the_shared_directory_lacks(self) -> None:
        self.assert_is_written_after_a_restart("disk/saved", "")

    def test_a_restart_writes_what_the_local_disk_lacks(self) -> None:
        self.assert_is_written_after_a_restart("", "--checkpoint-dir disk/local")

    def test_a_last_save_that_is_not_on_the_local_disk_fails_the_job(self) -> None:
        self.write(COUNT)
        job = self.start("main.py", 1, options="--checkpoint-dir disk/local --event-log events", DIRECTORY="", HOLD=5, CELLS=9999)
        job.await_matches("holding", 1)
        fill(self.disk)
        (self.folder / "go").touch()
        self.assert_fails(job, "step 10 could not be written to --checkpoint-dir")
        self.assertEqual(re.findall(r" saved 0 (\d+)", (self.folder / "events").read_text()), ["5"])

    def test_a_job_that_ends_on_a_notice_says_that_its_last_write_failed(self) -> None:
        self.write("""
            halyard.init(resilient=True)
            checkpoint = halyard.Checkpoint({"u": np.ones(9999)}, directory="disk/saved", interval_steps=10**9)
            loop(checkpoint, lambda step: (halyard.world.barrier(), time.sleep(0.01)), 10**9)""")
        job = self.start(options="--restarts 1 --event-log events")
        job.await_matches("from 0", 1)
        fill(self.disk)
        job.launchers[0].process.send_signal(signal.SIGTERM)
        self.assertRegex(self.outcome(job)[2], "only in memory.*No space")
        self.assertNotIn(" saved 0 ", (self.folder / "events").read_text())


class BindMount(Test):
    def test_nothing_is_saved_under_one_that_has_been_unmounted(self) -> None:
        (self.folder / "real").mkdir()
        shared = self.mount("--bind", self.folder / "real", on="shared")
        self.write(COUNT)
        job = self.start("main.py", 1, DIRECTORY="shared/saved", HOLD=5)
        job.await_matches("holding", 1)
        subprocess.run(["umount", "--lazy", shared], check=True)
        (self.folder / "go").touch()
        self.assert_fails(job, "has been unmounted")
        self.assertEqual(list(shared.iterdir()), [])


class TwoMounts(Test):
    def test_a_claim_that_was_locked_through_another_mount_is_watched(self) -> None:
        """Each overlay keeps its own locks, and both write to one folder."""
        for name in "empty", "store", "work-one", "work-two":
            (self.folder / name).mkdir()
        for name in "one", "two":
            layers = f"lowerdir={self.folder}/empty,upperdir={self.folder}/store,workdir={self.folder}/work-{name},index=off"
            try:
                self.mount("-t", "overlay", "-o", layers, "none", on=name)
            except subprocess.CalledProcessError:
                self.skipTest("no overlay can be mounted here")
        self.write(COUNT)
        first = self.start("main.py", 1, DIRECTORY="one/saved", HOLD=5)
        first.await_matches("holding", 1)
        self.assert_fails(self.start("main.py", 1, DIRECTORY="two/saved"), "another job or group is using")
        (self.folder / "go").touch()
        self.assertEqual(self.lines(first)[-1], "result 12")


class BetweenIncarnations(Test):
    def restarting_job(self) -> Job:
        """It has saved step 5, and its second incarnation is held in its set-up."""
        self.write(COUNT.replace('hold("go")', "die_once()").replace("gain, u =", 'halyard.incarnation() and hold("go")\ngain, u ='))
        job = self.start("main.py", 1, options="--restarts 1", HOLD=5, DESCRIPTION="any gain")
        job.await_matches("holding", 1)
        return job

    def assert_goes_on(self, job: Job) -> None:
        (self.folder / "go").touch()
        self.assertEqual(self.lines(job)[-2:], ["from 5", "result 12"])
        self.assertEqual(self.lines(self.start("main.py", 1, DESCRIPTION="any gain")), ["from 10", "result 12"])

    def test_a_second_job_is_refused_and_changes_nothing(self) -> None:
        first, before = self.restarting_job(), self.files()
        self.assert_fails(self.start("main.py", 1000, DESCRIPTION="any gain"), "another job or group is using")
        self.assertEqual(self.files(), before)
        self.assert_goes_on(first)

    def test_the_work_of_one_that_cannot_see_the_claim_is_not_taken_for_the_first_ones(self) -> None:
        first = self.restarting_job()
        for claim in self.folder.glob("saved/*/claim-*"):
            claim.unlink()
        self.lines(self.start("main.py", 1000, DESCRIPTION="any gain"))
        self.assert_goes_on(first)

    def test_a_directory_that_is_removed_is_made_again(self) -> None:
        first = self.restarting_job()
        shutil.rmtree(self.folder / "saved")
        self.assert_goes_on(first)

    def test_one_that_is_unmounted_is_not(self) -> None:
        (self.folder / "real").mkdir()
        saved = self.mount("--bind", self.folder / "real", on="saved")
        first = self.restarting_job()
        subprocess.run(["umount", "--lazy", saved], check=True)
        (self.folder / "go").touch()
        self.assert_fails(first, "has been unmounted")
        self.assertEqual(list(saved.iterdir()), [])


class AbsentNames(Test):
    @unittest.skipUnless(shutil.which("strace"), "it needs strace")
    def test_no_folder_of_a_member_that_never_was_is_looked_for(self) -> None:
        self.write(COUNT)
        self.lines(self.start("-f", "-e", "trace=file", "-o", "calls", PYTHON, "main.py", 1, program="strace", ranks=1))
        self.assertEqual(set(re.findall(r"members/(\d+)", (self.folder / "calls").read_text())), {"0"})


if __name__ == "__main__":
    enter_private_namespaces()
    unittest.main()
