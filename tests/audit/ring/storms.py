"""Faults and moves that do not wait for each other, or for the job's start or end. The disk is shared, so whatever
becomes of the job, the next one must resume from the newest saved step."""
import contextlib
import threading
import time
from signal import SIGKILL, SIGSTOP

from harness import send_signal
from ring.cluster import Shape, some_impairment
from ring.judge import Judge

KINDS = ["kill", "kill", "kill_newest", "kill_launcher", "reboot", "pause", "pause_launcher", "pause_ranks", "cut", "mute",
         "resets", "notice", "drain", "drain"]
RANKS_ONLY = "kill", "kill_newest", "pause_ranks"


def shape(draws):
    hosts = draws.randint(3, 7)
    return Shape(hosts, draws.randint(hosts, hosts + 3), draws.randint(0, 2), shared=True, settings=some_impairment(draws),
                 arguments={"input": 1, "groups": draws.choice([1, 1, 2, 3]), "striped": draws.random() < 0.3,
                            "directory": 1, "interval": 8, "pace_us": 20000, "neighbours": draws.random() < 0.3})


class Blow:
    """One fault, of one machine. It runs on a thread of its own, and its seconds were drawn beforehand."""

    def __init__(self, cluster, machine, seconds, hits_all_at_the_end: bool):
        self.cluster, self.machine, self.seconds, self.hits_all_at_the_end = cluster, machine, seconds, hits_all_at_the_end
        self.launcher = cluster.launchers[machine]

    def _ranks(self):
        return sorted(set(self.cluster.pids([self.machine])) - {self.launcher.process.pid})

    def _start_again(self):
        """To start every host of a job that has ended well would be to start another job, which rightly runs."""
        self.cluster.status_of(self.launcher, 40)
        time.sleep(self.seconds)
        if self.launcher.exited and not (self.hits_all_at_the_end and self.launcher.process.returncode == 0):
            self.launcher.close()
            self.cluster.start(self.machine)

    def kill(self):
        send_signal(self._ranks()[:1], SIGKILL)

    def kill_newest(self):
        send_signal(sorted(each.pid for each in self.cluster.tail.newest(joined=False).values())[-1:], SIGKILL)

    def kill_launcher(self):
        self.launcher.process.kill()
        self._start_again()

    def reboot(self):
        for number in SIGSTOP, SIGKILL:
            send_signal(self.cluster.pids([self.machine]), number)
        self._start_again()

    def pause(self):
        self.cluster.pause([self.machine], self.seconds)

    def pause_launcher(self):
        self.cluster.pause([], self.seconds, pids=[self.launcher.process.pid])

    def pause_ranks(self):
        self.cluster.pause([self.machine], self.seconds, pids=self._ranks())

    def _drop(self, *directions):
        address = self.cluster.network[self.machine].address
        with self.cluster.network_lock:
            self.cluster.network.drop(*(f"ip {direction} {address}" for direction in directions))
        time.sleep(self.seconds)
        self.cluster.heal()

    def cut(self):
        self._drop("saddr", "daddr")

    def mute(self):
        self._drop("saddr")

    def resets(self):
        self.cluster.network[self.machine].reset_connections()

    def notice(self):
        self.launcher.process.terminate()
        self._start_again()

    def drain(self):
        with contextlib.closing(self.cluster.drain(self.machine, self.machine % self.cluster.shape.hosts)) as command:
            if self.cluster.status_of(command, 90) is None:
                self.cluster.note("hung drain")

    def strike(self, kind):
        with self.cluster.noted(f"{kind} in a storm", "any", [self.machine]):
            getattr(self, kind)()


def deal(cluster, draws, kinds=None):
    """The storm comes while the last host is arriving, in the middle of the work, or as that ends."""
    when, gap = draws.choice(["beginning", "beginning", "middle", "end", "end"]), draws.choice([0.02, 0.1, 0.5, 1.5])
    absent = [draws.randrange(1, cluster.shape.hosts)] * (when == "beginning")
    cluster.start_job(cluster.machines, absent)
    time.sleep(draws.uniform(0, 0.5)) if absent else cluster.settle()
    events = [threading.Timer(draws.uniform(0, 2 * gap), cluster.start, [machine]) for machine in absent]
    if finishes := when == "end":
        (cluster.folder / "stop").touch()
    present = [machine for machine in cluster.machines if machine not in absent]
    for machine in (struck := draws.sample(present, draws.randint(1, min(4, len(present))))):
        blow = Blow(cluster, machine, draws.choice([0.3, 1.5, 2.3, 4, 4, 7]) * draws.uniform(0.8, 1.2),
                    finishes and set(range(cluster.shape.hosts)) <= set(struck))
        events.append(threading.Timer(draws.uniform(0, 2 * gap + 0.7 * finishes), blow.strike, [draws.choice(kinds or KINDS)]))
    for event in events:
        event.start()
    for event in events:
        event.join()
    if finishes or cluster.settle():
        return cluster.finish()
    if not cluster.running():
        cluster.await_end()
    cluster.power_off(cluster.machines)
    cluster.note("resumption", job=cluster.job + 1, foreign=False)
    cluster.start_job(cluster.machines)
    if cluster.settle():
        cluster.finish()


class StormsJudge(Judge):
    """The faults overlap, so no call is timed here."""

    def checks(self):
        return self.data, self.states, self.one_side, self.blame, self.saved, self.survival, self.endings, self.results

    def leaves_most_keepers(self, blows: list[dict]) -> bool:
        """The keepers are the hosts, and if their number is even, one of the spares."""
        hosts, hit = self.shape.hosts, {machine for blow in blows for machine in blow["machines"]}
        spare_votes = hosts % 2 == 0 and self.shape.spares > 0
        lost = sum(machine < hosts for machine in hit) + (spare_votes and any(machine >= hosts for machine in hit))
        return 2 * lost < hosts + spare_votes

    def results(self):
        self.require(not self.noted("hung drain"), "No hang", "a drain did not end")
        for end in self.noted("end"):
            written = {process.rank for process, _ in self.each("result") if process.job == end["job"]}
            drained = self.noted("drain in a storm")
            statuses = [each["status"] for each in end["launchers"]]
            self.seen["jobs that did their work"] += len(written) == self.shape.ranks
            self.require(len(written) == self.shape.ranks or statuses.count(0) <= len(drained), "False success", end)
            hit = {machine for fault in self.faults for machine in fault["machines"]}
            used = {process.machine for process in self.processes if process.job == end["job"]}
            self.require(len({each["status"] for each in end["launchers"] if each["machine"] in used - hit}) <= 1,
                         "Same status", f"{end['launchers']} after {self.faults}")
        self.require(not self.noted("stalled"), "No hang", f"the job neither worked nor ended after {self.faults}")
        blows = [fault for fault in self.faults if fault["kind"].endswith("in a storm") and fault["kind"].split()[0] not in RANKS_ONLY]
        has_begun = any(note["at"] < self.faults[0]["at"] for note in self.noted("settled"))
        if has_begun and self.leaves_most_keepers(blows):
            self.seen["storms that had to be survived"] += 1
            self.require(not self.noted("refused", "ended"), "Recover", f"the job stopped after {self.faults}")
