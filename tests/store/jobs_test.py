"""The stores of real jobs: how much memory they take, and what they do without it. STATE_MIB sets each rank's state."""
import contextlib
import os
import re
import resource
import signal
import tempfile
import time
import unittest
from pathlib import Path

from harness import Job, test_program

STATE_MIB = int(os.environ.get("STATE_MIB", 64))
# What a host takes whatever the state's size: the two programs, and the pieces in flight to it and from it.
FIXED_MIB = 48


def status_field(pid: int, name: str) -> int:
    return int(re.search(rf"{name}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * 1024


def memory_of(pids: list[int]) -> int:
    """Their private memory, and each memory file once, whether or not it is mapped."""
    private, files = 0, {}
    for pid in pids:
        try:
            private += status_field(pid, "RssAnon")
            for link in Path(f"/proc/{pid}/fd").iterdir():
                if os.readlink(link).startswith("/memfd:"):
                    facts = link.stat()
                    files[facts.st_ino] = facts.st_blocks * 512
        except (OSError, TypeError):
            pass  # it has just exited, or closed the file
    return private + sum(files.values())


class Test(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def job(self, hosts: int, *options: object, mib: int = STATE_MIB, saves: int = 4, slots: int = 1, fatal: int = 0) -> Job:
        job = self.enterContext(Job(hosts, hosts))
        return job.launch_all("run", *options, program=[test_program("store_large_state"), mib, saves, slots, fatal])


class Peak(Test):
    def assert_peak(self, job: Job, times_the_state: float) -> None:
        """A rank is killed on the way, since the store then has a file of an earlier incarnation too."""
        peak = 0
        while not all(launcher.exited for launcher in job.launchers.values()):
            pids = [pid for launcher in job.launchers.values() for pid in [launcher.process.pid, *launcher.descendants()]]
            for _ in range(10):
                peak = max(peak, memory_of(pids) / job.hosts / 2**20)
                time.sleep(0.005)
        job.await_exit(0)
        print(f"{job.output()}peak: {peak:.0f} MiB a host, {peak / STATE_MIB:.3f} times the state")
        self.assertRegex(job.output(), "restored [1-9]")
        self.assertGreater(peak, 2 * STATE_MIB)
        self.assertLess(peak, times_the_state * STATE_MIB + FIXED_MIB)


class Memory(Peak):
    def test_six_hosts_take_five_and_a_half_times_the_state(self) -> None:
        self.assert_peak(self.job(6, "--restarts", 1, saves=10, fatal=4), 5.5)

    def test_with_a_directory_they_take_twice_the_state(self) -> None:
        self.assert_peak(self.job(6, "--restarts", 1, "--checkpoint-dir", self.folder, saves=10, fatal=4), 2)


class UnchangedState(Peak):
    def test_holders_keep_unchanged_state_only_once(self) -> None:
        self.assert_peak(self.job(6, "--restarts", 1, saves=10, slots=64, fatal=4), 4.25)

    def test_shards_that_share_unchanged_state_give_the_parts_of_lost_hosts_back(self) -> None:
        job = self.job(6, "--restarts", 2, mib=19, saves=10**6, slots=7)
        job.await_matches("saved 9 ", 1)
        for host in 2, 4:
            job.launchers[host].signal_all(signal.SIGKILL)
        job.await_matches(r"restored [1-9].*\nsaved", 1)


class Restarts(Test):
    def test_a_rank_saves_into_the_file_that_it_was_restored_from_and_so_makes_no_pages_for_it(self) -> None:
        job = self.job(3, "--restarts", 9, mib=3, saves=10**6)
        before: set[str] = set()
        for restarts in range(4):
            job.await_matches(r"restored .*\n(?:saved .*\n){3}", restarts + 1)
            maps = Path(f"/proc/{job.pid_of(0)}/maps").read_text()
            files = set(re.findall(r"(\d+) +/memfd:halyard-checkpoint", maps))
            self.assertEqual(len(files), 2)
            self.assertEqual(len(files & before), min(restarts, 1))
            before = files
            job.kill(1)


class DyingLauncher(Test):
    def test_its_rank_reports_no_error_of_its_own(self) -> None:
        """The launcher shares one core with its rank, and yields it, so the rank sees its sockets close one by one."""
        core = [min(os.sched_getaffinity(0))]
        for _ in range(12):
            with Job(3, 3) as job:
                job.launch_all("run", "--restarts", 5, program=[test_program("store_large_state"), 24, 10**6])
                job.await_matches("saved 3 ", 1)
                launcher = job.launchers[1].process
                for thread in os.listdir(f"/proc/{job.pid_of(1)}/task"):
                    with contextlib.suppress(ProcessLookupError):
                        os.sched_setaffinity(int(thread), core)
                os.sched_setaffinity(launcher.pid, core)
                os.sched_setscheduler(launcher.pid, os.SCHED_IDLE, os.sched_param(0))
                launcher.kill()
                job.await_matches("restored [1-9]", 1)
                self.assertNotIn("of its own", "".join(each.out + each.err for each in job.launchers.values()))


class WithoutMemory(Test):
    def test_a_launcher_without_memory_fails_the_saves_and_nothing_else(self) -> None:
        job = self.job(3, mib=128, saves=10**6)
        job.await_matches("saved 2 ", 1)
        launcher = job.launchers[1].process.pid
        before = resource.prlimit(launcher, resource.RLIMIT_AS)
        resource.prlimit(launcher, resource.RLIMIT_AS, (self.least_addresses(launcher) + 96 * 2**20, before[1]))
        for each in job.launchers.values():
            each.wait_for("not saved: .*host 1 cannot")
        saves = len(re.findall(r"saved \d", job.output()))
        resource.prlimit(launcher, resource.RLIMIT_AS, before)
        job.await_matches(r"saved \d", saves + 2)

    @staticmethod
    def least_addresses(pid: int) -> int:
        """What it has between two saves."""
        return min((time.sleep(0.002), status_field(pid, "VmSize"))[1] for _ in range(1000))


class SharedDirectory(Test):
    def test_fewer_hosts_resume_from_the_folders_of_more(self) -> None:
        for hosts, restored in (6, 0), (6, 4), (2, 4), (1, 4), (3, 4):
            job = self.enterContext(Job(hosts, 6))
            job.launch_all("run", "--checkpoint-dir", self.folder, program=[test_program("store_large_state"), 1, 4])
            job.await_exit(120)
            self.assertIn(f"restored {restored} ", job.output())
            self.assertEqual([launcher.err for launcher in job.launchers.values()], [""] * hosts)
            self.assertEqual(len(list(self.folder.iterdir())), hosts)

    def test_a_job_with_other_arguments_is_refused_or_told_whose_state_it_takes(self) -> None:
        for saves, is_same, succeeds, is_told in ((4, "off", True, False), (6, "off", False, True), (6, "on", True, True),
                                                  (6, "off", True, False)):
            job = self.enterContext(Job(1, 1, environment={"HALYARD_SAME_WORK": is_same}))
            job.launch_all("run", "--checkpoint-dir", self.folder, program=[test_program("store_large_state"), 1, saves, 1])
            job.await_exit(120, success=succeeds)
            self.assertEqual("with other arguments" in str(job), is_told, job)

    def test_a_second_submission_is_refused_and_the_first_goes_on(self) -> None:
        first = self.job(2, "--checkpoint-dir", self.folder, mib=1, saves=10**6)
        first.await_matches("saved 2 ", 1)
        second = self.job(2, "--checkpoint-dir", self.folder, mib=1, saves=10**6)
        second.await_exit(120, success=False)
        self.assertIn("which another job is using", str(second))
        first.await_matches("saved", first.output().count("saved") + 2)
        self.assertEqual([launcher.err for launcher in first.launchers.values()], ["", ""])

    def test_two_lost_hosts_parts_are_decoded(self) -> None:
        for options in [], ["--checkpoint-dir", self.folder]:
            job = self.job(6, "--restarts", 2, *options, saves=10**6)
            job.await_matches("saved 2 ", 1)
            for host in 2, 4:
                job.launchers[host].signal_all(signal.SIGKILL)
            print(job.await_matches(r"restored [1-9].*\nsaved.*", 1))
            job.close()

    def test_one_that_cannot_be_written_is_refused_at_the_start(self) -> None:
        (self.folder / "file").touch()
        job = self.job(1, "--checkpoint-dir", self.folder / "file")
        job.await_exit(120, success=False)
        self.assertRegex(str(job), "cannot use .* as --checkpoint-dir")


if __name__ == "__main__":
    unittest.main()
