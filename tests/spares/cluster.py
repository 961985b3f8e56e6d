"""A job with spares, on machines made of network namespaces, and the checks that hold whatever is done to it.

The program is tests/checkpoint/workload.cc, which checks every strip and every restored state bit for bit.
"""
import re
import signal
import subprocess
import time
from collections import Counter

from harness import Job, expect, send_signal, test_program, until


class Cluster(Job):
    """`launchers` is by machine. Machine I starts as host I, and those after the hosts may become spares."""

    def __init__(self, network, folder, hosts=5, ranks=10, options=(), program=None, **settings):
        super().__init__(hosts, ranks, network, folder,
                         environment={f"HALYARD_{name}": value for name, value in settings.items()})
        self.network = network
        self.stop_file = folder / "stop"
        self.options = ["run", "--restarts", 1000, *options]
        self.program = program or [test_program("checkpoint_workload"), f"stop={self.stop_file}", "every=100",
                                   "step_us=2000", "start_again=1"]
        self.history = []  # every launcher that was ever started
        self.drained = []  # those whose drain has succeeded
        self._founders = []
        self._counted_from = {}  # by launcher: where in its output

    def start_host(self, machine, **streams):
        arguments = [*self.options, "-n", self.ranks, *self.host_arguments(machine)]
        self._popen_arguments = streams
        launcher = self.start(machine, self.network[machine], [*arguments, "--", *self.program])
        self._founders = [*self._founders, launcher][:self.hosts]
        return self._note(launcher)

    def start_spare(self, machine):
        self._popen_arguments = {}
        return self._note(self.launch_spare(machine, self.network[machine], *self.options, program=self.program))

    def _note(self, launcher):
        self.history.append(launcher)
        return launcher

    def start_all(self, spares=()):
        for machine in spares:
            self.start_spare(machine)
        for machine in range(self.hosts):
            self.start_host(machine)
        return self.await_spares()

    def await_spares(self) -> "Cluster":
        """A job steps without waiting for them, so a fault could otherwise come before they have joined."""
        for machine, launcher in self.launchers.items():
            if machine >= self.hosts:
                launcher.wait_for("waits as a spare")
        return self

    def __str__(self):
        return "".join(f"\n== machine {name}\n" + "\n".join(
            [line for line in launcher.out.splitlines() if " saved " not in line][-12:])
            for name, launcher in self.launchers.items())

    def everything_said(self):
        return "".join(launcher.out for launcher in self.history)

    def saves(self):
        """For each rank, how many checkpoints it has reported."""
        return Counter(map(int, re.findall(r"(?m)^(\d+) saved ", self.everything_said())))

    def await_stepping(self, seconds=40):
        """Waits until every rank has saved twice more, which takes steps. Returns the time that this took."""
        began, before = time.monotonic(), self.saves()
        until(lambda: (now := self.saves()) and all(now[rank] >= before[rank] + 2 for rank in range(self.ranks)),
              lambda: f"every rank to step: {self}", seconds, interval=0.05)
        self.check_safety()
        return time.monotonic() - began

    def processes(self, *machines):
        return self.network.processes([self.network[machine] for machine in machines])

    def ranks_on(self, machine):
        launcher = self.launchers[machine]
        return [rank for rank in range(self.ranks) if launcher.pids_of(rank)]

    def index_of(self, machine):
        """The index that the machine's launcher last said that it holds, or None."""
        launcher = self.launchers[machine]
        index = machine if launcher in self._founders else None
        for match in re.finditer(r"in place of host (\d+)|no longer host|is drained|was ended by", launcher.out):
            index = int(match[1]) if match[1] else None
        return None if launcher.exited else index

    def signal(self, number, *machines):
        send_signal(self.processes(*machines), number)

    def power_off(self, *machines):
        """They fall silent, and close no connection."""
        for machine in machines:
            self.network[machine].plug(False)
        self.signal(signal.SIGKILL, *machines)
        for machine in machines:
            self.launchers.pop(machine).wait()

    def power_on(self, machine):
        self.network[machine].reset_connections()
        self.network[machine].plug(True)

    def drain(self, host, machine=None):
        """Runs `halyard drain`, on a machine or from outside them all."""
        enter = self.network[machine].enter if machine is not None else []
        holders = [launcher for each, launcher in self.launchers.items() if self.index_of(each) == host]
        result = subprocess.run([*enter, self.halyard, "drain", str(host)], env=self.environment, text=True,
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=100)
        if result.returncode == 0:
            self.drained += holders
        return result

    def forget_events(self):
        """`events` and `steps_computed_twice` then cover only what comes after."""
        self._counted_from = {launcher: len(launcher.out) for launcher in self.history}

    def events(self):
        return "".join(launcher.out[self._counted_from.get(launcher, 0):] for launcher in self.history)

    def steps_computed_twice(self):
        """The most steps that any rank has gone back by."""
        worst = 0
        for launcher in self.history:
            reached = {}
            output = launcher.out[self._counted_from.get(launcher, 0):]
            for rank, event, step in re.findall(r"(?m)^(\d+) (interrupted|restored) (\d+)", output):
                if event == "interrupted":
                    reached[rank] = int(step)
                elif rank in reached:
                    worst = max(worst, reached.pop(rank) - int(step))
        return worst

    def check_safety(self):
        """No state or strip was wrong, and no incarnation of a rank has worked under two launchers."""
        expect("WRONG" not in self.everything_said(), f"a wrong answer: {self}")
        runners = Counter(life for launcher in self.history
                          for life in set(re.findall(r"(?m)^(\d+) restored \d+ \w+ (\d+)$", launcher.out)))
        expect(max(runners.values(), default=1) == 1, f"two machines ran one incarnation: {runners.most_common(1)}")

    def check_placement(self, machines=None):
        """Each rank runs on exactly one of the machines, and no two of them hold one index."""
        machines = [each for each in machines or self.launchers if not self.launchers[each].exited]
        ranks = sorted(rank for machine in machines for rank in self.ranks_on(machine))
        expect(ranks == list(range(self.ranks)), f"these ranks are running: {ranks}{self}")
        indices = [index for machine in machines if (index := self.index_of(machine)) is not None]
        expect(len(set(indices)) == len(indices), f"these indices are held: {indices}{self}")

    def finish(self):
        """Every launcher that is still there, spares too, must exit with 0."""
        living = [launcher for launcher in self.launchers.values() if not launcher.exited]
        self.stop_file.touch()
        for launcher in living:
            expect(launcher.wait() == 0, f"{launcher}{self}")
        done = sorted(map(int, re.findall(r"(?m)^(\d+) done", self.everything_said())))
        expect(done == list(range(self.ranks)), f"these ranks finished: {done}{self}")
        self.check_safety()
