"""Short trials of each campaign of run_ring.py, and proof that their judge can object."""
import copy
import json
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor

from harness import skip_without_namespaces
from ring.judge import EXITED, LOST, START, Judge

HERE = pathlib.Path(__file__).resolve().parent
SAFETY = ("One side", "Arrival", "Once", "Fencing", "Right state", "Saved", "False success", "No crash", "The audit")


def run_trials(folder, campaign, *options):
    """Returns their violations."""
    binaries = pathlib.Path(os.environ["BINARIES"])
    subprocess.run([sys.executable, "-B", HERE / "run_ring.py", campaign, folder, "--halyard", binaries / "halyard",
                    "--clients", binaries / "../tests/bin", *map(str, options)], stdout=subprocess.DEVNULL)
    verdicts = [json.loads(path.read_text()) for path in folder.glob("*.verdict")]
    assert verdicts, "no trial ran"
    return [f"{text} (in {folder / str(verdict['seed'])})" for verdict in verdicts for text in verdict["violations"]]


def violations_of(campaign, seed, trials, *options, judged=lambda promise: True):
    """The records stay if there are any."""
    folder = pathlib.Path(tempfile.mkdtemp(prefix="audit-")) / campaign
    found = [text for text in run_trials(folder, campaign, "--seed", seed, "--trials", trials, "--at-once", trials, *options)
             if judged(text.partition(":")[0])]
    if not found:
        shutil.rmtree(folder.parent)
    return found


class Trials(unittest.TestCase):
    """At commit 1ca4a8b, each campaign broke a promise with these seeds."""

    def test_one_side_goes_on_and_checkpoints_and_statuses_are_right(self):
        with ThreadPoolExecutor() as pool:  # they spend most of their time waiting
            runs = [pool.submit(violations_of, "cuts", 1, 3, "--kinds", "slow_stages", "long_pause",
                                judged=lambda promise: promise in SAFETY),
                    pool.submit(violations_of, "lives", 3, 2, "--kinds", "intrude", "drain", "resume", "notice"),
                    pool.submit(violations_of, "short-jobs", 21, 4)]
        self.assertEqual([text for run in runs for text in run.result()], [])

    def test_one_side_goes_on_with_relays_too(self) -> None:
        self.assertEqual(violations_of("cuts", 1, 2, "--relays", "--kinds", "slow_stages", judged=SAFETY.__contains__), [])

    def test_calls_in_trouble_give_no_wrong_answer(self):
        for seed in 1, 6, 7, 10, 20:  # one for each kind of trouble
            self.assertEqual(violations_of("calls", seed, 1, "--kinds", "kill", "pause", "kill"), [])


class Launchers(unittest.TestCase):
    """plant_bugs.py shows that these can object."""

    def test_restarts_disks_tasks_and_ports_keep_their_promises(self) -> None:
        with ThreadPoolExecutor() as pool:
            runs = [pool.submit(violations_of, "restarts", 1, 1, "--kinds", "reboot", "kill"),
                    pool.submit(violations_of, "amnesia", 1, 2, "--kinds", "between_jobs", "beyond_the_level"),
                    pool.submit(violations_of, "tasks", 1, 1, "--kinds", "kill", "reboot"),
                    pool.submit(violations_of, "strangers", 1, 1)]
        self.assertEqual([text for run in runs for text in run.result()], [])


class Blame(unittest.TestCase):
    def test_no_error_names_a_rank_that_lives_on_after_two_partitions_in_turn(self):
        self.assertEqual(violations_of("cuts", 40054, 1, judged="Blame".__eq__), [])


class CutInStages(unittest.TestCase):
    def test_a_group_whose_save_needs_the_far_side_is_answered_within_3_s(self) -> None:
        self.assertEqual(violations_of("cuts", 74000, 1, judged="Answer".__eq__), [])


class Detours(unittest.TestCase):
    def test_a_job_steps_saves_and_restarts_once_behind_partial_cuts(self) -> None:
        """The first seed's job saves to a shared directory, and the second's to the hosts' stores."""
        self.assertEqual(violations_of("detours", 6000, 2, "--kinds", "one_way", "all_but_one", "kill_behind_a_cut"), [])


class SameStatus(unittest.TestCase):
    def test_every_launcher_reports_a_signal_that_comes_during_the_start_up(self):
        for _ in range(3):
            self.assertEqual(violations_of("short-jobs", 18170001, 1, judged="Same status".__eq__), [])


class ReplacedHost(unittest.TestCase):
    def test_its_launcher_has_the_status_of_a_job_that_ends_just_after_its_cut(self):
        self.assertEqual(violations_of("cuts", 32000018, 1, judged="Same status".__eq__), [])


def run_scripted(cases: str) -> subprocess.CompletedProcess:
    binaries = pathlib.Path(os.environ["BINARIES"])
    with tempfile.TemporaryDirectory() as folder:
        return subprocess.run([sys.executable, "-B", HERE / "run_scripted.py", f"{folder}/records", "--halyard",
                               binaries / "halyard", "--client", binaries / "../tests/bin/audit_scripted_client",
                               "--cases", cases], stdout=subprocess.PIPE, text=True)


class CutBeforeInit(unittest.TestCase):
    def test_the_ranks_on_both_sides_are_answered_within_3_s(self) -> None:
        run = run_scripted("cut_before_init-*-healed")
        self.assertIn('"cases": 2', run.stdout)
        self.assertNotIn("VIOLATION", run.stdout)


class PatientJob(unittest.TestCase):
    def test_it_ends_well_just_after_a_cut_that_its_failure_timeout_allows(self):
        run = run_scripted("launchers_are_as_patient-*-cut")
        self.assertIn('"cases": 2', run.stdout)
        self.assertNotIn("known to have ended well", run.stdout)


class RingJudge(unittest.TestCase):
    """One life, on hosts with disks of their own: a kill, a drain, and a second job."""

    SEED = 25

    @classmethod
    def setUpClass(cls):
        folder = pathlib.Path(tempfile.mkdtemp(prefix="audit-")) / "lives"
        violations = run_trials(folder, "lives", "--seed", cls.SEED, "--keep", "--kinds", "kill", "drain", "resume")
        assert not violations, violations
        cls.true_judge = Judge.load(folder / str(cls.SEED))
        shutil.rmtree(folder.parent)

    def setUp(self):
        self.judge = copy.deepcopy(self.true_judge)
        [self.attempts] = self.judge.attempts().values()

    def note(self, kind):
        return self.judge.noted(kind)[-1]

    def around(self, kind):
        """The members' shares of the attempt that an event ended, and of the next."""
        at = self.note(kind)["at"]
        return ([shares for shares in self.attempts if shares[0].restored["at"] < at][-1],
                next(shares for shares in self.attempts if shares[0].restored["at"] > at))

    def killed(self):
        return next(share.process for share in self.around("kill")[0] if share.process.rank in self.note("kill")["ranks"])

    def assert_broken(self, promise, words=""):
        violations = self.judge.verdict()["violations"]
        self.assertTrue(any(text.startswith(promise) and words in text for text in violations), violations)

    def test_the_true_record_is_not_empty(self):
        seen = self.judge.verdict()["seen"]
        for figure in ("strips", "replaced processes", "restores within the level", "restores in a new job",
                       "resumptions after a move", "exit statuses"):
            self.assertGreater(seen[figure], 0, figure)

    def test_another_runs_state_is_caught(self):
        self.around("resumption")[1][0].restored["state"][0] += 1
        self.assert_broken("Right state")

    def test_a_survivor_that_is_ended_without_an_error_is_caught(self):
        self.judge.notes = [note for note in self.judge.notes if note["kind"] != "starved"]
        for share in self.around("kill")[0]:
            share.process.events = [event for event in share.process.events if event["event"] != "told"]
        self.assert_broken("Answer", "without an error")

    def test_a_process_that_acts_beside_its_replacement_is_caught(self):
        at = self.judge.successor(self.killed()).joined["at"] + 0.001
        self.killed().events.append({"event": "acted", "at": at, "began": at})
        self.assert_broken("One side", "had joined")

    def errors_after_the_kill(self) -> list[dict]:
        return [error for share in self.around("kill")[0] for error in share.process.all("told")]

    def test_every_survivors_error_names_a_rank_and_some_name_the_killed_one(self) -> None:
        named = {error["rank"] for error in self.errors_after_the_kill()}
        self.assertGreaterEqual(min(named), 0)
        self.assertTrue(named & set(self.note("kill")["ranks"]), named)

    def test_an_error_that_names_a_process_which_lives_on_is_caught(self):
        error = self.errors_after_the_kill()[0]
        error.update(rank=self.killed().rank, incarnation=self.killed().joined["incarnation"], cause=EXITED)
        at = self.note("kill")["at"] + 100
        self.killed().events.append({"event": "acted", "at": at, "began": at})
        self.assert_broken("Blame")

    def test_a_late_answer_is_caught(self):
        self.judge.notes = [note for note in self.judge.notes if note["kind"] != "starved"]
        self.judge.faults = [self.note("kill")]
        told = next(told for share in self.around("kill")[0] for told in share.all("told"))
        told["since"], told["returned"] = self.note("kill")["at"], self.note("kill")["at"] + 3.01
        self.assert_broken("Answer")

    def test_a_wait_for_unharmed_neighbours_has_6_s_but_not_one_for_a_neighbour_across_a_cut(self):
        process, told = next((share.process, told) for share in self.around("kill")[0] for told in share.all("told"))
        at, self.judge.shape.arguments["neighbours"] = self.note("kill")["at"], True
        told["since"], told["returned"] = at, at + 3.01
        self.judge.notes, self.judge.members = [], [process]
        process.events = [event for event in process.events if event["at"] <= told["at"]]
        self.judge.faults = [{"kind": "cut", "fails": "any", "at": at, "until": at + 9, "ranks": [], "sides": [(at, [])]}]
        self.judge.answers()
        self.assertEqual(self.judge.summary()["violations"], [])
        self.judge.faults[0]["sides"] = [(at, [process.machine])]
        self.judge.answers()
        self.assertNotEqual(self.judge.summary()["violations"], [])

    def test_a_minority_that_acts_behind_a_cut_is_caught(self):
        process, act = next(self.judge.each("acted"))
        self.judge.processes = [process]
        self.judge.faults = [{"machines": [process.machine], "ranks": [process.rank], "at": act["began"] - 5,
                              "isolated": act["began"] - 4, "healed": act["began"] + 1, "launchers": [process.machine, 98, 99]}]
        self.judge.partitions()
        self.assertNotEqual(self.judge.summary()["violations"], [])

    def test_a_job_that_resumes_from_before_the_last_jobs_save_is_caught(self):
        before, after = self.around("resumption")
        before[0].all("saved")[-1]["step"] = after[0].restored["step"] + 1
        self.assert_broken("Saved", "went back")

    def test_a_job_that_is_told_that_nothing_was_saved_is_caught(self):
        self.around("resumption")[1][0].restored["origin"] = START
        self.assert_broken("Saved", "nothing had been saved")

    def test_members_with_different_origins_are_caught(self):
        self.around("kill")[1][0].restored["origin"] = LOST
        self.assert_broken("Saved", "were given")

    def test_a_job_that_a_drain_ends_is_caught(self):
        next(note for note in self.judge.noted("settled") if note["at"] > self.note("drain")["at"])["kind"] = "ended"
        self.assert_broken("Recover")

    def test_a_resumption_that_is_refused_for_no_reason_is_caught(self):
        self.note("settled")["kind"] = "refused"
        self.assert_broken("Resume")

    def test_a_step_that_a_drain_repeats_is_caught(self):
        before, after = self.around("drain")
        before[0].all("stepped")[-1]["step"] = after[0].restored["step"] + 1
        self.assert_broken("Drain")

    def test_success_without_a_result_is_caught(self):
        process = self.attempts[-1][0].process
        process.events.remove(process.first("result"))
        self.assert_broken("False success")

    def test_launchers_that_disagree_are_caught(self):
        self.launcher_of_rank_0()["status"] = 1
        self.assert_broken("Same status")

    def test_a_launcher_that_never_ends_is_caught(self):
        self.launcher_of_rank_0()["status"] = None
        self.assert_broken("No hang")

    def test_a_process_that_is_left_behind_is_caught(self):
        self.note("end")["left"] = [1]
        self.assert_broken("No process left")

    def launcher_of_rank_0(self):
        machine = next(share.process.machine for share in self.attempts[-1] if share.process.rank == 0)
        return next(each for each in self.note("end")["launchers"] if each["machine"] == machine)


if __name__ == "__main__":
    skip_without_namespaces()
    unittest.main()
