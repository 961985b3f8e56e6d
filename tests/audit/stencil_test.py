"""A short audit of grids, compression, checkpoints, spares and drains, and proof that its judge can object."""
import copy
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import unittest

import records
from harness import skip_without_namespaces
from stencil.history import History
from stencil.judge import Judge


class Stencil(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        binaries, folder = pathlib.Path(os.environ["BINARIES"]), tempfile.mkdtemp(prefix="audit-")
        run = subprocess.run([sys.executable, "-B", pathlib.Path(__file__).with_name("run_stencil.py"), "here", folder,
                              "--halyard", binaries / "halyard", "--client", binaries / "../tests/bin/audit_stencil_client",
                              "--ranks-per-host", "1", "--spares", "1", "--kinds", "kill", "lose", "drain",
                              "--arguments", "seed=1", "groups=2", "pace_us=10000"])
        if run.returncode != 0:
            raise AssertionError(f"the audit failed; its records are in {folder}")
        cls.record = *records.load([folder]), History.load([folder]).exits
        shutil.rmtree(folder)

    def setUp(self):
        self.processes, self.faults, self.exits = copy.deepcopy(self.record)
        self.history = History(self.processes, self.faults, self.exits)

    def fault(self, kind):
        return next(fault for fault in self.faults if fault["kind"] == kind)

    def around(self, kind):
        """The epoch that a fault ended, and the next."""
        fault = self.fault(kind)
        [epochs] = [epochs for group, epochs in self.history.groups.items() if set(fault["ranks"]) & set(group)]
        return ([epoch for epoch in epochs if epoch.began < fault["at"]][-1],
                next(epoch for epoch in epochs if epoch.began > fault["at"]))

    def verdict(self):
        return Judge(History(self.processes, self.faults, self.exits), spares=1).verdict()

    def assert_broken(self, promise, words):
        violations = self.verdict()["violations"]
        self.assertTrue(any(text.startswith(promise) and words in text for text in violations), violations)

    def test_the_true_record_passes_and_is_not_empty(self):
        verdict = self.verdict()
        self.assertEqual(verdict["violations"], [])
        for figure in ("values", "restores", "answer", "takeover", "resumptions after a drain", "exit statuses"):
            self.assertGreater(verdict["seen"][figure], 0, figure)
        self.assertLess(verdict["seen"]["compressed bytes"], verdict["seen"]["compressible bytes"])

    def test_a_changed_strip_is_caught(self):
        self.processes[0].first("stepped")["got"] ^= 1
        self.assert_broken("Exact", "not those that were sent")

    def test_a_wrong_ghost_cell_is_reported(self):
        self.processes[0].events.append({"event": "wrong", "at": 0, "promise": "Ghost cells"})
        self.assert_broken("Ghost cells", "saw")

    def test_a_torn_state_is_caught(self):
        self.around("kill")[1].restored["whole"] = False
        self.assert_broken("Saved", "not whole")

    def test_members_with_states_of_different_epochs_are_caught(self):
        self.around("kill")[1].restored["state"][1] += 1
        self.assert_broken("Saved", "were given")

    def test_a_state_that_was_never_computed_is_caught(self):
        for restored in self.around("kill")[1].all("restored"):
            restored["state"][2] += 1
        self.assert_broken("Saved", "never computed")

    def test_losing_a_saved_checkpoint_is_caught(self):
        before, after = self.around("lost host")
        before.all("saved")[-1]["step"] = after.restored["step"] + 1
        self.assert_broken("Saved", "was saved")

    def test_a_step_that_a_drain_repeats_is_caught(self):
        self.around("drain")[0].all("stopped")[0]["begun"] += 1
        self.assert_broken("Drain", "went back")

    def test_two_holders_of_an_index_are_caught(self):
        first, second, _ = self.around("lost host")[1].shares
        first.restored["host"] = second.restored["host"]
        self.assert_broken("Spares", "two machines held one index")

    def test_a_second_spare_that_starts_the_ranks_is_caught(self):
        fault = self.fault("lost host")
        at = fault["at"] + 3
        self.processes.append(records.Process([{"event": "started", "at": at, "rank": fault["ranks"][0], "pid": 1},
                                               {"event": "placed", "at": at, "machine": 99, "job": 0}]))
        self.assert_broken("Spares", "were started")

    def test_a_step_by_a_replaced_process_is_caught(self):
        old = next(process for process in self.processes if self.history.successor(process))
        old.all("stepped")[-1]["began"] = self.history.replaced_at(old) + 0.01
        self.assert_broken("Fencing", "made a step")

    def test_a_late_answer_is_caught(self):
        self.around("lost host")[0].all("told")[0]["at"] = self.fault("lost host")["at"] + 3.01
        self.assert_broken("Answer", "was told")

    def test_an_error_that_no_fault_explains_is_caught(self):
        at = self.faults[0]["at"] - 0.1
        self.processes[0].events.append({"event": "told", "at": at, "status": 1})
        self.assert_broken("No false failure", str(at))

    def test_a_job_that_stands_still_after_a_kill_is_caught(self):
        at = self.processes[0].first("stepped")["at"]
        for process in self.processes:
            process.events = [event for event in process.events if event["event"] != "stepped" or not 0 < event["at"] - at < 5.1]
        self.faults[:] = [self.fault("kill") | {"at": at, "until": at}]
        self.assert_broken("Recover", "stood still")

    def test_a_process_that_is_lost_for_no_reason_is_caught(self):
        self.faults.remove(self.fault("kill"))
        self.assert_broken("No false failure", "ended with")

    def test_a_wrong_exit_status_is_caught(self):
        self.exits[-1]["status"] = 1
        self.assert_broken("Exit status", "")


if __name__ == "__main__":
    skip_without_namespaces()
    unittest.main()
