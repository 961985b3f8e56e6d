"""Bugs of the launcher that are open. Controls has the same cases without their triggers."""
import signal
import unittest

from endings_test import EndingsTest
from launching import HALYARD, MEMBER, LaunchTest
from wrappers_test import FINISHER


class Cases(EndingsTest):
    def print_line(self, mebibytes: int) -> None:
        """Rank 0 ends its line only when rank 1's has been read."""
        script = f"""cd {self.folder}; after() {{ until [ -e $1 ]; do sleep 0.02; done; }}
            if [ $HALYARD_RANK = 0 ]; then head -c {mebibytes}M /dev/zero | tr '\\0' x; : >begun; after stop; echo
            else after begun; echo short; fi"""
        job = self.run_job(2, "sh", "-c", script)
        job.wait_for("short")
        self.stop_file.touch()
        self.assertEqual(job.wait(), 0)
        self.assertEqual(sorted(map(len, job.out.splitlines())), [5, mebibytes << 20], "the line was split")


class LongLine(Cases):
    def test_it_is_forwarded_whole(self) -> None:
        self.print_line(5)


class NoSignOfTheLauncher(LaunchTest):
    def test_two_processes_are_one_job_or_fail(self) -> None:
        self.are_one_job_or_fail("sh", "-c", '"$0" & "$0" && wait $!')

    def control(self) -> None:
        self.are_one_job_or_fail(HALYARD, "run", "-n", 2, "--")

    def are_one_job_or_fail(self, *launcher: object) -> None:
        job = self.start([*launcher, MEMBER])
        self.assertTrue(job.wait() != 0 or "rank 1 of 2" in job.out, "each has run alone")


class MixedRuns(LaunchTest):
    """Rank 1's first run is killed as soon as it has begun, and its script goes on to the second."""

    def test_no_run_joins_another(self, then: str = ";") -> None:
        first = f"sh -c '[ $HALYARD_RANK = 1 ] && kill -KILL $$; exec {MEMBER}'"
        job = self.run_job(2, "sh", "-c", f"{first} {then} {MEMBER}", GRACE="0")
        self.assertNotEqual(job.wait(), 0, job)
        self.assertFalse("incarnation" in job.out, "two runs have joined")

    def control(self) -> None:
        self.test_no_run_joins_another("&&")


class TwoTraps(Cases):
    def test_a_bash_wrapper_gets_sigusr1(self, trap: str = "trap : EXIT") -> None:
        script = f"{trap}; trap 'echo trapped' USR1; {FINISHER} count {self.stop_file}; true"
        job = self.run_job(1, "bash", "-c", script)
        job.wait_for("is stepping")
        job.process.send_signal(signal.SIGUSR1)
        job.wait_for("signal 1")
        self.stop_file.touch()
        self.assertEqual(job.wait(), 0)
        self.assertIn("trapped", job.out, "the wrapper's trap did not run")

    def control(self) -> None:
        self.test_a_bash_wrapper_gets_sigusr1(":")


class Controls(Cases):
    def test_a_line_of_4_mib_is_forwarded_whole(self) -> None:
        self.print_line(4)


if __name__ == "__main__":
    unittest.main()
