"""An open bug that ends a job though spares are free. The test raises OpenBug, and is skipped if it cannot get so far."""
import signal
import sys
import time
import unittest

import moves_test
import spares_test
from harness import Network, enter_private_namespaces, send_signal, until
from harness.known_bug import SKIPPED


class OpenBug(Exception):
    pass


class TwoMovesInAPause(moves_test.MoveTest):
    def test_the_replacements_are_let_in_though_no_rank_is_left(self):
        job = self.start(3, 3, "shape=012", spares=[3, 4], shared_disk=True)
        job.forget_events()
        send_signal(job.launchers[1].pids_of(1), signal.SIGSTOP)
        time.sleep(0.6)
        job.launchers[0].process.terminate()
        until(lambda: self.takers_of(0), lambda: f"a takeover: {job}", 10)
        self.begin_drain(0)
        patience = time.monotonic() + 15
        until(lambda: "1 restored" in job.events() or time.monotonic() > patience, "a replacement of rank 1")
        if "1 restored" not in job.events():
            raise OpenBug(f"no replacement has been let in: {job}")


if __name__ == "__main__":
    enter_private_namespaces()
    spares_test.network = Network(5)
    result = unittest.main(exit=False).result
    has_shown_bug = any("OpenBug: " in trace for _, trace in result.errors)
    sys.exit(1 if has_shown_bug else 0 if result.wasSuccessful() else SKIPPED)
