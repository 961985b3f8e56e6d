"""What docs/inspecting.md says of output, messages, Ctrl-Z and core dumps."""
import os
import re
import resource
import signal
import socket
import time
import unittest
from pathlib import Path

from harness import test_program, until
from launch.launching import LaunchTest

STEPPER = test_program("cli_stepper")


class StepperTest(LaunchTest):
    def stepping(self, ranks=3, **keywords):
        """Returns the job, and each rank's pid. The lines that give them were never flushed."""
        job = self.run_job(ranks, STEPPER, self.folder, **keywords)
        job.wait_for("runs as", ranks)
        return job, {int(rank): int(pid) for rank, pid in re.findall(r"rank (\d+) runs as (\d+)", job.out)}


class Messages(StepperTest):
    def test_a_failure_names_the_pid_and_the_host(self):
        job, pids = self.stepping()
        os.kill(pids[1], signal.SIGKILL)
        self.expect(job, 137, rf"rank 1 was killed by SIGKILL \[pid {pids[1]} on host 0, {socket.gethostname()}\]")
        self.assertRegex(job.out, rf"rank 0 was told: .* rank 1 .* exited \[pid {pids[1]} on host 0, 127\.0\.0\.1\]")

    def test_each_line_can_be_tagged_with_its_rank(self):
        job = self.run_job(2, "sh", "-c", "printf 'a\\nb'; sleep 0.1; echo c; echo d >&2", options=["--tag-output"])
        self.expect(job, 0)
        self.assertEqual(sorted(job.out.splitlines()), ["[0] a", "[0] bc", "[1] a", "[1] bc"])
        self.assertEqual(sorted(job.err.splitlines()), ["[0] d", "[1] d"])

    def test_the_hosts_that_waited_say_that_a_secret_was_wrong(self):
        right = self.host(0, 2, 2, "true", STARTUP_TIMEOUT="3s")
        self.host(1, 2, 2, "true", SECRET=self.secret[::-1])
        self.expect(right, 1, "host 1 did not join, and a launcher was refused: its HALYARD_SECRET differs")


def is_stopped(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "T"


class Suspending(StepperTest):
    def test_ctrl_z_and_fg_end_no_rank_and_later_pauses_still_count(self):
        jobs = [self.stepping(6, PATHS=paths) for paths in ("shm", "tcp")]
        for _ in range(2):
            for job, pids in jobs:
                job.process.send_signal(signal.SIGTSTP)
                until(lambda: all(map(is_stopped, [job.process.pid, *pids.values()])), lambda: f"the job to stop: {job}")
            time.sleep(4)  # twice the failure timeout
            for job, pids in jobs:
                job.process.send_signal(signal.SIGCONT)
                until(lambda: not any(map(is_stopped, pids.values())), "the job to run on")
        time.sleep(3)  # for any verdict to come
        for job, pids in jobs:
            self.assertNotIn("was told", job.out)
            os.kill(pids[4], signal.SIGSTOP)
        for job, _ in jobs:
            job.wait_for("rank 0 was told: peer failed: rank 4")


@unittest.skipUnless(re.fullmatch(r"core[^/|]*\n", Path("/proc/sys/kernel/core_pattern").read_text())
                     and resource.getrlimit(resource.RLIMIT_CORE)[1] == resource.RLIM_INFINITY,
                     "this machine does not write core files to the working directory")
class CoreDumps(StepperTest):
    def crash(self, **keywords):
        job, pids = self.stepping(before=["prlimit", "--core=unlimited"], **keywords)
        (self.folder / "crash").touch()
        job.wait_for("rank 0 was told")
        self.assertRegex(job.out, r"rank 0 was told: peer failed: rank 1 \(incarnation 0\) exited")
        self.assertIn(f"rank 1 was killed by SIGSEGV, and is writing a core dump [pid {pids[1]} ", job.err)
        return job

    def assert_the_core_is_whole(self):
        (core,) = self.folder.glob("core*")
        self.assertGreater(core.stat().st_size, 256 << 30)

    def test_a_rank_is_replaced_once_its_core_is_whole(self):
        job = self.crash(options=["--restarts", 1])
        self.stop_file.touch()
        self.expect(job, 0, "rank 1 was killed by SIGSEGV.*; restarting every rank")
        self.assert_the_core_is_whole()

    def test_a_dump_that_outlasts_the_start_up_timeout_does_not_fail_the_recovery(self):
        (self.folder / "endless").touch()
        job = self.crash(options=["--restarts", 1], STARTUP_TIMEOUT="12s")
        job.wait_for("rank 1 runs as", 2)
        self.stop_file.touch()
        time.sleep(2)  # a job that fails would have said so by now
        self.assertNotIn("the other ranks have", job.err)

    def test_nor_does_the_end_of_such_a_dump_fail_the_next_incarnation(self) -> None:
        (self.folder / "endless").touch()
        job = self.crash(options=["--restarts", 1], STARTUP_TIMEOUT="12s")
        job.wait_for("runs as", 6)
        dumping = int(re.findall(r"rank 1 runs as (\d+)", job.out)[0])
        os.kill(dumping, signal.SIGKILL)
        until(lambda: not Path(f"/proc/{dumping}").exists(), "the dump to end")
        time.sleep(0.5)  # for a verdict to come
        self.stop_file.touch()
        self.expect(job, 0)

    def test_a_job_that_ends_waits_for_the_core(self):
        self.expect(self.crash(GRACE="100ms"), 128 + signal.SIGSEGV, "rank 1 was killed by SIGSEGV")
        self.assert_the_core_is_whole()


if __name__ == "__main__":
    unittest.main()
