"""Short runs of the rare calls, an OpenSHMEM restart and the scripted cases. Each must object to a doctored record."""
import argparse
import collections
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import types
import unittest.mock

import records
from harness import skip_without_namespaces
from judge import Judge
from scripted.case import EXITED, Case

CASES = ("early_exit-3-wait", "failure_in_finalize-kill-waiting", "restart_in_finalize-kill-late", "second_job-3",
          "what_a_neighbour_sees-tcp-1", "secret_is_never_sent", "drill-*-1", "not_started-1")


def broken(processes, faults):
    return {text.split(":")[0] for text in Judge(processes, faults).verdict()["violations"]}


class RareCalls(unittest.TestCase):
    def attack(self, script, client, *options):
        """Returns the folder of a run that passed. That of one that failed is kept."""
        binaries, folder = pathlib.Path(os.environ["BINARIES"]), tempfile.mkdtemp(prefix="audit-")
        run = subprocess.run([sys.executable, "-B", pathlib.Path(__file__).with_name(script), folder, "--halyard",
                              binaries / "halyard", "--client", binaries / "../tests/bin" / client, *options])
        self.assertEqual(run.returncode, 0, f"its records are in {folder}")
        self.addCleanup(shutil.rmtree, folder)
        return folder

    def outlive_a_kill(self, client, *options):
        return records.load([self.attack("run.py", client, "--hosts", "1", "--ranks-per-host", "6", "--teams", "1",
                                         "--calm", "0.2", "--kinds", "kill", *options)])

    @unittest.mock.patch.dict(os.environ, HALYARD_PATHS="tcp")
    def test_the_rare_calls_are_run_and_judged(self):
        processes, faults = self.outlive_a_kill("audit_client", "--variants", "rare-calls")
        seen = Judge(processes, faults).verdict()["seen"]
        for promise in "Gets", "Atomics", "LargePut", "Heap", "Timeouts":
            self.assertGreater(seen[f"{promise} checks"], 0, promise)
        processes[0].first("phase")["accounts"]["Atomics"][1] += 1
        processes[0].events.append({"event": "awaited", "at": 0, "landed": 0, "missing": 1})
        self.assertEqual(broken(processes, faults), {"Atomics", "Quiet"})

    def test_an_openshmem_program_recovers_and_is_judged(self):
        processes, faults = self.outlive_a_kill("audit_shmem_client")
        for told in (event for process in processes for event in process.all("told")):
            told["at"] += 3.1
        self.assertIn("Answer", broken(processes, faults))

    def test_some_scripted_cases_pass(self):
        self.attack("run_scripted.py", "audit_scripted_client", "--cases", *CASES)

    def test_a_job_gives_way_to_a_link_that_it_has_filled(self):
        self.attack("overload.py", "audit_client", "--hosts", "8", "--ranks-per-host", "3", "--teams", "1")

    def doctored(self, demand, exited=137, line="halyard: rank 1 exited", ended=2, **call):
        """What `demand` finds wrong with a job in which rank 1 failed at the time 1."""
        case = Case(argparse.Namespace(seed=0, records="", hosts=1), "")
        call = {"event": "called", "word": "wait", "began": 0, "at": 2, "status": 1, "named": 1, "cause": EXITED} | call
        process = records.Process([{"event": "started", "rank": 0, "pid": os.getpid(), "at": 0}, call])
        launcher = collections.namedtuple("Launcher", "returncode")(exited)
        started = types.SimpleNamespace(process=launcher, out=f"halyard: rank 1 is not the last word\n{line}\n")
        case.job = types.SimpleNamespace(launchers={0: started}, ended={launcher: ended}, await_=lambda *_: None,
                                          tail=types.SimpleNamespace(newest=lambda joined: {0: process}))
        demand(case)
        return case.violations

    def test_a_scripted_case_objects_to_a_wrong_answer(self):
        def demand(case):
            case.answered([0], "wait", 1, named=[1], cause=EXITED)

        self.assertFalse(self.doctored(demand))
        for doctored in {"status": 0}, {"at": 0.9}, {"at": 4.01}, {"named": 2}, {"cause": 0}:
            self.assertTrue(self.doctored(demand, **doctored), doctored)

    def test_a_scripted_case_objects_to_a_wrong_ending(self):
        def demand(case):
            case.ends(137, since=1, after=0.5, within=2, saying=r"rank 1\b")

        self.assertFalse(self.doctored(demand))
        for doctored in {"exited": 3}, {"ended": 1.4}, {"ended": 3.1}, {"line": "halyard: rank 10 exited"}:
            self.assertTrue(self.doctored(demand, **doctored), doctored)


if __name__ == "__main__":
    skip_without_namespaces()
    unittest.main()
