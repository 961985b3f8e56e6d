"""A short audit, and proof that the judge objects when its record is doctored."""
import copy
import math
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import unittest

import mismatches
import records
from harness import skip_without_namespaces
from judge import Judge


class ShortRun(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        binaries, folder = pathlib.Path(os.environ["BINARIES"]), tempfile.mkdtemp(prefix="audit-")
        run = subprocess.run([sys.executable, "-B", pathlib.Path(__file__).with_name("run.py"), folder, "--calm", "0.5",
                              "--halyard", binaries / "halyard", "--client", binaries / "../tests/bin/audit_client",
                              "--kinds", "kill", "long_pause", "short_pause", "cut", "restart_host",
                              "kill_while_computing"])
        if run.returncode != 0:
            raise AssertionError(f"the audit failed; its records are in {folder}")
        cls.record = records.load([folder])
        shutil.rmtree(folder)

    def setUp(self):
        self.processes, self.faults = copy.deepcopy(self.record)

    def find(self, kind):
        return next((process, event) for process in self.processes for event in process.all(kind))

    def fault(self, kind):
        return next(fault for fault in self.faults if fault["kind"] == kind)

    def assert_broken(self, promise):
        violations = Judge(self.processes, self.faults).verdict()["violations"]
        self.assertIn(promise, {text.split(":")[0] for text in violations})

    def test_the_true_record_passes_and_is_not_empty(self):
        verdict = Judge(self.processes, self.faults).verdict()
        self.assertEqual(verdict["violations"], [])
        for figure in ("Arrival checks", "Scope checks", "Release checks", "answer", "fenced areas", "recovery",
                       "buffers given back"):
            self.assertGreater(verdict["seen"][figure], 0, figure)

    def test_getting_what_was_not_sent_is_caught(self):
        for promise in ("Arrival", "Once", "Scope", "Fence", "Progress", "Halo"):
            self.find("phase")[1]["accounts"][promise][1] += 1
            self.assert_broken(promise)

    def test_what_a_client_saw_wrong_is_reported(self):
        self.processes[0].events.append({"event": "wrong", "at": 0, "promise": "Release"})
        self.assert_broken("Release")

    def test_a_late_answer_is_caught(self):
        fault = self.fault("cut")
        for process in self.processes:
            process.events = [event for event in process.events if event["event"] != "was_passive"]
            for told in process.all("told"):
                if fault["at"] < told["at"] < fault["at"] + 3:
                    told["at"] = fault["at"] + 3.01
        self.assert_broken("Answer")

    def test_a_cut_off_process_that_is_never_told_is_excused_only_while_passive_and_if_replaced_in_time(self):
        fault = self.fault("cut")
        lives = sorted((each for each in self.processes if each.rank == fault["ranks"][0]), key=lambda each: each.started)
        *_, victim = (each for each in lives if each.started < fault["at"])
        successor = lives[lives.index(victim) + 1]
        before = [each for each in victim.events if each["at"] < fault["at"] - 0.01 and each["event"] != "passive"]
        for last, replaced_after, violations in ("passive", 2.9, 0), ("passive", 3.1, 1), ("phase", 2.9, 1):
            judge = Judge(self.processes, self.faults)
            victim.events = before + [{"event": last, "at": fault["at"] + 0.1}] * (last == "passive")
            successor.started = fault["until"] + replaced_after
            judge.answer(fault, victim)
            self.assertEqual(len(judge.violations), violations, (last, replaced_after))

    def test_a_late_answer_on_another_thread_is_caught(self):
        for wait in (event for process in self.processes for event in process.all("waited")):
            wait["at"] += 3
        self.assert_broken("Answer")

    def test_a_put_that_blocks_is_caught(self):
        start = self.processes[0].started
        self.processes[0].events.append({"event": "slow put", "rank": 1, "began": start - 3.1, "at": start})
        self.assert_broken("Answer")

    def test_a_zombie_host_is_excused_only_the_put_that_it_was_stopped_in(self):
        process = self.processes[0]
        stopped = process.events[-1]["at"] + 100
        self.faults.append({"kind": "zombie host", "ranks": [process.rank], "fails": "all", "at": stopped, "until": stopped})
        for began in (stopped + 0.001, stopped + 10):
            process.events.append({"event": "slow put", "rank": 1, "began": began, "at": began + 5})
        judge = Judge(self.processes, self.faults)
        judge.slow_puts()
        self.assertEqual(len(judge.violations), 1)

    def test_a_failure_that_a_busy_rank_missed_is_caught(self):
        process, computed = self.find("computed")
        process.events.remove(process.first("told", computed["at"]))
        self.assert_broken("Answer")

    def test_a_write_from_the_failed_is_caught(self):
        self.find("fenced")[1]["now"] += "0"
        self.assert_broken("Fencing")

    def test_outliving_a_long_pause_is_caught(self):
        self.fault("short pause")["fails"] = "all"
        self.assert_broken("Fencing")

    def test_a_call_that_reaches_the_failed_is_caught(self):
        self.find("tried")[1]["statuses"][0] = 0
        self.assert_broken("Stickiness")

    def test_failing_after_a_short_pause_is_caught(self):
        self.fault("long pause")["fails"] = "none"
        self.assert_broken("No false failure")

    def test_a_passive_process_that_nothing_reached_is_caught(self):
        start = self.processes[0].started
        self.processes[0].events.append({"event": "was_passive", "began": start - 3, "at": start, "woken": 0})
        self.assert_broken("Progress")

    def test_a_restart_for_no_reason_is_caught(self):
        self.processes[0].events.append(self.find("told")[1] | {"at": self.faults[0]["at"] - 0.1, "cause": 0})
        self.assert_broken("No false failure")

    def test_an_error_that_blames_a_bystander_is_caught(self):
        first = next(fault for fault in self.faults if fault["fails"] != "none")
        bystander = next(process for process in self.processes if process.rank not in first["ranks"])
        self.processes[0].events.append(self.find("told")[1] | {"at": first["at"], "rank": bystander.rank, "incarnation": 0, "cause": 2})
        self.assert_broken("No false failure")

    def test_members_of_two_incarnations_that_meet_are_caught(self):
        self.find("running")[1]["incarnations"][0] += 1
        self.assert_broken("Fencing")

    def test_a_buffer_that_is_touched_after_a_quiet_is_caught(self):
        self.find("inspected")[1]["now"] += "0"
        self.assert_broken("Quiet")

    def test_a_blocking_get_that_a_quiet_gave_up_is_caught(self):
        self.find("inspected")[1]["gets_cut_short"] = 1
        self.assert_broken("Quiet")

    def test_a_quiet_that_succeeds_without_its_replies_is_caught(self):
        self.find("quieted")[1].update(status=0, unanswered=1)
        self.assert_broken("Quiet")

    def test_a_failed_quiet_that_waits_for_the_living_is_caught(self):
        process, quiet = self.find("quieted")
        began = self.faults[-1]["until"] + 100
        process.events.append(quiet | {"status": 1, "began": began, "at": began + 0.7})
        self.assert_broken("Answer")

    def test_a_fork_that_shares_variables_is_caught(self):
        for child, kept in (256, 1), (0, 0):
            self.setUp()
            fork = {"event": "forked", "began": 0, "at": 0, "child": child, "kept": kept, "out": 0}
            self.processes[0].events.append(fork)
            self.assert_broken("Variables")

    def test_a_failure_during_set_up_that_is_reported_late_is_caught(self):
        process = self.processes[0]
        other = next(rank for rank in process.joined["ranks"] if rank != process.rank)
        at = process.joined["at"]
        process.events = [event for event in process.events if event["event"] != "told"]
        process.events.append({"event": "told", "at": at + 3.1})
        judge = Judge([], [self.fault("kill") | {"ranks": [other], "at": at, "until": at, "in_set_up": True}])
        judge.processes = [process]
        judge.set_ups()
        self.assertEqual(len(judge.violations), 1)

    def fill_link(self, ranks, lost=0.5):
        self.faults.append({"kind": "full link", "ranks": ranks, "fails": "none", "at": 0, "until": math.inf,
                            "lost": lost})

    def test_a_full_link_excuses_a_late_answer_only_until_the_failing_call_began(self):
        fault = self.fault("kill")
        self.fill_link(fault["ranks"])
        process = next(each for each in self.processes if each.joined and fault["ranks"][0] in each.joined["ranks"]
                       and each.rank not in fault["ranks"] and each.started < fault["at"] < each.events[-1]["at"])
        told = process.first("told", fault["at"])
        process.events = [event for event in process.events if event["at"] < fault["at"]] + [told]
        for since, violations in (9.9, 0), (9.4, 1), (1, 1):
            told.update(at=fault["at"] + 10, since=fault["at"] + since)
            judge = Judge([], [fault, self.faults[-1]])
            judge.answer(fault, process)
            self.assertEqual(len(judge.violations), violations, since)

    def test_a_full_link_excuses_a_slow_put_only_if_its_target_lives(self):
        fault = self.fault("kill")
        process = next(each for each in self.processes if each.rank not in fault["ranks"])
        self.fill_link([process.rank])
        for rank, violations in (process.rank, 0), (fault["ranks"][0], 1):
            judge = Judge([], [fault, self.faults[-1]])
            judge.put_behind_a_full_link(process, {"rank": rank, "began": fault["at"] - 1, "at": fault["at"] + 3.1})
            self.assertEqual(len(judge.violations), violations)

    def test_a_full_link_excuses_no_failure(self):
        fault = self.fault("long pause")
        self.faults.remove(fault)
        self.fill_link(fault["ranks"])
        self.assert_broken("No false failure")

    def test_a_link_that_was_not_full_is_caught(self):
        self.fill_link([], lost=0)
        self.assert_broken("The audit")

    def test_a_mismatch_that_ends_wrongly_is_caught(self):
        def member(rank, **doctored):
            call = {"event": "disagreed", "about": "tag", "began": 0, "at": mismatches.TIMEOUT,
                    "status": mismatches.TIMED_OUT, "named": 1 - rank, "unchanged": 1}
            return records.Process([{"event": "started", "rank": rank, "pid": 0, "at": 0}, call | doctored,
                                    {"event": "finished", "at": 9}])

        self.assertFalse(list(mismatches.violations([member(0), member(1)])))
        for doctored in {"status": 0}, {"at": 1}, {"at": 9}, {"named": -1}, {"unchanged": 0}:
            self.assertTrue(list(mismatches.violations([member(0), member(1, **doctored)])), doctored)

    def test_a_rank_that_never_finished_is_caught(self):
        process, finished = self.find("finished")
        process.events.remove(finished)
        self.assert_broken("Recover")


if __name__ == "__main__":
    skip_without_namespaces()
    unittest.main()
