"""Stops that docs/inspecting.md calls harmless: Ctrl-Z and fg on one host, and debuggers. They must cost no process."""
import contextlib
import ctypes
import os
import pathlib
import time
from signal import SIGCONT, SIGKILL, SIGTSTP

from harness import TimedOut, send_signal, until
from ring.cluster import Shape
from ring.judge import Judge

SEIZE, INTERRUPT, DETACH, ALL_THREADS = 0x4206, 0x4207, 17, 0x40000000
ON_ONE_HOST = ["ctrl_z", "ctrl_z", "ctrl_z_and_debugger", "ctrl_z_often", "ctrl_z_and_kill"]


def shape(draws):
    hosts, is_off = draws.choice([(1, False)] * 3 + [(1, True), (3, True), (3, False), (4, False)])
    return Shape(hosts, draws.randint(max(2, hosts), 8) if hosts == 1 else 2 * hosts, 0, shared=True,
                 restarts=draws.choice([0, 1000]) if hosts == 1 else 1000,
                 settings={"HALYARD_PATHS": draws.choice(["shm,tcp", "shm,tcp", "tcp"])}
                 | ({"HALYARD_FAILURE_TIMEOUT": "off"} if is_off else {}),
                 arguments={"input": 1, "groups": 1, "striped": 0, "directory": draws.random() < 0.3, "interval": 16,
                            "pace_us": draws.choice([500, 10000]), "neighbours": draws.random() < 0.3})


@contextlib.contextmanager
def debugged(pid):
    """Stops every thread as a debugger does, which tells the process's parent nothing."""
    ptrace, threads = ctypes.CDLL(None).ptrace, []
    for thread in (int(path.name) for path in pathlib.Path(f"/proc/{pid}/task").glob("*")):
        if ptrace(SEIZE, thread, None, None) == 0:
            threads.append(thread)
            ptrace(INTERRUPT, thread, None, None)
    try:
        yield
    finally:
        for thread in reversed(threads):  # one that was killed meanwhile has to be reaped, the first one last
            while ptrace(DETACH, thread, None, None) != 0 and os.WIFSTOPPED(os.waitpid(thread, ALL_THREADS)[1]):
                pass


class Stops:
    def __init__(self, cluster, draws):
        self.cluster, self.draws = cluster, draws

    def _victim(self):
        return self.cluster.processes()[self.draws.randrange(self.cluster.shape.ranks)]

    def _a_while(self):
        time.sleep(self.draws.choice([self.draws.uniform(0.05, 1.5), self.draws.uniform(1.5, 3.5), 5]))

    @contextlib.contextmanager
    def _suspended(self):
        launcher = self.cluster.launchers[0]
        with self.cluster.noted("Ctrl-Z", "none", [0]):
            launcher.process.send_signal(SIGTSTP)
            with contextlib.suppress(TimedOut):  # as a shell waits; but one that has only just started ignores it
                until(lambda: launcher.exited or ") T " in pathlib.Path(f"/proc/{launcher.process.pid}/stat").read_text(),
                      "the launcher to stop", 2, interval=0.001)
            yield
            launcher.process.send_signal(SIGCONT)

    def ctrl_z(self):
        with self._suspended():
            self._a_while()

    def ctrl_z_often(self):
        for _ in range(6):
            with self._suspended():
                time.sleep(self.draws.choice([0, 0.1, 0.9, 2.2]))
            time.sleep(self.draws.choice([0.001, 0.02, 0.2]))

    def ctrl_z_and_debugger(self):
        with self._suspended(), debugged(self._victim().pid):
            self._a_while()

    def ctrl_z_and_kill(self):
        """The others have their 3 s from the fg."""
        if not self.cluster.shape.restarts:
            return self.ctrl_z()
        victim = self._victim()
        with self._suspended():
            send_signal([victim.pid], SIGKILL)
            self._a_while()
            self.cluster.note("kill", "all", ranks=[victim.rank])

    def patient_debugger(self):
        with self.cluster.noted("debugger", "none", []), debugged(self._victim().pid):
            self._a_while()

    def _debugger(self, seconds):
        victim = self._victim()
        with self.cluster.noted("pause", "all" if seconds > 2 else "none", [], ranks=[victim.rank], paused=[victim.pid],
                                survivable=True) as fault, debugged(victim.pid):
            time.sleep(0.02)
            fault["in_place"] = time.time()
            time.sleep(seconds - 0.02)
            fault["woken"] = time.time()

    def quick_debugger(self):
        self._debugger(self.draws.uniform(0.1, 1.45))

    def slow_debugger(self):
        self._debugger(self.draws.uniform(2.1, 5))


def deal(cluster, draws, kinds=None):
    stops, has_one_host = Stops(cluster, draws), cluster.shape.hosts == 1
    if "HALYARD_FAILURE_TIMEOUT" in cluster.shape.settings:
        choices = ["patient_debugger"] + ON_ONE_HOST * has_one_host
    else:
        choices = ON_ONE_HOST if has_one_host else ["quick_debugger", "slow_debugger"]
    cluster.start_job(cluster.machines)
    if has_one_host:  # in the start-up
        time.sleep(draws.uniform(0, 0.06))
        stops.ctrl_z()
    for kind in kinds or draws.choices(choices, k=3):
        if not cluster.settle():
            return
        getattr(stops, kind)()
    if cluster.settle():
        (cluster.folder / "stop").touch()
        if has_one_host:  # near the end
            time.sleep(draws.uniform(0, 32e-6 * cluster.shape.arguments["pace_us"] + 0.02))
            stops.ctrl_z()
        cluster.await_end()


class StopsJudge(Judge):
    def checks(self):
        return *super().checks(), self.nobody_else_fails

    def nobody_else_fails(self):
        self.require(not self.noted("stalled", "refused", "ended"), "No false failure", "the job stopped")
        for process, error in self.each("told", "gave up"):
            self.require(any(fault["fails"] == "all" for fault in self.since_calm(error["at"])), "No false failure",
                         f"{process} had {error}")
        failures = sum(fault["fails"] == "all" for fault in self.faults)
        self.require(len(self.first_members) <= 1 + failures, "No false failure",
                     f"there were {len(self.first_members)} incarnations for {failures} failures")
