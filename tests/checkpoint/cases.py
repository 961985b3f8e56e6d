"""Jobs of cases.cc, on machines that each have a disk: the launcher's working directory."""
import os
import signal
import subprocess
from collections import Counter, defaultdict

import faults_test
from harness import Job, test_program, until

SPARE = None


class Case(faults_test.Workload):
    def __init__(self, ranks, hosts, restarts, environment, arguments):
        Job.__init__(self, hosts, ranks, environment={"HALYARD_MOVE_SLOW_HOSTS": "off"} | (environment or {}))
        self._read, self._events = Counter(), defaultdict(list)
        self.restarts, self.arguments, self.gone = restarts, arguments, {}

    def add(self, disk, index, **changes):
        """Starts a launcher on that disk, as `launchers[disk.name]`."""
        disk.mkdir(exist_ok=True)
        self.prefix = ["env", "-C", disk]
        role = ["--spare"] if index is SPARE else ["--host-index", index]
        where = ["--hosts", self.hosts, *role, "--rendezvous", self.rendezvous, "--mixed"] * (self.hosts > 1)
        words = [f"{name}={value}" for name, value in (self.arguments | changes).items()]
        return self.start(disk.name, None, ["run", "-n", self.ranks, "--restarts", self.restarts, *where, "--",
                                            test_program("checkpoint_cases"), *words])

    def remove(self, name, number, moved=None):
        """Signals a launcher, and waits until it has gone and every rank, or those `moved`, has restored once more."""
        counts = {rank: len(self.restores(rank)) for rank in moved or range(self.ranks)}
        launcher = self.launchers[name]
        launcher.signal_all(number) if number == signal.SIGKILL else launcher.process.send_signal(number)
        launcher.wait(faults_test.LONGEST)
        self.events("restored")
        del self.launchers[name]
        self.until(lambda: all(len(self.restores(rank)) > count for rank, count in counts.items()), "a restore")

    def power_off(self):
        """Returns the newest step that had been reported as saved."""
        for number in signal.SIGSTOP, signal.SIGKILL:
            for launcher in self.launchers.values():
                launcher.signal_all(number)
        until(lambda: all(each.exited and not each.descendants() for each in self.launchers.values()), "the job's end")
        return self.newest_saved()

    def first_restores(self):
        self.until(lambda: all(self.restores(rank) for rank in range(self.ranks)), "a restore")
        assert not self.events("WRONG"), str(self)[-3000:]
        return {self.restores(rank)[0] for rank in range(self.ranks)}

    def finish(self):
        assert not super().finish().events("WRONG"), str(self)[-3000:]
        return self


class Test(faults_test.Test):
    def job(self, ranks, machines=None, restarts=0, environment=None, **arguments):
        """`machines` gives each disk's name its host index, or SPARE. The hosts start last, so no spare is late."""
        machines = machines or {"a": 0}
        hosts = sum(index is not SPARE for index in machines.values())
        job = self.enterContext(Case(ranks, hosts, restarts, environment, arguments))
        for name, index in sorted(machines.items(), key=lambda item: item[1] is not SPARE):
            job.add(self.folder / name, index)
        return job

    def files(self, *disks):
        return {path: path.read_bytes() for disk in disks or "a" for path in (self.folder / disk).rglob("*.part")}

    def assert_fails(self, job, pattern):
        for error in job.fail():
            self.assertRegex(error, pattern)

    def assert_never_restores(self, job):
        """The ranks exit on their error, and every later incarnation must be refused too."""
        job.await_exit(faults_test.LONGEST, success=False)
        self.assertFalse(job.events("restored"), str(job)[-3000:])

    def small_disk(self, name, size):
        self.require_root()
        (disk := self.folder / name).mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "none", disk]).returncode:
            self.skipTest("a small file system cannot be mounted")
        self.addCleanup(subprocess.run, ["umount", "--lazy", disk])
        return disk

    def require_root(self):
        if os.geteuid() != 0:
            self.skipTest("this needs root")
