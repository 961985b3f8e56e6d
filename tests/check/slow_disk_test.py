"""The disk of the records stalls, in a real run."""
import json
import signal
import subprocess
import time
import unittest

from harness import program, send_signal
from launch.launching import HALYARD, LaunchTest, until

RETURN_SECONDS = 0.5  # that the judge gives a process to get back into a call


class SlowDisk(LaunchTest):
    def lines(self, pattern):
        return [json.loads(line) for file in self.folder.glob("records/" + pattern) for line in file.read_text().split("\n")[:-1]]

    def times_of(self, kind, rank="*"):
        return [event["time"] for event in self.lines(f"{rank}-*.events") if event["kind"] == kind]

    def late_ranks(self, listed="complaints"):
        judged = subprocess.run([HALYARD, "check", "--json", "--judge", self.folder], capture_output=True, text=True)
        complaints = json.loads(judged.stdout)[listed]
        for complaint in complaints:
            self.assertRegex(complaint, r"^Answer: .* was told after")
        return {int(complaint.partition("rank ")[2].split()[0]) for complaint in complaints}

    def start_check(self, records, stall, *environment):
        job = self.start(["env", *environment, f"LD_PRELOAD={program('../lib/libslow_disk.so')}", f"SLOW_FOLDER={records}",
                          f"STALL_FILE={stall}", HALYARD, "check", "-n", 3, "--load", "stencil", "--strip-bytes", "4K",
                          "--state-bytes", "64K", "--faults", "outside", "--seconds", 200, "--records", records])
        until(lambda: len(self.times_of("resumed")) == 3, "the ranks to run")
        return job

    def test_time_in_which_a_process_could_run_is_no_wait_for_the_disk(self):
        records, stall = self.folder.resolve() / "records", self.folder / "stall"
        job = self.start_check(records, stall, "SPIN=1")
        stall.touch()
        began = time.time()
        time.sleep(2)
        stall.unlink()
        (records / "stop").touch()
        self.expect(job, 0)
        self.assertFalse([wait for wait in self.lines("*.waits") if wait["began"] < began + 0.5 < began + 1.5 < wait["ended"]])

    def test_a_wait_for_the_records_is_not_taken_for_a_late_answer(self):
        records, stall = self.folder.resolve() / "records", self.folder / "stall"
        job = self.start_check(records, stall)
        stall.touch()
        time.sleep(1)
        victim, at = job.pids_of(2), time.time()
        send_signal(victim, signal.SIGKILL)
        time.sleep(4)
        stall.unlink()
        until(lambda: len(self.times_of("resumed")) == 6, "the recovery")
        (records / "stop").touch()
        self.expect(job, 0)
        fault = {"kind": "kill", "at": at, "process": {"rank": 2, "incarnation": 0, "host": 0}}
        (self.folder / "outside.faults").write_text(json.dumps(fault) + "\n")

        # A rank that was inside a call when the disk stalled has had its answer there.
        told = {rank: min(self.times_of("told", rank)) for rank in (0, 1)}
        held = {rank for rank in told if told[rank] > at + 4}
        waits = {rank: [wait for wait in self.lines(f"{rank}-*.waits") if wait["began"] < at + 3] for rank in held}
        self.assertTrue(all(waits.values()), waits)
        prompt = {rank for rank in held if told[rank] < waits[rank][-1]["ended"] + RETURN_SECONDS}
        self.assertFalse(prompt & self.late_ranks())
        self.assertLessEqual(prompt, self.late_ranks("excused"))
        for file in records.glob("*.waits"):
            file.unlink()
        self.assertLessEqual(held, self.late_ranks())


if __name__ == "__main__":
    unittest.main()
