"""A job that runs state.c on machines whose links and disks a test can slow down or stop."""
import re
import signal
import tempfile
import unittest
from pathlib import Path
from typing import Sequence

from harness import HANG_SECONDS, Job, Network, Started, send_signal, test_program, until


class SickTest(unittest.TestCase):
    """Machine I starts as host I, and the spares follow. Step 1 is saved when `start` returns."""

    def start(self, hosts: int, ranks: int, kib: int, spares: int = 0, disks: bool = False, timeout: int = 60,
              options: Sequence[object] = (), wrapper: Sequence[object] = (), prefix: Sequence[object] = (),
              restarts: int = 3) -> Job:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory())).resolve()
        self.network = Network(hosts + spares)
        settings = {"HALYARD_STARTUP_TIMEOUT": f"{timeout}s", "HALYARD_MOVE_SLOW_HOSTS": "off"}
        self.job = job = self.enterContext(Job(hosts, ranks, self.network, self.folder, environment=settings))
        job.prefix = list(prefix)
        self.program = program = [*wrapper, test_program("sick_state"), self.folder, kib]
        for machine in range(hosts + spares):
            command = ["run", *["--restarts", restarts] * (restarts > 0), *options]
            if disks:
                disk = self.folder / f"disk-{machine}"
                job.environment |= {"SLOW_DISK": str(disk), "LD_PRELOAD": test_program("../../lib/libsick_slow_disk.so")}
                command += ["--checkpoint-dir", disk]
            if machine < hosts:
                job.launch(machine, *command, program=program)
            else:
                spare = job.launch_spare(machine, self.network[machine], *command, program=program)
                spare.wait_for("waits as a spare|joining the running job as host")
        self.launchers = dict(job.launchers)  # those that have gone too
        self.save(1)
        return job

    def said(self) -> str:
        return "".join(launcher.out for launcher in self.launchers.values())

    def begin_save(self, step: int) -> None:
        (self.folder / f"save-{step}").touch()

    def save(self, step: int) -> None:
        self.begin_save(step)
        self.await_lines(f"saved {step}\n", self.job.ranks)

    def await_lines(self, pattern: str, count: int) -> list[str]:
        def found() -> list[str]:
            return re.findall(pattern, self.said())
        launchers = self.job.launchers.values()
        until(lambda: len(found()) >= count or all(each.exited for each in launchers), self.job.__str__, interval=0.1)
        self.assertGreaterEqual(len(found()), count, self.job)
        return found()

    def assert_restores(self, step: int) -> None:
        """In the job's second incarnation."""
        ranks = self.job.ranks
        self.assertCountEqual(self.await_lines(r"restored (\d+)\n", 2 * ranks), ["0", str(step)] * ranks, self.job)

    def set_pace(self, machine: int, milliseconds_a_mib: int) -> None:
        (self.folder / f"disk-{machine}.pace").write_bytes(bytes(milliseconds_a_mib))

    def power_off(self, machine: int) -> None:
        self.network[machine].plug(False)
        send_signal(self.network.processes([self.network[machine]]), signal.SIGKILL)
        self.job.launchers.pop(machine).wait()

    def begin_drain(self, host: int) -> Started:
        command = Started([self.job.halyard, "drain", host], self.job.environment)
        self.addCleanup(command.close)
        return command

    def finish(self) -> None:
        (self.folder / "stop").touch()
        self.job.await_exit(HANG_SECONDS)
