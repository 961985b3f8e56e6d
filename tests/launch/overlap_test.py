"""What new ranks may do while a lost host's may still be running."""
import os
import signal
import time
import unittest

from endings_test import RESTARTS, EndingsTest
from launching import PROGRAMS, Started

# A killed rank ends the incarnation before anyone has missed the lost host, whose ranks are then given 5 s.
WAITED_OUT = 4.9


class Overlap(EndingsTest):
    def lose_a_host(self, mode: str, *arguments: object) -> list[Started]:
        """Returns the survivors."""
        program = PROGRAMS / "launch_early_set_up", mode, self.stop_file, *arguments
        launchers = self.stepping(self.hosts(5, 5, *program, options=RESTARTS))
        launchers.pop().crash()
        self.began = time.monotonic()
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


if __name__ == "__main__":
    unittest.main()
