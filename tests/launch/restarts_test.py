"""Processes that rejoin, and machines that are given notice."""
import re
import signal
import time
import unittest

from endings_test import RESTARTS, EndingsTest
from harness import send_signal, test_program
from launching import MEMBER, Started, until


def lives(*launchers: Started) -> dict[int, list[str]]:
    """For each rank, the process that it was in each incarnation in which it stepped."""
    found: dict[int, list[str]] = {}
    for rank, pid in re.findall(r"rank (\d+) is stepping as (\d+)", "".join(launcher.out for launcher in launchers)):
        found.setdefault(int(rank), []).append(pid)
    return found


class BrieflyStopped(EndingsTest):
    def test_a_rank_that_wakes_just_after_anothers_death_is_told_of_it(self) -> None:
        job = self.stepping([self.run_job(3, MEMBER, "steps", self.stop_file, options=RESTARTS)], 3)[0]
        victim, stopped = job.pids_of(1), job.pids_of(2)
        send_signal(stopped, signal.SIGSTOP)
        time.sleep(0.1)
        send_signal(victim, signal.SIGKILL)
        time.sleep(0.4)
        send_signal(stopped, signal.SIGCONT)
        self.stepping([job], 6)
        self.assertRegex(job.err, "rank 2: .*rank 1")


class Rejoining(EndingsTest):
    def finish(self, launchers: list[Started], started_again: set[int]) -> None:
        self.stop_file.touch()
        self.expect(launchers, 0)
        self.assertEqual({rank for rank, pids in lives(*launchers).items() if len(set(pids)) > 1}, started_again)

    def test_only_the_ranks_that_were_killed_or_paused_are_new_processes(self) -> None:
        launchers = self.stepping(self.hosts(3, 6, MEMBER, "rejoin", self.stop_file, options=RESTARTS), 2)
        for restarts, (rank, blow) in enumerate([(1, signal.SIGKILL), (4, signal.SIGSTOP)], 1):
            launchers[rank // 2].signal_rank(rank, blow)
            self.stepping(launchers, 2 * (restarts + 1))
        self.finish(launchers, {1, 4})

    def test_one_that_is_busy_for_longer_than_the_others_have_to_exit_is_waited_for(self) -> None:
        job = self.run_job(3, MEMBER, "rejoin", self.stop_file, 4, options=RESTARTS)
        self.stepping([job], 3)[0].signal_rank(1, signal.SIGKILL)
        self.finish(self.stepping([job], 6), {1})

    def test_but_not_for_ever(self) -> None:
        job = self.run_job(3, MEMBER, "rejoin", self.stop_file, 1000, options=RESTARTS, STARTUP_TIMEOUT="5s")
        self.stepping([job], 3)[0].signal_rank(1, signal.SIGKILL)
        self.finish(self.stepping([job], 6), {0, 1, 2})

    def test_that_limit_ends_for_those_that_have_rejoined(self) -> None:
        job = self.run_job(3, MEMBER, "rejoin", self.stop_file, options=RESTARTS, STARTUP_TIMEOUT="5s")
        self.stepping([job], 3)[0].signal_rank(1, signal.SIGKILL)
        self.stepping([job], 6)
        time.sleep(5.5)
        self.finish([job], {1})

    def test_one_whose_rank_moves_is_ended(self) -> None:
        job = 3, 3, MEMBER, "rejoin", self.stop_file
        launchers = self.stepping(self.hosts(*job, options=RESTARTS))
        spare = self.waiting_spare(*job, options=RESTARTS)
        self.drain(1)
        self.expect(launchers[1], 0)
        self.finish([*launchers, *self.stepping([spare])], {1})

    def test_they_are_told_when_no_incarnation_follows(self) -> None:
        job = self.run_job(3, MEMBER, "rejoin", self.stop_file, options=["--restarts", 1], GRACE="600s", STARTUP_TIMEOUT="600s")
        for times in 3, 6:
            self.stepping([job], times)[0].signal_rank(1, signal.SIGKILL)
        self.expect(job, 137, "rank 1 was killed by SIGKILL.*, and no restarts are left")
        for rank in 0, 2:
            self.assertRegex(job.err, f"rank {rank}: .*no restarts are left")


class Notices(EndingsTest):
    """The program's own checkpoints are too far apart to count."""

    def setUp(self) -> None:
        super().setUp()
        self.program = test_program("checkpoint_workload"), f"stop={self.stop_file}", "every=10000000", "step_us=2000"
        self.events = self.folder / "events"
        self.options = ["--event-log", self.events, "--checkpoint-dir", self.folder / "saved"]

    def await_events(self, pattern: str, times: int) -> list[str]:
        until(lambda: self.events.exists() and len(re.findall(pattern, self.events.read_text())) >= times, pattern)
        return re.findall(pattern, self.events.read_text())

    def saves_and_resumes(self, *wrapper: str, signals_ranks: bool = False) -> None:
        job = self.run_job(2, *wrapper, *self.program, options=self.options)
        self.await_events("stepping", 2)
        job.signal_all(signal.SIGTERM) if signals_ranks else job.process.terminate()
        self.expect(job, 143, "SIGTERM")
        step = self.await_events(r"saved 0 ([1-9]\d*)", 1)[-1]
        self.run_job(2, *wrapper, *self.program, options=self.options).wait_for(f"restored {step} ", 2)

    def test_a_job_on_one_host_with_no_restarts_saves_before_it_ends(self) -> None:
        self.saves_and_resumes()

    def test_so_it_does_if_the_ranks_and_their_wrappers_are_signalled_too(self) -> None:
        self.saves_and_resumes("sh", "-c", '"$@"; exit', "wrapper", signals_ranks=True)

    def test_a_notice_uses_no_restart_and_repeats_no_step(self) -> None:
        launchers = self.hosts(4, 4, *self.program, options=["--event-log", self.events, "--restarts", 1])
        for incarnation in 1, 2:
            self.await_events("stepping", 4 * incarnation)
            leaver = launchers.pop()
            leaver.signal_all(signal.SIGTERM)
            self.expect(leaver, 143)
        self.await_events("stepping", 12)
        steps = {event: set(self.await_events(rf"{event} \d ([1-9]\d*)", 2)) for event in ("interrupted", "restored")}
        self.assertEqual(steps["interrupted"], steps["restored"])
        self.assertNotIn("(1 of 1)", launchers[0].err)

    def test_a_launcher_that_cannot_hand_over_is_gone_within_its_notice(self) -> None:
        first, second = self.stepping(self.hosts(2, 2, MEMBER, "resilient", self.stop_file, options=[*RESTARTS, "--notice", "2s"]))
        send_signal([first.process.pid], signal.SIGSTOP)
        second.process.terminate()
        until(lambda: second.exited, "the launcher to exit", 15)  # the usual notice is twice that
        self.expect(second, 143)


class LongNotice(EndingsTest):
    def test_a_step_that_outlasts_the_start_up_timeout_is_still_saved(self) -> None:
        program = test_program("checkpoint_workload"), f"stop={self.stop_file}", "every=10000000", "step_us=8000000"
        job = self.run_job(1, *program, options=["--notice", "10min", "--checkpoint-dir", self.folder / "saved"], STARTUP_TIMEOUT="4s", GRACE="0")
        job.wait_for("restored 0")
        time.sleep(1)
        job.process.terminate()
        self.expect(job, 143, "SIGTERM")
        self.run_job(1, *program, options=["--checkpoint-dir", self.folder / "saved"]).wait_for("restored [1-9]")


if __name__ == "__main__":
    unittest.main()
