"""Bugs of the launcher that are open. Controls has the same cases without their triggers."""
import signal
import unittest
from pathlib import Path

from endings_test import RESTARTS, EndingsTest
from harness import send_signal
from launching import MEMBER, until


class Cases(EndingsTest):
    def kill_launcher(self, with_guard: bool) -> None:
        job = self.run_job(2, "sh", "-c", f"{MEMBER} steps {self.stop_file}; exit")
        self.addCleanup(job.signal_all, signal.SIGKILL)
        job.wait_for("is stepping", 2)
        guards = [pid for pid in job.descendants() if with_guard and Path(f"/proc/{pid}/comm").read_text() == "halyard-guard\n"]
        send_signal([*guards, job.process.pid], signal.SIGKILL)
        until(lambda: not job.descendants(), "the ranks to go with their launcher", 5 if with_guard else 120)

    def run_two_programs(self, between: str) -> None:
        """Rank 1's first program is killed once before it joins."""
        first = f"sh -c '[ $HALYARD_RANK = 1 ] && mkdir {self.stop_file} 2>/dev/null && kill -KILL $$; exec {MEMBER}'"
        job = self.run_job(2, "sh", "-c", f"{first} {between} {MEMBER}", options=RESTARTS)
        job.wait()
        self.assertEqual(job.out.count("rank 1 of 2"), 2, "two different programs were let into one job")


class KilledGuard(Cases):
    def test_wrapped_ranks_go(self) -> None:
        self.kill_launcher(True)


class MixedPrograms(Cases):
    def test_a_ranks_second_program_does_not_join_the_others_first(self) -> None:
        self.run_two_programs(";")


class Controls(Cases):
    def test_wrapped_ranks_go_with_a_launcher_that_is_killed_alone(self) -> None:
        self.kill_launcher(False)

    def test_a_script_that_stops_at_a_failure_starts_again(self) -> None:
        self.run_two_programs("&&")


if __name__ == "__main__":
    unittest.main()
