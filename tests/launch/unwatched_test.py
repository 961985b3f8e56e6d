"""Faults of processes that no failure detector watches, or can give a verdict on."""
import contextlib
import os
import signal
import time
import unittest
from pathlib import Path

from endings_test import RESTARTS, EndingsTest
from harness import TimedOut, program, send_signal
from launching import MEMBER, until


def has_mapped(name, pids):
    def has(pid):
        with contextlib.suppress(OSError):
            return name in Path(f"/proc/{pid}/maps").read_text()
    return [pid for pid in pids if has(pid)]


class InInitTest(EndingsTest):
    def lose_once_the_table_is_out(self, lost, options):
        """The host falls silent when the other ranks have its rank's endpoint, and before they have heard from that rank."""
        gate = self.folder / "gate"
        job = 3, 3, "sh", "-c", f"until [ $HALYARD_RANK != 1 -o -e {gate} ]; do sleep 0.05; done; exec {MEMBER} resilient {self.stop_file}"
        keywords = {"options": options, "STARTUP_TIMEOUT": "1000s", "GRACE": "1000s"}
        launchers = [self.host(0, *job, **keywords)]
        self.listening()
        launchers += [self.host(index, *job, **keywords) for index in (1, 2)]
        spares = [self.waiting_spare(*job, **keywords)] if options else []
        pids = until(lambda: has_mapped("memfd:halyard", launchers[lost].pids_of(lost)), "the rank to enter halyard_init")
        time.sleep(0.5)  # nothing shows that it has given its endpoint; the tests hold either way
        send_signal(pids, signal.SIGSTOP)
        gate.touch()
        with contextlib.suppress(TimedOut):
            until(lambda: has_mapped("halyard-flags", launchers[1].pids_of(1)), "the table", 2)
        self.silent_at = time.monotonic()  # until rank 1 had started, the others were waiting for that
        launchers.pop(lost).signal_all(signal.SIGSTOP)
        return launchers + spares


class InInit(InInitTest):
    def test_a_spare_takes_the_host_that_serves_the_rendezvous_without_waiting_for_its_connections_to_time_out(self):
        launchers = self.lose_once_the_table_is_out(0, RESTARTS)
        until(lambda: "in place of host 0" in launchers[-1].err, lambda: f"a takeover: {launchers[-1]}", 19)
        self.stepping(launchers)
        self.stop_file.touch()
        self.expect(launchers, 0)

    def ends_without_restarts(self, lost):
        for launcher in self.lose_once_the_table_is_out(lost, []):
            self.assertNotEqual(launcher.wait(), 0)
            self.assertRegex(launcher.last_word, f"lost host.* {lost}|rank {lost} went silent")

    def test_with_no_restarts_the_ranks_are_told(self):
        self.ends_without_restarts(2)

    def test_even_if_the_host_served_the_rendezvous(self):
        self.ends_without_restarts(0)


class LateInInit(InInitTest):
    def test_the_ranks_are_told_within_3_s(self):
        launchers = self.lose_once_the_table_is_out(2, [])
        until(lambda: launchers[0].err, "the answer")
        self.assertLess(time.monotonic() - self.silent_at, 3, "the answer was late")
        self.assertRegex(launchers[0].err, "(rank|host) 2")


class Wrapped(EndingsTest):
    def test_a_wrapper_that_lingers_does_not_keep_a_failed_job_running(self):
        for mode, status, account in ("crash", 1, "died"), ("give-up", 3, "exited with status 3"):
            job = self.run_job(1, "sh", "-c", f"{MEMBER} {mode}; sleep 1000", GRACE="0")
            self.expect(job, status, f"rank 0 {account} inside its wrapper")

    def test_a_replacement_that_is_stopped_before_it_has_joined_is_replaced(self):
        hold = self.folder / "hold"  # keeps rank 0 out of halyard_init, so that nobody gives a verdict on rank 1
        script = f"while [ $HALYARD_RANK = 0 -a -e {hold} ]; do sleep 0.05; done; {MEMBER} steps {self.stop_file}; exit"
        job = self.run_job(2, "sh", "-c", script, options=RESTARTS, STARTUP_TIMEOUT="1000s")
        job.wait_for("is stepping", 2)
        first = set(job.pids_of(1))
        hold.touch()
        job.signal_rank(1, signal.SIGKILL)
        stopped = until(lambda: has_mapped("memfd:halyard", set(job.pids_of(1)) - first), "a restart")
        time.sleep(0.5)  # nothing shows that it has given its endpoint; the test holds either way
        send_signal(stopped, signal.SIGSTOP)
        job.wait_for("rank 1 was paused for too long")
        hold.unlink()
        job.wait_for("is stepping", 4)


class NoRankLeft(EndingsTest):
    def test_a_spare_takes_a_host_that_is_lost_as_every_other_rank_crashes(self):
        job, keywords = (3, 3, MEMBER, "steps", self.stop_file), {"options": RESTARTS, "GRACE": "0", "STARTUP_TIMEOUT": "15s"}
        launchers = self.stepping(self.hosts(*job, **keywords))
        spare = self.waiting_spare(*job, **keywords)
        pids = [pid for rank in range(3) for pid in launchers[rank].pids_of(rank)]
        send_signal(pids, signal.SIGSTOP)
        launchers[2].crash()
        send_signal(pids[:2], signal.SIGKILL)
        until(lambda: launchers[0].exited or "is stepping" in spare.out, "a takeover, or the job's end")
        self.assertFalse(launchers[0].exited, "the job has ended with a spare free")


class AbortTest(EndingsTest):
    def abort_with_the_launcher_stopped(self):
        launchers = self.stepping(self.hosts(3, 3, MEMBER, "quit", self.stop_file, options=RESTARTS))
        launchers[2].process.send_signal(signal.SIGSTOP)
        self.stop_file.touch()
        until(lambda: any(launcher.exited or "restarting" in launcher.err for launcher in launchers), "the other ranks to fail")
        self.assertNotIn("restarting", launchers[0].err + launchers[1].err, "the job was restarted after the abort")
        return launchers


class Abort(AbortTest):
    def test_no_rank_is_replaced_after_an_abort_whose_launcher_is_stopped(self):
        launchers = self.abort_with_the_launcher_stopped()
        self.expect(launchers[:2], 42, "rank 2 aborted")
        launchers[2].process.send_signal(signal.SIGCONT)
        self.expect(launchers[2], 42, "rank 2 aborted")


class StalledEventLog(EndingsTest):
    def test_a_rank_is_replaced_while_the_disk_of_the_event_log_stalls(self):
        stall, folder = self.folder / "stall", self.folder.resolve()
        slow_disk = "env", f"LD_PRELOAD={program('../lib/libslow_disk.so')}", f"SLOW_FOLDER={folder}", f"STALL_FILE={stall}"
        job = self.run_job(2, MEMBER, "steps", self.stop_file, options=[*RESTARTS, "--event-log", folder / "events"], before=slow_disk)
        job.wait_for("is stepping", 2)
        first = set(job.pids_of(1))
        stall.touch()
        job.signal_rank(1, signal.SIGKILL)
        until(lambda: set(job.pids_of(1)) - first, "a replacement during the stall", 8)
        stall.unlink()
        self.stop_file.touch()
        self.assertEqual(job.wait(), 0, job)
        self.assertRegex((folder / "events").read_text(), r"(?s) rank 1 was killed .* joined 1 1\n.* succeeded\n\S+ ended 0\n$")


if __name__ == "__main__":
    unittest.main()
