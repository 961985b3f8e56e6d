"""Judges whole OpenSHMEM jobs from outside: what they print, when, and how they end."""
import contextlib
import os
import re
import signal
import subprocess
import time
import unittest

import harness
from harness import Started, program, test_program, until

RESTARTED = "restarting every rank"
PATHS = {
    "shm": {},
    "tcp": {"HALYARD_PATHS": "tcp"},
    "impaired": {"HALYARD_PATHS": "tcp", "HALYARD_IMPAIR": "drop=0.01,dup=0.01,jitter=200us,reset=0.0005,seed=7"},
}


class Job(Started):
    """Runs a program under oshrun to its end. `lines` holds what it printed, each with the time at which it was seen."""

    def __init__(self, ranks, name, *arguments, options=(), **variables):
        command = [program("oshrun"), "-np", ranks, *options, test_program(f"shmem_{name}"), *arguments]
        super().__init__(command, os.environ | variables, stderr=subprocess.STDOUT)
        self.lines = []
        with contextlib.closing(self):
            until(self._read_lines, lambda: f"an exit: {self}")
        self.status, self.output = self.process.returncode, self.out

    def _read_lines(self):
        """Returns whether the job has ended."""
        exited = self.exited
        new_lines = re.findall(r".*\n", self.out)[len(self.lines):]
        self.lines += [(time.monotonic(), line) for line in new_lines]
        return exited


class Case(unittest.TestCase):
    def ends(self, job, status, *texts):
        self.assertEqual(job.status, status, job.output)
        for text in texts:
            self.assertIn(text, job.output)


class Lifecycle(Case):
    def succeeds(self, how, **variables):
        for path, settings in PATHS.items():
            with self.subTest(path):
                job = Job(3, "lifecycle", how, **settings, **variables)
                self.ends(job, 0)
                self.assertEqual(job.output, "")

    def test_a_program_may_initialize_again(self):
        self.succeeds("again", SHMEM_SYMMETRIC_SIZE="64m")

    def test_a_program_may_have_started_halyard_itself(self):
        self.succeeds("inside-halyard")

    def test_start_pes_needs_no_finalize(self):
        self.succeeds("implicit")

    def test_pes_that_end_together_without_finalize_have_not_failed(self):
        self.succeeds("unfinalized")

    def test_memory_that_is_used_again_after_halyard_finalize_is_no_notice_of_an_exit(self):
        self.ends(Job(1, "lifecycle", "outlives-its-job"), 0)

    def test_a_pe_may_come_to_a_first_collective_after_the_start_up_timeout(self):
        self.ends(Job(3, "lifecycle", "late-to-a-set", HALYARD_STARTUP_TIMEOUT="5s"), 0)

    def test_a_forked_child_has_its_own_variables_and_may_exit(self):
        self.ends(Job(2, "lifecycle", "forks", ASAN_OPTIONS="detect_leaks=0", TSAN_OPTIONS="report_thread_leaks=0"), 0)

    def test_a_forked_childs_exit_handler_does_not_finalize_its_parent(self):
        job = Job(2, "lifecycle", "forks-with-exit-handler", ASAN_OPTIONS="detect_leaks=0",
                  TSAN_OPTIONS="report_thread_leaks=0")
        self.ends(job, 0, "shmem_finalize does nothing in a child of PE 1")

    def test_static_variables_are_in_shared_memory(self):
        self.ends(Job(2, "lifecycle", "maps-variables"), 0)

    def test_global_exit_ends_busy_and_waiting_pes_and_keeps_their_output(self):
        for given, settings, status, last in ((0, {"HANDLER_ENDS": "1"}, 0, "PE 1 has ended its exit handler"),
                                              (0, {"HALYARD_GRACE": "2s"}, 1, "rank 1 did not exit in time"), (42, {}, 42, "")):
            job = Job(3, "lifecycle", "global-exit", str(given), **settings)
            self.ends(job, status, *(f"PE {pe} was here" for pe in range(3)), last)
            self.assertIn("PE 0 ran its exit handler", job.output)
            self.assertNotIn("peer failed", job.output)

    def test_the_heap_is_at_least_as_large_as_asked(self):
        for text, least in ("3.1M", 3250586), (".5m", 524288), ("20kk", 20480), ("9000000", 9000000), ("0.01G", 10737419):
            self.ends(Job(2, "lifecycle", "heap-size", str(least), SHMEM_SYMMETRIC_SIZE=text, SMA_SYMMETRIC_SIZE="1g"), 0)
        self.ends(Job(2, "lifecycle", "heap-size", "20000000", options=["-x", "SMA_SYMMETRIC_SIZE=20m"]), 0)

    def test_a_bad_heap_size_is_refused(self):
        for text in "lots", "-1", "12q", "nan", "1e30":
            self.ends(Job(1, "lifecycle", "unfinalized", SHMEM_SYMMETRIC_SIZE=text), 1, "SHMEM_SYMMETRIC_SIZE")

    def test_version_and_info_are_printed_once(self):
        self.assertEqual(Job(3, "lifecycle", "unfinalized", SMA_VERSION="").output.count("OpenSHMEM 1.6"), 1)
        self.assertEqual(Job(3, "lifecycle", "unfinalized", SHMEM_INFO="1").output.count("SHMEM_SYMMETRIC_SIZE"), 1)

    def test_a_mistake_ends_the_program_with_its_reason(self):
        reasons = {"early": "before shmem_init", "stack": "symmetric", "pe": "rank 1", "free": "was not allocated",
                   "set": "active set"}
        for mistake, reason in reasons.items():
            self.ends(Job(1, "lifecycle", "misuse", mistake), 1, reason)


class AddressLimit(Case):
    def test_pes_with_different_limits_agree_on_the_shared_team(self):
        self.ends(Job(3, "lifecycle", "uneven-limit"), 0)


class Failure(Case):
    def is_answered(self, fault, call, path):
        job = Job(4, "victim", fault, call, **PATHS[path])
        self.assertNotEqual(job.status, 0, job.output)
        fault_time = float(re.search(r"fault at (\S+)", job.output)[1])
        for pe in 0, 1, 3:
            said = [(when, line) for when, line in job.lines if f"PE {pe}:" in line]
            self.assertEqual(len(said), 1, job.output)
            when, line = said[0]
            self.assertRegex(line, r"peer failed: rank 2 .* \[pid \d+ on host 0, ")
            self.assertLess(when - fault_time, 3, job.output)

    def test_a_crash_is_answered_in_every_kind_of_call(self):
        for call in "put", "quiet", "atomic", "wait", "signal", "test", "lock", "barrier", "reduce":
            for path in PATHS:
                with self.subTest(call=call, path=path):
                    self.is_answered("kill", call, path)

    def test_a_stopped_pe_is_answered(self):
        for call, path in ("wait", "shm"), ("barrier", "tcp"), ("lock", "impaired"):
            with self.subTest(call=call, path=path):
                self.is_answered("stop", call, path)

    def test_a_pe_that_returns_from_main_alone_has_failed(self):
        self.is_answered("return", "barrier", "shm")


class SpreadNodeTeams(Case):
    def test_the_job_finishes(self):
        with harness.Job(3, 6) as job:
            job.launch_all("run", "--restarts", 3, "--mixed", program=[test_program("shmem_node_teams")])
            job.await_matches("set up", 6)
            job.launchers.pop(2).signal_all(signal.SIGKILL)
            job.await_exit(harness.HANG_SECONDS)


class NodePointersOnASpare(Case):
    def test_the_job_finishes(self):
        command, client = ("run", "--restarts", 3), [test_program("shmem_node_pointers")]
        with harness.Job(3, 6) as job:
            job.launch_all(*command, program=client).await_matches("set up", 6)
            spare = job.launch_spare("spare", None, *command, program=client)
            spare.wait_for("waits as a spare")
            job.launchers.pop(2).signal_all(signal.SIGKILL)
            until(lambda: spare.exited or "not so" in spare.err, lambda: f"the spare's end: {spare}")
            self.assertNotIn("not so", spare.err)
            job.await_exit(harness.HANG_SECONDS)


class RecoveryBesideMpich(Case):
    def test_a_loop_with_teams_locks_and_mpi_goes_on_from_its_checkpoint(self) -> None:
        job = Job(4, "resuming_with_mpi", options=["--restarts", "1"], UCX_TLS="sm,self")
        self.ends(job, 0, RESTARTED, "counted 160, total 6240")


class Recovery(Case):
    def test_locks_and_teams_work_after_each_recovery(self):
        for path, settings in PATHS.items():
            with self.subTest(path):
                self.ends(Job(4, "recovering", options=["--restarts", "3"], **settings), 0, "recovered")

    def test_a_loop_with_teams_and_locks_goes_on_from_its_checkpoint(self):
        for path, settings in PATHS.items():
            with self.subTest(path):
                self.ends(Job(4, "resuming", options=["--restarts", "1"], **settings), 0, RESTARTED, "counted 160, total 3120")

    def test_no_lock_outlives_a_restart(self):
        job = Job(2, "lock_in_a_loop", options=["--restarts", "2"])
        self.ends(job, 0, RESTARTED)
        self.assertNotIn("a lock is still held", job.output)

    def test_a_fence_does_not_fail_for_a_pe_that_the_caller_only_has_a_pointer_to(self):
        self.ends(Job(3, "idle_pointer", options=["--restarts", "1"]), 0, "fenced")

    def test_a_restart_may_leave_a_team_out(self):
        self.ends(Job(3, "node_teams", "later", options=["--restarts", "1"]), 0, RESTARTED)

    def test_teams_are_paired_rightly_though_a_restarts_threads_made_them_in_another_order(self):
        for more in [], ["later"], ["again"], ["skipped"]:
            with self.subTest(more):
                self.ends(Job(3, "thread_teams", *more, options=["--restarts", "1"]), 0, RESTARTED)

    def test_a_program_with_no_checkpoints_starts_again_quietly_and_skips_no_barrier(self):
        for ranks, name, restarts in (3, "plain_crash", "3"), (2, "never_recovers", "2"):
            job = Job(ranks, name, options=["--restarts", restarts])
            self.ends(job, 0, RESTARTED)
            self.assertEqual(re.findall(r"passed the barrier in incarnation (\d)", job.output), ["1"] * ranks)
            self.assertNotIn("peer failed", job.output)

    def test_one_that_chooses_its_failure_mode_after_a_barrier_recovers(self):
        self.ends(Job(2, "late_mode", options=["--restarts", "1"]), 0, RESTARTED)

    def test_one_that_has_recovered_by_the_checkpoint_loop_waits_in_barriers(self):
        self.ends(Job(2, "looping", options=["--restarts", "1"]), 0, RESTARTED)

    def test_and_makes_a_new_team_with_the_others(self):
        self.ends(Job(2, "looping", "team", options=["--restarts", "1"]), 0, RESTARTED)

    def test_or_makes_teams_in_the_loop(self):
        for how in "once", "again":
            self.ends(Job(2, "looping", how, options=["--restarts", "1"]), 0, RESTARTED)

    def test_a_crash_during_set_up_can_be_outlived(self):
        for call in range(5):
            with self.subTest(call):
                self.ends(Job(4, "early_crash", str(call), options=["--restarts", "1"]), 0, RESTARTED)


if __name__ == "__main__":
    unittest.main()
