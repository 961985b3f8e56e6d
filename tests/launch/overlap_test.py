"""What new ranks may do while a lost host's may still be running."""
import os
import signal
import time
import unittest

from endings_test import RESTARTS, EndingsTest
from harness import send_signal
from launching import MEMBER, PROGRAMS, Started, until

# A killed rank ends the incarnation before anyone has missed the lost host, whose ranks may have a lease of their own
# for 6 s more. The next incarnation is placed after the failure timeout.
FAILURE_TIMEOUT = "4s"
WAITED_OUT = 6.0


class Overlap(EndingsTest):
    def lose_a_host(self, mode: str, *arguments: object) -> list[Started]:
        """Returns the survivors."""
        program = PROGRAMS / "launch_early_set_up", mode, self.stop_file, *arguments
        launchers = self.stepping(self.hosts(5, 5, *program, options=RESTARTS, FAILURE_TIMEOUT=FAILURE_TIMEOUT))
        self.began = time.monotonic()
        launchers.pop().crash()
        os.kill(int(launchers[1].out.split()[-1]), signal.SIGKILL)
        return launchers

    def seconds_until(self, launcher: Started, words: str, times: int = 2) -> float:
        launcher.wait_for(words, times)
        return time.monotonic() - self.began

    def finish(self, launchers: list[Started]) -> None:
        self.stop_file.touch()
        self.expect(launchers, 0)

    def test_by_default_halyard_init_waits(self) -> None:
        launchers = self.lose_a_host("late")
        self.assertGreater(self.seconds_until(launchers[0], "has joined"), WAITED_OUT)
        self.finish(launchers)

    def test_an_early_set_up_runs_and_the_loop_waits(self) -> None:
        launchers = self.lose_a_host("early")
        self.assertLess(self.seconds_until(launchers[0], "has joined"), WAITED_OUT)
        self.assertGreater(self.seconds_until(launchers[0], "is stepping"), WAITED_OUT)
        self.finish(launchers)

    def test_so_does_the_opening_of_a_declared_file(self) -> None:
        launchers = self.lose_a_host("file", self.folder / "report")
        self.assertGreater(self.seconds_until(launchers[0], "has opened"), WAITED_OUT)
        self.finish(launchers)

    def test_a_failure_during_that_wait_restarts_the_job_and_shortens_nothing(self) -> None:
        for mode in "late", "early":
            self.setUp()
            launchers = self.lose_a_host(mode)
            launchers[0].wait_for("restarting", 1)
            time.sleep(0.5)
            launchers.pop().crash()
            self.assertGreater(self.seconds_until(launchers[0], "is stepping"), WAITED_OUT)
            self.finish(launchers)


class Guard(EndingsTest):
    def test_it_ends_a_rank_that_has_not_joined_as_the_lease_of_its_stopped_launcher_runs_out(self) -> None:
        """No rank is watched, so the next incarnation waits for that lease and for nothing else."""
        result = self.folder / "result"
        script = (f"[ $HALYARD_RANK = 0 ] && mkdir {self.stop_file} && while :; do printf 0 >>{result}; sleep 0.01; done; "
                  f"{MEMBER} && printf 1 >>{result}")
        launchers = self.hosts(3, 3, "sh", "-c", script, options=RESTARTS)
        until(result.exists, "rank 0 to write")
        time.sleep(1)
        launchers[0].process.send_signal(signal.SIGSTOP)
        self.expect(launchers[1:], 0)
        time.sleep(0.5)
        self.assertRegex(result.read_text(), r"\A0+1+\Z", "two incarnations have written side by side")


class WakingMachine(EndingsTest):
    """An open bug. A machine's processes wake in any order."""

    def wake_a_machine_that_was_given_up(self, guard_first: bool) -> None:
        result = self.folder / "result"
        script = (f"[ $HALYARD_RANK = 0 ] && mkdir {self.stop_file} && while :; do printf 0 >>{result}; sleep 0.01; done; "
                  f"{MEMBER} && printf 1 >>{result}")
        launchers = self.hosts(3, 3, "sh", "-c", script, options=RESTARTS)
        until(result.exists, "rank 0 to write")
        launchers[0].signal_all(signal.SIGSTOP)
        self.expect(launchers[1:], 0)
        size = result.stat().st_size
        writers = launchers[0].pids_of(0)
        send_signal([pid for pid in launchers[0].descendants() if (pid not in writers) == guard_first], signal.SIGCONT)
        until(lambda: result.stat().st_size > size or not launchers[0].pids_of(0), "the old rank to write or to end")
        self.assertRegex(result.read_text(), r"\A0+1+\Z", "the old rank has written after the new one")

    def test_its_old_rank_writes_nothing(self) -> None:
        self.wake_a_machine_that_was_given_up(guard_first=False)

    def control(self) -> None:
        self.wake_a_machine_that_was_given_up(guard_first=True)


if __name__ == "__main__":
    unittest.main()
