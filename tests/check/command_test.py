"""The command line of halyard check. tests/faults runs it in earnest."""
import json
import signal
import subprocess
import time
import unittest
from pathlib import Path

from harness import send_signal
from launch.launching import HALYARD, LaunchTest, until


class Command(LaunchTest):
    def check(self, arguments, before=()):
        return self.start([*before, HALYARD, "check", *arguments.split(), "--records", self.folder])

    def test_faults_that_cannot_be_injected_are_refused_rather_than_passed(self):
        for arguments in "-n 4 --seconds 1 --faults pause-10s", "-n 2 --seconds 4 --faults kill-in-recovery":
            self.expect(self.check(arguments), 1, "none of these --faults fits")

    def test_ranks_that_lack_the_means_to_start_are_not_replaced_for_ever(self):
        job = self.check("-n 2 --faults none", before=["prlimit", "--fsize=10000000"])
        self.expect(job, 1)
        self.assertIn("raise the limit with ulimit -f", job.out)

    def test_a_report_that_cannot_be_written_is_a_failure(self):
        unwritable = ["sh", "-c", 'exec "$@" 1</dev/null', "sh"]
        self.expect(self.check("-n 1 --seconds 1 --faults none", before=unwritable), 1, "cannot write the report")
        self.expect(self.start([*unwritable, HALYARD, "check", "--judge", self.folder]), 1, "cannot write the report")

    def test_a_time_that_is_not_a_number_is_refused(self):
        for option in "--seconds", "--rate", "--round", "--skew":
            self.expect(self.check(f"-n 2 --faults none {option} nan"), 1, "must be finite")

    def test_bits_that_it_flips_are_caught_and_counted(self):
        job = self.check("-n 2 --seconds 2 --faults none --corrupt 0.05")
        self.expect(job, 0)
        self.assertRegex(job.out, r"\d+ records arrived damaged")

    def test_its_ranks_go_by_the_commands_name(self):
        job = self.check("-n 2 --seconds 200 --faults none")
        (pid,) = until(lambda: job.pids_of(0), "rank 0")
        self.assertEqual(Path(f"/proc/{pid}/comm").read_text(), "halyard\n")

    def test_it_fills_no_disk_of_an_ordinary_size(self):
        self.expect(self.check("-n 4 --load stencil --faults full-disk --checkpoint-dir /"), 1, "at most 1 GiB")


class Hang(LaunchTest):
    def test_a_job_that_hangs_is_ended_on_every_host_and_not_moved(self):
        arguments = f"check -n 3 --hosts 3 --rendezvous 127.0.0.1:{self.port} --seconds 10 --faults none".split()
        hosts = [self.start([HALYARD, *arguments, "--host-index", host, "--records", self.folder / str(host)],
                            SECRET=self.secret, FAILURE_TIMEOUT="off", STARTUP_TIMEOUT="20s") for host in range(3)]
        until(lambda: any(file.stat().st_size for file in self.folder.glob("2/*.traffic")), "traffic")
        send_signal(hosts[2].pids_of(2), signal.SIGSTOP)
        until(lambda: any("the job hangs" in host.err for host in hosts), "the hang to be noticed")
        self.expect(hosts, 1)
        for host in hosts:
            self.assertNotIn("draining", host.err)


class Limits(LaunchTest):
    """What a job cannot survive must end as the documents say."""

    def passes(self, arguments):
        job = self.start([HALYARD, "check", "--json", "--state-bytes", "100KiB", "--strip-bytes", "4KiB", *arguments.split()])
        self.expect(job, 0)
        return json.loads(next(line for line in job.out.splitlines() if line.startswith("{")))

    def test_the_host_keeps_the_checkpoint_of_ranks_that_are_lost_together(self):
        report = self.passes("-n 4 --load stencil --checkpoint-every 5 --faults kill-beyond-level --seconds 7")
        self.assertGreater(report["restores_that_had_to_succeed"], 0)
        self.assertNotIn("lost", report["restores"])

    def test_a_full_disk_and_a_loss_while_it_is_full(self):
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "none", self.folder], capture_output=True).returncode:
            self.skipTest("this needs root, to mount a small file system")
        self.addCleanup(subprocess.run, ["umount", "--lazy", self.folder])
        report = self.passes(f"-n 4 --load stencil --checkpoint-every 5 --checkpoint-dir {self.folder} "
                             "--faults full-disk,kill-on-full-disk --seconds 10")
        self.assertGreater(report["disk_errors"], 0)
        self.assertGreater(report["restores_that_had_to_succeed"], 0)

    def test_restarts_run_out(self):
        """All groups share the restarts."""
        for arguments in "-n 8 --load stencil", "-n 4 --load stencil", "-n 8 --load puts --bytes 64KiB":
            report = self.passes(f"{arguments} --checkpoint-every 100000 --restarts 1 --faults kill --seconds 7")
            self.assertEqual(report["faults"], 2)

    def has_saved(self, incarnation: int) -> bool:
        logs = [[json.loads(line) for line in file.read_text().split("\n")[:-1]] for file in self.folder.glob("1-*.events")]
        return any(any(event["kind"] == "joined" and event["process"]["incarnation"] == incarnation for event in log)
                   and any(event["kind"] == "saved" for event in log) for log in logs)

    def test_a_save_gives_the_restarts_back(self) -> None:
        """Each kill waits for a save, which the command's own faults would not: they go by the clock."""
        job = self.start([HALYARD, *"check -n 4 --load stencil --state-bytes 100KiB --strip-bytes 4KiB --restarts 1".split(),
                          "--faults", "outside", "--seconds", 1000, "--records", self.folder])
        for incarnation in range(3):
            until(lambda: self.has_saved(incarnation), lambda: f"a save: {job}")
            with open(self.folder / "kills.faults", "a") as file:
                print(json.dumps({"kind": "kill", "at": time.time(), "process": {"rank": 1, "incarnation": incarnation, "host": 0}}), file=file)
            send_signal(job.pids_of(1), signal.SIGKILL)
        until(lambda: self.has_saved(3), lambda: f"a save: {job}")
        (self.folder / "stop").touch()
        self.expect(job, 0)
        self.expect(self.start([HALYARD, "check", "--judge", self.folder]), 0)


if __name__ == "__main__":
    unittest.main()
