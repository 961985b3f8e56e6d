"""Hosts that the keepers hear, but whose disk or link passes no data."""
import shutil
import signal
import tempfile
import time
import unittest
from pathlib import Path

from harness import Job, enter_private_namespaces, test_program
from patient import SickTest

POOL = ["--tasks", 4, "--ranks-per-task", 1]


class StalledDisk(SickTest):
    def test_the_ranks_go_to_a_spare(self) -> None:
        self.start(3, 3, 64, spares=1, disks=True, timeout=8)
        (self.folder / "disk-2.stall").touch()
        self.save(2)
        self.assert_restores(1)
        self.assertIn("in place of host 2", self.launchers[3].out)
        self.finish()


class StalledOnlyDisk(SickTest):
    def test_a_job_that_has_no_other_host_ends_and_says_why(self) -> None:
        launcher = self.start(1, 1, 64, disks=True, timeout=5).launchers[0]
        (self.folder / "disk-0.stall").touch()
        self.begin_save(2)
        self.assertEqual(launcher.wait(), 1)
        self.assertIn("host 0 has had no answer from its --checkpoint-dir", launcher.out)

    def test_so_does_a_launcher_whose_disk_is_stalled_from_the_start(self) -> None:
        disk = Path(self.enterContext(tempfile.TemporaryDirectory())).resolve() / "disk"
        disk.with_suffix(".stall").touch()
        job = self.enterContext(Job(1, 1, environment={"HALYARD_STARTUP_TIMEOUT": "3s", "SLOW_DISK": str(disk),
                                                       "LD_PRELOAD": test_program("../../lib/libsick_slow_disk.so")}))
        launcher = job.launch(0, "run", "--checkpoint-dir", disk, program=["true"])
        self.assertEqual(launcher.wait(30), 1)
        self.assertIn("does not answer", str(launcher))


class StalledDiskInAPool(SickTest):
    def test_only_the_task_of_that_host_restarts(self) -> None:
        self.start(4, 4, 256, spares=1, disks=True, timeout=12, options=POOL)
        (self.folder / "disk-3.stall").touch()
        self.save(2)
        self.assertEqual(self.said().count("restored"), 5, self.job)
        (self.folder / "disk-3.stall").unlink()
        self.finish()


class UnsearchedDisk(SickTest):
    def test_a_drain_fails_since_nobody_knows_what_it_holds(self) -> None:
        job = self.start(2, 2, 64, disks=True, timeout=6, options=["--tasks", 2, "--ranks-per-task", 1])
        disk = shutil.copytree(self.folder / "disk-0", self.folder / "late", ignore=shutil.ignore_patterns("done-tasks-*"))
        with open(self.folder / "late.pace", "w") as pace:
            pace.truncate(10**10)  # it can be locked, but no read returns
        job.environment["SLOW_DISK"] = str(disk)
        late = job.launch_spare(2, self.network[0], "run", "--restarts", 3, "--tasks", 2, "--ranks-per-task", 1, "--checkpoint-dir", disk,
                                program=self.program)
        late.wait_for("joining the running job as host 2")
        drain = self.begin_drain(2)
        self.assertNotEqual(drain.wait(), 0, job)
        self.assertIn("nobody knows what it holds", str(drain))


class LargePacketsInAPool(SickTest):
    def test_only_the_task_of_the_host_that_loses_them_restarts(self) -> None:
        self.start(4, 4, 256, spares=1, timeout=12, options=POOL)
        self.network.drop(*(f"ip {end} {self.network[3].address} meta length > 1400" for end in ("saddr", "daddr")))
        self.save(2)
        self.assertEqual(self.said().count("restored"), 5, self.job)
        self.network.heal()
        self.finish()


class LateVote(unittest.TestCase):
    def start_beside_a_stopped_spare(self) -> Job:
        job = self.enterContext(Job(2, 2))
        command, program = ("run", "--restarts", 1), [test_program("store_large_state"), 1, 10**6]
        job.launch(0, *command, program=program)
        time.sleep(1)  # so that it serves the rendezvous
        spare = job.launch_spare("spare", None, *command, program=program)
        time.sleep(3)
        spare.process.send_signal(signal.SIGSTOP)
        job.launch(1, *command, program=program)
        return job

    def test_two_hosts_can_lose_one_as_soon_as_their_ranks_run(self) -> None:
        job = self.start_beside_a_stopped_spare()
        spare = job.launchers["spare"]
        time.sleep(2)
        if "restored" not in job.output():
            spare.process.send_signal(signal.SIGCONT)
        job.launchers[0].wait_for("restored")
        job.launchers[1].signal_all(signal.SIGKILL)
        spare.process.send_signal(signal.SIGCONT)
        spare.wait_for("in place of host 1")
        job.await_matches("restored", 2)

    def test_they_start_though_the_spare_never_comes(self) -> None:
        self.start_beside_a_stopped_spare().await_matches("saved", 1)


class FewDescriptors(SickTest):
    def restart_the_most_ranks_that_are_accepted(self, disks: bool) -> None:
        job = self.start(1, 192, 4, disks=disks, prefix=["prlimit", "--nofile=1024"])
        self.save(2)
        self.save(3)
        job.kill(5)
        self.assert_restores(3)
        self.save(4)
        self.finish()

    def test_in_memory(self) -> None:
        self.restart_the_most_ranks_that_are_accepted(disks=False)

    def test_on_a_disk(self) -> None:
        self.restart_the_most_ranks_that_are_accepted(disks=True)


if __name__ == "__main__":
    enter_private_namespaces()
    unittest.main()
