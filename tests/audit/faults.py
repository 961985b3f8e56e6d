"""The faults. Each public method of Faults is one kind, and returns when the harm has been undone."""
import contextlib
import functools
import threading
import time
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGUSR2

import records
from harness import send_signal

LONGEST_HARMLESS_PAUSE = 1.55
RELAYED = "relayed short pause"  # two in turn may count as one long silence, as docs/semantics.md says


@contextlib.contextmanager
def noted(folder, kind, ranks, fails, **more):
    """The start is taken before the harm is done, so any delay counts against the library."""
    fault = {"kind": kind, "ranks": ranks, "fails": fails, "at": time.time(), **more}
    try:
        yield fault
    finally:
        records.note_fault(folder, {"until": time.time()} | fault)


def pause(folder, kind, ranks, pids, seconds):
    with noted(folder, kind, ranks, "all" if seconds > 2 else "none") as fault:
        send_signal(pids, SIGSTOP)
        time.sleep(seconds)
        send_signal(pids, SIGCONT)
        if kind == RELAYED or seconds < 2 and time.time() - fault["at"] > LONGEST_HARMLESS_PAUSE:
            fault["fails"] = "any"


def kinds_of(dealer):
    return [name for name in vars(dealer) if not name.startswith("_")]


class Faults:
    def __init__(self, job, random):
        self._job, self._random = job, random

    def _noted(self, kind, ranks, fails, **more):
        return noted(self._job.folder, kind, ranks, fails, **more)

    def _host(self):
        return self._random.randrange(self._job.options.hosts)

    def _team(self):
        return self._job.hosts_of(self._random.randrange(self._job.options.teams))

    def _teammates(self, count):
        return self._random.sample(self._job.ranks_on(*self._team()), count)

    def _kill(self, kind, ranks):
        pids = self._job.pids(ranks)
        with self._noted(kind, ranks, "all"):
            send_signal(pids, SIGKILL)

    def _pause(self, kind, ranks, seconds):
        pause(self._job.folder, kind, ranks, self._job.pids(ranks), seconds)

    def _host_pause(self, kind, hosts, seconds):
        pids = [pid for host in hosts for pid in self._job.everything_on(host)]
        return functools.partial(pause, self._job.folder, kind, self._job.ranks_on(*hosts), pids, seconds)

    def _long(self):
        """Mostly so that it wakes, and writes, at about the time of its verdict."""
        return self._random.choice([self._random.uniform(2.02, 2.8)] * 3 + [4])

    def _cut(self, kind, host, fails, seconds, incoming, outgoing, others=()):
        with self._noted(kind, self._job.ranks_on(host, *others), fails, cut=True) as fault:
            self._job.machines[host].filter(incoming, outgoing)
            fault["in_place"] = time.time()  # never judged, but it shows when the harness itself was slow
            time.sleep(seconds)
            self._job.machines[host].filter()

    def _cut_pair(self, host, other):
        address = self._job.machines[other].address
        self._cut("cut a pair", host, "some", 3.5, f"ip saddr {address} drop", f"ip daddr {address} drop", [other])

    def _miss_another(self, longest):
        """Returns a host that has not heard one other for about a second, and the rule that still sees to that."""
        host, other = self._random.sample(self._team(), 2)
        rule = f"ip saddr {self._job.machines[other].address} drop"
        self._job.machines[host].filter(rule)
        time.sleep(self._random.uniform(0.8, longest))
        return host, rule

    def _compute(self, rank):
        asked = time.time()
        send_signal(self._job.pids([rank]), SIGUSR2)
        self._job.await_(lambda: self._job.tail.newest()[rank].first("computing", asked), "a rank to compute")
        with self._noted("compute", [rank], "none") as fault:
            fault["until"] = self._job.tail.newest()[rank].first("computing", asked)["until"]

    def kill(self):
        self._kill("kill", self._teammates(1))

    def kill_several(self):
        self._kill("kill several", self._random.sample(range(self._job.size), 3))

    def kill_team(self):
        self._kill("kill a team", self._job.ranks_on(*self._team()))

    def _hit_replacement(self, kind, signal):
        [rank] = self._teammates(1)
        old = self._job.pids([rank])
        self._kill("kill", [rank])
        self._job.await_(lambda: [self._job.tail.newest(joined=False)[rank].pid] != old, "a replacement")
        with self._noted(kind, [rank], "any"):
            send_signal([self._job.tail.newest(joined=False)[rank].pid], signal)

    def kill_replacement(self):
        self._hit_replacement("kill a replacement", SIGKILL)

    def stop_replacement(self):
        self._hit_replacement("stop a replacement", SIGSTOP)

    def short_pause(self):
        self._pause("short pause", self._teammates(1), 1.5)

    def long_pause(self):
        self._pause("long pause", self._teammates(1), self._long())

    def short_host_pause(self):
        self._host_pause("host's short pause", [self._host()], 1.5)()

    def long_host_pause(self):
        self._host_pause("host's long pause", [self._host()], self._long())()

    def repeated_short_pause(self):
        """Short pauses, with just time to say a few words between them."""
        stop = self._host_pause("repeated short pause", [self._host()], 1.5)
        for _ in range(3):
            stop()
            time.sleep(self._random.uniform(0.05, 0.3))

    def staggered_short_pause(self):
        """Some hosts pause, and the rest do so just before those wake. For nearly 3 s, the two sides never meet."""
        hosts = self._random.sample(range(self._job.options.hosts), self._job.options.hosts)
        side = self._random.randrange(1, len(hosts))
        first, second = (self._host_pause(RELAYED, some, 1.5) for some in (hosts[:side], hosts[side:]))
        later = threading.Timer(self._random.uniform(1.0, 1.5), second)
        later.start()
        first()
        later.join()

    def compute(self):
        self._compute(*self._teammates(1))

    def kill_while_computing(self):
        busy, victim = self._teammates(2)
        self._compute(busy)
        self._kill("kill while another computes", [victim])

    def kill_while_stopped(self):
        """The others' quiets fail while one of their living targets takes nothing."""
        stopped, victim = self._teammates(2)
        kill = threading.Timer(self._random.uniform(0.1, 0.5), self._kill, ["kill while another is stopped", [victim]])
        kill.start()
        self._pause("short pause", [stopped], 1.5)
        kill.join()

    def fault_in_recovery(self):
        busy, first, second = self._teammates(3)
        self._compute(busy)
        self._kill("kill", [first])
        time.sleep(self._random.uniform(0.3, 0.8))
        if self._random.random() < 0.5:
            self._kill("kill in recovery", [second])
        else:
            self._pause("pause in recovery", [second], self._long())

    def restart_host(self):
        host = self._host()
        pids = self._job.everything_on(host)
        with self._noted("restart a host", self._job.ranks_on(host), "all"):
            send_signal(pids, SIGSTOP)
            send_signal(pids, SIGKILL)
        self._job.launchers[host].process.wait()
        time.sleep(self._random.choice([0, 0.5, 3]))
        self._job.launch(host)

    def zombie_host(self):
        """A stopped host is replaced by another machine, and wakes when the job is at work again."""
        job, host = self._job, self._random.randrange(2, self._job.options.hosts)
        pids, launcher = job.everything_on(host), job.launchers[host]
        with self._noted("zombie host", job.ranks_on(host), "all"):
            send_signal(pids, SIGSTOP)
        time.sleep(3)
        job.machines[host], job.spare = job.spare, job.machines[host]
        job.launch(host)
        job.settle()
        send_signal(pids, SIGCONT)
        job.await_(lambda: "stands by as a spare" in launcher.out + launcher.err
                   and not any(map(launcher.pids_of, job.ranks_on(host))), "the old launcher to stand down")
        launcher.process.terminate()  # its machine is needed for the next such fault
        job.await_(lambda: launcher.exited, "the new spare to exit")

    def cut(self):
        self._cut("cut", self._host(), "all", self._random.uniform(3, 5), "drop", "drop")

    def cut_in_stages(self):
        """A host misses one other for a second, and is then cut off. What it concludes must cost nobody else."""
        host, _ = self._miss_another(1.1)
        self._cut("cut in stages", host, "all", 3.5, "drop", "drop")

    def deaf(self):
        self._cut("deaf host", self._host(), "all", 3.5, "drop", None)

    def mute(self):
        self._cut("mute host", self._host(), "all", 3.5, None, "drop")

    def brief_cut(self):
        self._cut("brief cut", self._host(), "any", self._random.uniform(0.3, 2.8), "drop", "drop")

    def cut_pair(self):
        self._cut_pair(*self._random.sample(self._team(), 2))

    def cut_tcp(self):
        self._cut("cut TCP alone", self._host(), "some", 3.5, "ip protocol tcp drop", "ip protocol tcp drop")

    def cut_tcp_one_way(self):
        host, other = self._random.sample(self._team(), 2)
        rule = f"ip saddr {self._job.machines[other].address} ip protocol tcp drop"
        self._cut("cut a pair's TCP one way", host, "some", 3.5, rule, None, [other])

    def split(self):
        """Two hosts hear each other, and nobody else."""
        hosts = self._random.sample(range(self._job.options.hosts), 2)
        with self._noted("split", self._job.ranks_on(*hosts), "all", cut=True) as fault:
            for host, other in (hosts, reversed(hosts)):
                address = self._job.machines[other].address
                self._job.machines[host].filter(f"ip saddr != {address} drop", f"ip daddr != {address} drop")
            fault["in_place"] = time.time()
            time.sleep(self._random.uniform(3.5, 6))
            for host in hosts:
                self._job.machines[host].filter()

    def kill_during_cut(self):
        host, other = self._random.sample(self._team(), 2)
        kill = threading.Timer(self._random.uniform(0, 3), self._kill, ["kill during a cut", self._job.ranks_on(other)])
        kill.start()
        self._cut("cut", host, "all", 4, "drop", "drop")
        kill.join()

    def cut_in_recovery(self):
        busy, victim, host = self._random.sample(self._team(), 3)
        self._compute(self._job.ranks_on(busy)[0])
        self._kill("kill", self._job.ranks_on(victim)[:1])
        time.sleep(self._random.uniform(0, 0.8))
        self._cut("cut in recovery", host, "all", 3.5, "drop", "drop")

    def storm(self):
        """Kills that do not wait for anything, so they also hit processes that are joining."""
        for _ in range(10):
            rank = self._random.randrange(self._job.size)
            pid = self._job.tail.newest(joined=False)[rank].pid
            with self._noted("kill in a storm", [rank], "any"):
                send_signal([pid], SIGKILL)
            time.sleep(self._random.expovariate(6))

    def resets(self):
        rule = "ip protocol tcp numgen random mod 50 == 0 reject with tcp reset"
        self._cut("resets", self._host(), "none", 1, rule, None)


KINDS = kinds_of(Faults)
