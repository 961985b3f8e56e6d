"""Jobs that are launched with a host missing. Each waits for half of its start-up timeout, so they are classes of their own."""
import os
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

from harness import Job, Network, Started, enter_private_namespaces, send_signal, test_program


class Missing(unittest.TestCase):
    permission: tuple[str, ...] = ("--allow-missing",)

    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.network = Network(8)
        self.program = [test_program("mesh_patterned"), self.folder / "stop"]

    def job(self, hosts: int) -> Job:
        job = self.enterContext(Job(hosts, hosts, self.network[:hosts], environment={"HALYARD_STARTUP_TIMEOUT": "24s"}))
        job.rendezvous = f"{self.network[1].address}:7000"
        return job

    def launch(self, job: Job, *machines: int, options: tuple[object, ...] = ("--restarts", 1)) -> list[Started]:
        """Those beyond the job's hosts are spares."""
        def start(machine: int) -> Started:
            command = "run", *options, *self.permission, "--checkpoint-dir", self.folder / f"disk{machine}"
            if machine < job.hosts:
                return job.launch(machine, *command, program=self.program)
            return job.launch_spare(machine, self.network[machine], *command, program=self.program)
        return [start(machine) for machine in machines]

    def crash(self, job: Job, *machines: int) -> None:
        for number in signal.SIGSTOP, signal.SIGKILL:
            send_signal(Network.processes([self.network[machine] for machine in machines]), number)
        for machine in machines:
            job.launchers.pop(machine).wait()

    def finish(self, job: Job) -> None:
        (self.folder / "stop").touch()
        job.await_exit(60)


class SpareForAMissingHost(Missing):
    def test_ranks_start_once_no_restart_is_used_and_the_host_may_come_late(self) -> None:
        self.program = ["sh", "-c", f"echo began; [ $HALYARD_RANK = 2 ] && mkdir {self.folder}/once && exit 1; until [ -e $0 ]; do sleep 0.1; done",
                        self.folder / "stop"]
        job = self.job(4)
        self.launch(job, 4, 0, 1, 2)
        job.launchers[0].wait_for("host 3 did not turn up; starting without it")
        job.launchers[2].wait_for("began", 2)
        self.launch(job, 3)[0].wait_for("waits as a spare")
        self.finish(job)
        self.assertEqual(job.launchers[2].out.count("began"), 2)
        self.assertIn("began", job.launchers[4].out)


class PoolWithoutAHost(Missing):
    def test_every_task_runs_once_even_without_host_0(self) -> None:
        self.program = ["printenv", "HALYARD_TASK"]
        job = self.job(3)
        self.launch(job, 1, 2, options=("--tasks", 9, "--ranks-per-task", 1))
        job.await_exit(60)
        self.assertEqual(sorted(job.output().splitlines()), [f"[task {task}] {task}" for task in range(9)])
        self.assertIn("host 0 did not turn up", str(job))


class CheckpointOfAMissingHost(Missing):
    def test_the_job_that_had_replaced_it_and_was_killed_resumes_without_it(self) -> None:
        job = self.job(4)
        self.launch(job, 4, 5, 0, 1, 2, 3)
        job.await_matches(r"output-pattern \d 20\n", 4)
        self.crash(job, 3)
        job.await_matches("in incarnation 1", 4)
        job.await_matches(r"output-pattern 0 400\n", 1)
        self.crash(job, 0, 1, 2, 4, 5)
        self.launch(job, 4, 5, 0, 1, 2)
        self.assertGreaterEqual(min(map(int, job.await_matches(r"from step (\d+) in incarnation 0", 4))), 390)
        self.finish(job)


class CheckpointThatNeedsMissingHosts(Missing):
    def test_it_is_waited_for_and_not_passed_over(self) -> None:
        job = self.job(5)
        self.launch(job, 0, 1, 2, 3, 4)
        job.await_matches(r"output-pattern \d 40\n", 5)
        self.crash(job, 0, 1, 2, 3, 4)
        self.launch(job, 5, 6, 0, 1, 2)
        job.launchers[0].wait_for("did not turn up; starting")
        job.await_matches("read 0 lines", 1)
        self.launch(job, 3, 4)
        self.assertGreaterEqual(min(map(int, job.await_matches(r"from step (\d+)", 5))), 30)
        self.finish(job)


class Returning(Missing):
    def come_back_behind_a_cut(self, has_empty_disks: bool, explanation: str) -> None:
        job = self.job(3)
        self.launch(job, 3, 4, 0, 1, 2)
        for incarnation, lost in enumerate((2, 1)):
            step = int(job.await_matches(rf"rank 0 runs from step (\d+) in incarnation {incarnation}", 1)[0])
            job.await_matches(rf"output-pattern 0 {step + 200}\n", 1)
            self.crash(job, lost)
        job.await_matches("rank 0 .* in incarnation 2", 1)
        self.network.isolate([self.network[machine] for machine in (1, 2, 5)])
        if has_empty_disks:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "none", f"/var/tmp/halyard-{os.geteuid()}"], check=True)
        for launcher in self.launch(job, 5, 1, 2):
            self.assertEqual((launcher.wait(), launcher.out), (1, ""), launcher)
        self.assertIn(explanation, str(job))


class NoSecondJob(Returning):
    def test_hosts_that_come_back_behind_a_cut_with_a_spare_found_none(self) -> None:
        self.come_back_behind_a_cut(False, "was in an earlier one that may still be running")


class NoSecondJobOnEmptyDisks(Returning):
    permission = ()

    def test_most_hosts_found_none_unasked(self) -> None:
        self.come_back_behind_a_cut(True, "give --allow-missing on every host")


if __name__ == "__main__":
    enter_private_namespaces()
    unittest.main()
