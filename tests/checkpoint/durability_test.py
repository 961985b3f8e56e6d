"""A save counts only once it is where the user asked for it."""
import contextlib
import os
import re
import shutil
import signal
import subprocess
import time
import unittest
from pathlib import Path
from typing import Any

from harness import Job, enter_private_namespaces, program, until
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


class FailedFlush(Test):
    def test_every_member_is_told_at_one_call_and_nothing_is_saved_until_then(self) -> None:
        """Rank 1's disk is full only for a moment, but C has dropped the line."""
        fill(self.mount("-t", "tmpfs", "-o", "size=4k", "none", on="disk"))
        self.write("""
            import ctypes
            halyard.init(resilient=True)
            c = ctypes.CDLL(None)
            c.fopen.restype = ctypes.c_void_p
            checkpoint = halyard.Checkpoint({"u": np.ones(1)}, interval_steps=100)
            def work(first):
                if halyard.rank() == 1:
                    c.fputs(b"lost", ctypes.c_void_p(c.fopen(b"disk/log", b"w")))
                checkpoint.save(1)
                for call in lambda: checkpoint.save(2), checkpoint.wait, lambda: checkpoint.save(3), checkpoint.wait:
                    try:
                        print(call() or "ok", end=" ")
                    except halyard.NoResources as error:
                        print("cannot be flushed" in str(error), checkpoint.info.saves, end=" ")
                print(checkpoint.info.saved_step)
            checkpoint.run(work)
            halyard.finalize()""")
        self.assertEqual(self.lines(self.start(ranks=3)), ["True 0 True 0 ok ok 3"] * 3)


class StalledMount(Test):
    def stalled_job(self, launchers: str, stalled: str = "saved") -> Job:
        """The writes of those launchers' ranks stall after step 5."""
        self.write(COUNT)
        job = self.enterContext(Job(3, cwd=self.folder, environment={
            "HOLD": "5", "HALYARD_STARTUP_TIMEOUT": "10s", "OMP_NUM_THREADS": "1"}))
        for host in range(3):
            job.environment["SLOW_FOLDER"] = str(self.folder / ("saved/probe" if host and stalled != "saved" else stalled))
            job.environment["STALL_FILE"] = "go" if str(host) in launchers else "never"
            job.start(host, None, ["run", "-n", 3, *job.host_arguments(host), "--restarts", 3, "--",
                                   "env", f"LD_PRELOAD={program('../lib/libslow_disk.so')}", PYTHON, "main.py", 1])
        job.await_matches("holding", 1)
        (self.folder / "go").touch()
        return job

    def test_the_ranks_of_one_host_restart_elsewhere(self) -> None:
        status, lines, errors = self.outcome(self.stalled_job("1"))
        self.assertEqual((status, lines[-1]), (0, "result 12"), errors)
        self.assertIn("host 1 has had no answer from the shared directory", errors)

    def test_a_directory_that_answers_nobody_is_waited_for(self) -> None:
        """The outage begins when all have written their parts, and the first member is at the manifest."""
        job = self.stalled_job("012", "saved/group-0.checkpoints/1-")
        time.sleep(13)
        (self.folder / "go").unlink()
        self.assertEqual(self.lines(job), ["from 0", "holding go", "result 12"])


class StalledReader(Test):
    def test_the_first_save_after_it_stalls_waits_too(self) -> None:
        """The launcher is stopped while the rank prints and begins to save."""
        self.write("""
            halyard.init(resilient=True)
            checkpoint = halyard.Checkpoint({"u": np.ones(1)}, interval_steps=100)
            def work(first):
                if halyard.rank() == 0:
                    os.kill(os.getppid(), signal.SIGSTOP)
                    say("a line")
                checkpoint.save(1)
                time.sleep(0.2)
                os.kill(os.getppid(), signal.SIGCONT)
                open("begun", "w").close()
                checkpoint.wait()
                open("done", "w").close()
            checkpoint.run(work)
            halyard.finalize()""")
        reader, writer = (self.enterContext(open(end, mode, 0)) for end, mode in zip(os.pipe2(os.O_NONBLOCK), ("rb", "wb")))
        while writer.write(bytes(4096)):
            continue
        job = self.enterContext(Job(2, cwd=self.folder, stdout=writer))
        for host in range(2):
            job.start(host, None, ["run", "-n", 2, *job.host_arguments(host), "--restarts", 1, "--", PYTHON, "main.py"])
        until((self.folder / "begun").exists, "a save to begin")
        time.sleep(1)
        self.assertFalse((self.folder / "done").exists())
        reader.read()
        self.assertEqual([launcher.wait() for launcher in job.launchers.values()], [0, 0])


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
        self.mount_twice()
        self.write(COUNT)
        first = self.start("main.py", 1, DIRECTORY="one/saved", HOLD=5)
        first.await_matches("holding", 1)
        self.assert_fails(self.start("main.py", 1, DIRECTORY="two/saved"), "another job or group is using")
        (self.folder / "go").touch()
        self.assertEqual(self.lines(first)[-1], "result 12")


class Restarting(Test):
    def restarting_job(self, options: str = "", dies_at: int = 5, restarts: int = 1, **more: Any) -> Job:
        """It has saved step 5, and its second incarnation is held in its set-up."""
        self.write(COUNT.replace('hold("go")', "die_once()").replace("gain, u =", 'halyard.incarnation() and hold("go")\ngain, u ='))
        job = self.start("main.py", 1, options=f"--restarts {restarts} {options}", HOLD=dies_at, DESCRIPTION="any gain", **more)
        job.await_matches("holding", 1)
        return job


class SecondJobs(Restarting):
    def second(self, **more: Any) -> Job:
        return self.start("main.py", 1000, DESCRIPTION="any gain", **more)

    def hide_signs_of_life(self) -> None:
        """The first job's claim stays, but nobody can see that it lives."""
        for claim in list(self.folder.glob("saved/*/claim-*")):
            claim.unlink()
            claim.with_name(claim.name.rpartition("-")[0] + "-0").touch()
            os.utime(claim.with_name(claim.name.rpartition("-")[0] + "-0"), (time.time() - 600,) * 2)

    def test_one_that_cannot_see_the_lock_is_refused_during_a_restart(self) -> None:
        self.mount_twice()
        self.restarting_job(DIRECTORY="one/saved")
        self.assert_fails(self.second(DIRECTORY="two/saved"), "another job or group is using")

    def test_so_is_one_that_comes_when_the_first_members_host_is_lost(self) -> None:
        first = self.restarting_job(restarts=2, ranks=3, hosts=3)
        first.launchers[0].process.kill()
        first.await_matches("holding", 2)
        self.assert_fails(self.second(ranks=3), "another job or group is using")
        (self.folder / "go").touch()
        self.assertEqual([first.launchers[host].wait() for host in (1, 2)], [0, 0], first)
        self.assertEqual(self.lines(self.second(ranks=3)), ["from 10", "result 2010"])

    def test_a_launcher_that_the_job_has_lost_keeps_nobody_out_after_its_end(self) -> None:
        self.write(COUNT)
        first = self.start("main.py", 1, options="--restarts 1", HOLD=5, ranks=3, hosts=3)
        first.await_matches("holding", 1)
        lost, = first.launchers[1].pids_of(1)
        first.launchers[1].process.send_signal(signal.SIGSTOP)
        os.kill(lost, signal.SIGKILL)
        first.await_matches("holding", 2)
        first.launchers[0].process.send_signal(signal.SIGINT)
        self.assertEqual([first.launchers[host].wait() for host in (0, 2)], [130, 130], first)
        self.assertEqual(self.lines(self.start("main.py", 1, ranks=3)), ["from 5", "result 12"])

    def test_nor_does_one_that_is_cut_off(self) -> None:
        self.mount_twice()
        first = self.restarting_job(restarts=2, ranks=3, hosts=3, DIRECTORY="one/saved")
        for host in 0, 1:
            first.launchers[host].signal_all(signal.SIGSTOP)
        first.launchers[2].wait_for("cut off from the job")
        self.assertEqual(self.lines(self.second(ranks=3, DIRECTORY="two/saved"))[0], "from 5")

    def test_a_job_with_local_disks_takes_nothing_of_one_that_has_got_in(self) -> None:
        first = self.restarting_job("--checkpoint-dir disk")
        self.hide_signs_of_life()
        self.lines(self.second())
        (self.folder / "go").touch()
        self.assertEqual(self.lines(first)[-2:], ["from 5", "result 12"])

    def test_nor_does_one_that_had_not_saved_and_it_leaves_that_one_alone(self) -> None:
        first = self.restarting_job(dies_at=2)
        self.hide_signs_of_life()
        self.write(COUNT.replace('hold("go")', 'hold("end")'))
        second = self.second(HOLD=5)
        second.await_matches("holding", 1)
        (self.folder / "go").touch()
        self.assert_fails(first, "another job has saved")
        (self.folder / "end").touch()
        self.assertEqual(self.lines(second)[-1], "result 12000")


class BetweenIncarnations(Restarting):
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
