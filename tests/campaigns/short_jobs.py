"""Short jobs on one to eight hosts, each with a fault or two at a random moment between its launch and its exit.

None may hang or leave a process. Its results must be right, and every launcher's status must agree with them."""
import argparse
import contextlib
import itertools
import random
import signal
import threading
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Callable

import lanes
from harness import HANG_SECONDS, Network, expect, send_signal
from site_job import History, SiteJob, check_answers, client

MOST_HOSTS, MOST_SPARES, STEPS = 8, 2, 12
LOSSES = ("kill launcher", "kill host", "power off")
NOTICES = ("notice", "shutdown")
PAUSES = ("pause rank", "pause launcher", "pause host")
CUTS = ("cut host", "cut one way", "cut pair", "cut in two")
FAMILIES = (("kill rank", *LOSSES), PAUSES, CUTS, NOTICES, ("drain",))
MOMENTS = ("launch", "started", "joined", "restored", "restored", "saved", "saved", "result", "finalized", "done")
# Each is a wrapper for every launcher, which breaks a promise.
PLANTS = {"false-success": 'trap : TERM; "$@"; exit 0', "false-failure": '"$@"; exit 1', "leftover": 'setsid "$1" "$2" sleep 1000 & exec "$@"',
          "hang": '"$@"; sleep 1000', "wrong-result": 'for each; do shift; set -- "$@" "$(printf %s "$each" | sed s/^salt=/salt=1/)"; done; exec "$@"'}


@dataclass
class Fault:
    kind: str
    moment: str  # it comes `delay` seconds after the next event of this kind; "launch" and "fault" wait for none
    delay: float
    seconds: float  # of a pause or a cut
    machines: list[int] = field(default_factory=list)  # those that it struck
    after_meeting: bool = False


class Plan:
    def __init__(self, dice: random.Random):
        self.hosts = dice.randint(1, MOST_HOSTS)
        self.ranks = self.hosts + dice.choice([0, 0, 1, 2])
        self.spares = dice.choice([0, 0, 1, MOST_SPARES]) * (self.hosts > 1)
        self.restarts = dice.choice([0, 20, 20])
        self.hubs = dice.sample(range(self.hosts), min(self.hosts, dice.randint(1, 2)))
        self.salt = dice.randrange(1, 1 << 20)
        self.arguments = dict(words=dice.choice([10, 3000, 30000]), every=dice.choice([0, 3, 5]), set_up_us=dice.choice([0, 0, 100000]),
                              tail_us=dice.choice([0, 0, 100000]))
        self.faults = [self._draw(dice, dice.choice(MOMENTS))]
        if self.faults[0].moment == "saved":  # the library's own interval is longer than the job
            self.arguments["every"] = self.arguments["every"] or 4
        if dice.random() < 0.35:
            self.faults.append(self._draw(dice, dice.choice(["fault", "fault", "fault", "started", "started", "joined", "restored", "result"])))

    @staticmethod
    def _draw(dice: random.Random, moment: str) -> Fault:
        longest = dice.choice({"launch": [0.05, 0.7], "fault": [0.02, 0.5, 4]}.get(moment, [0, 0.005, 0.03, 0.1]))
        return Fault(dice.choice(dice.choice(FAMILIES)), moment, round(dice.uniform(0, longest), 4), round(dice.uniform(0.2, dice.choice([3, 7])), 2))

    def __str__(self) -> str:
        return str(vars(self))

    def struck(self, *kinds: str) -> set[int]:
        return {machine for fault in self.faults if fault.kind in kinds for machine in fault.machines}

    def keeps_majority(self) -> bool:
        """Whether most votes are left, whichever spares have one."""
        lost = self.struck(*LOSSES) | self.signalled_twice()
        return not lost or 2 * len(lost) < self.hosts - len(self.struck("drain", *NOTICES) - lost)

    def signalled_twice(self) -> set[int]:
        """A second signal does not wait for the host's vote and shards to pass on."""
        notices = Counter(machine for fault in self.faults if fault.kind in NOTICES for machine in fault.machines)
        return {machine for machine, count in notices.items() if count > 1}

    def must_succeed(self, is_timed: bool) -> bool:
        faults = [fault for fault in self.faults if fault.machines]
        if any(fault.kind in LOSSES + NOTICES and not fault.after_meeting for fault in faults):
            return False
        if not self.restarts:
            return all(fault.kind == "drain" or is_timed and fault.kind in PAUSES and fault.seconds <= 1.5 for fault in faults)
        return self.keeps_majority() and len(self.struck("drain", *LOSSES, *NOTICES)) < self.hosts or not self.struck(*LOSSES, *NOTICES)


class Saboteur:
    """Carries out faults, and ends each pause and cut when its time is up."""

    def __init__(self, job: SiteJob, dice: random.Random):
        self.job, self.dice = job, dice
        self._timers: list[threading.Timer] = []
        self._cuts: list[str] = []
        self._cutting = threading.Lock()
        self._off: list[int] = []

    def strike(self, fault: Fault, since: int) -> None:
        job, history = self.job, self.job.history
        if fault.moment not in ("launch", "fault"):
            which = self.dice.randint(1, job.ranks)
            history.wait(lambda: len(history.of(fault.moment, since)) >= which or not job.running(), f"the event '{fault.moment}'")
        time.sleep(fault.delay)
        ranks = {event.rank: event for event in history.of("started")}
        busy = [event.machine for event in ranks.values() if event.machine in job.running()]
        if not (candidates := 3 * busy + job.running()) or fault.kind.endswith("rank") and not ranks:
            return
        machine = self.dice.choice(sorted(candidates))
        pids = [job.launchers[machine].process.pid]
        if fault.kind.endswith("rank"):
            victim = ranks[self.dice.choice(sorted(ranks))]
            machine, pids = victim.machine, [int(victim.text)]
        elif fault.kind in ("pause host", "shutdown"):
            pids = job.processes([machine])
        fault.machines, fault.after_meeting = [machine], len(ranks) == job.ranks
        self._apply(fault, machine, pids)
        history.note("fault", fault)

    def _apply(self, fault: Fault, machine: int, pids: list[int]) -> None:
        if fault.kind in PAUSES:
            send_signal(pids, signal.SIGSTOP)
            self._later(fault.seconds, lambda: send_signal(pids, signal.SIGCONT))
        elif fault.kind in CUTS:
            self._cut(fault, machine)
        elif fault.kind == "drain":
            fault.machines = [self.dice.randrange(self.job.hosts)]
            self.job.start_drain(machine, fault.machines[0])
        elif fault.kind == "power off":
            self._off.append(machine)
            self.job.power_off([machine])
        elif fault.kind == "kill host":
            self.job.kill_all([machine])
        else:
            send_signal(pids, signal.SIGTERM if fault.kind in NOTICES else signal.SIGKILL)

    def _cut(self, fault: Fault, machine: int) -> None:
        network = self.job.network
        others = [each for each in self.job.launchers if each != machine] or [machine + 1]
        if fault.kind == "cut in two":
            fault.machines += self.dice.sample(others, self.dice.randint(0, len(others) // 2))
        near, far = [network[each] for each in fault.machines], [network[self.dice.choice(others)]] if fault.kind == "cut pair" else None
        matches = self.dice.sample([network.between(near, far), network.between(far, near)], 1 if fault.kind == "cut one way" else 2)

        def change(edit: Callable[[str], None]) -> None:
            with self._cutting:
                for match in matches:
                    edit(match)
                network.heal(*self._cuts)
        change(self._cuts.append)
        self._later(fault.seconds, lambda: change(self._cuts.remove))

    def _later(self, seconds: float, action: Callable[[], None]) -> None:
        self._timers.append(threading.Timer(seconds, action))
        self._timers[-1].start()

    def close(self) -> None:
        for timer in self._timers:
            timer.cancel()
            timer.join()
        if self._cuts:
            self.job.network.heal()
        for machine in self._off:
            self.job.power_on(machine)


def judge_restores(plan: Plan, job: SiteJob) -> None:
    """An incarnation restores one step, and none before the latest that an earlier one saw saved."""
    lost = len(plan.struck(*LOSSES) | plan.signalled_twice())
    restores = job.history.of("restored")
    expect(len({event[1:3] for event in restores}) == len(restores), f"a rank ran twice in one incarnation: {restores}")
    saved = None
    for incarnation, group in itertools.groupby(sorted(restores, key=lambda event: event.incarnation), lambda event: event.incarnation):
        steps = {event.step for event in group}
        expect(len(steps) == 1, f"incarnation {incarnation} restored the steps {steps}")
        if saved and min(steps) < saved.step:
            expect(lost > saved.hosts_lost, f"a saved step is lost: {saved}, and then step {steps}")
            expect("starting again from the initial state" in job.everything_said(), f"it went back in silence from {saved}")
            saved = None
        saved = max((event for event in job.history.of("saved") if event.incarnation == incarnation), key=lambda event: event.step, default=saved)


def judge_statuses(plan: Plan, job: SiteJob, is_timed: bool) -> str:
    """Follows "How a job ends" in docs/cluster.md, and returns how this one did."""
    finished = Counter(event.incarnation for event in job.history.of("done") if event.step == STEPS)
    is_written = plan.ranks in finished.values()
    statuses = {machine: launcher.process.returncode for machine, launcher in job.launchers.items()
                if not (plan.struck("drain") and launcher.process.returncode == 0 and launcher.out.endswith(" is drained\n"))}
    expect(is_written or 0 not in statuses.values(), f"status 0 with no results: {statuses}")
    for machine in plan.struck(*NOTICES) - plan.struck(*LOSSES):
        was_loading = statuses.get(machine) == -signal.SIGTERM and not job.has_logged(machine, "launched")
        expect(statuses.get(machine, 0) >= 0 or was_loading, f"a launcher has died of a signal: {statuses}")
    statuses = {machine: status for machine, status in statuses.items() if machine not in plan.struck(*LOSSES, *NOTICES)}
    expect(min(statuses.values(), default=0) >= 0, f"a launcher has crashed: {statuses}")

    # One that was out of touch at the end, or never found the job, cannot learn how it ended.
    out_of_touch = plan.struck(*CUTS, "pause launcher", "pause host")
    side = plan.struck("cut in two")
    may_have_majority = 2 * len(side) >= plan.hosts - len(plan.struck("drain", *LOSSES, *NOTICES))
    if may_have_majority and any(statuses.get(machine) == 0 for machine in side):  # the job may have ended on that side
        out_of_touch = set(statuses)

    def may_not_know(machine: int) -> bool:
        return machine in out_of_touch or not job.has_logged(machine, "met")
    informed = {status for machine, status in statuses.items() if status == 0 or not may_not_know(machine)}
    expect(len(informed) <= 1 or not plan.keeps_majority(), f"the launchers disagree: {statuses}")
    if plan.must_succeed(is_timed):
        expect(is_written and informed <= {0} and any(each.process.returncode == 0 for each in job.launchers.values()),
               f"it should have succeeded, and has {'' if is_written else 'no '}results: {statuses}")
    if not is_written:
        return "failed with no results"
    if 0 in informed or not informed:
        return "succeeded"
    if not plan.restarts and any(fault.kind == "pause rank" and fault.seconds > 2 for fault in plan.faults) and "paused for too long" in job.everything_said():
        return "failed by a long pause in its finalize"
    expect(plan.struck("kill rank", *LOSSES, *NOTICES), f"every rank exited with 0, and no launcher was ended, but the statuses are {statuses}")
    return "ended between its results and its exit"


def trial(seed: int, network: Network, folder: Path, options: argparse.Namespace, counts: Counter) -> None:
    dice = random.Random(seed)
    plan = Plan(dice)
    program = client(salt=plan.salt, steps=STEPS, step_us=20000, start_again=1, **plan.arguments)
    with contextlib.ExitStack() as stack:
        history = stack.enter_context(contextlib.closing(History(folder)))
        job = SiteJob(network, folder, history, plan.hosts, plan.ranks, plan.hubs, STARTUP_TIMEOUT="20s", REJOIN_TIMEOUT="20s")
        saboteur = stack.enter_context(contextlib.closing(Saboteur(job, dice)))
        stack.enter_context(job)
        stack.callback(lambda: history.note("plan", plan))
        if options.plant:
            job.prefix = ["sh", "-c", PLANTS[options.plant], "sh"]
        for machine in dice.sample(range(plan.hosts + plan.spares), plan.hosts + plan.spares):
            job.start_machine(machine, machine if machine < plan.hosts else None, ["--restarts", plan.restarts], program)
        for number, fault in enumerate(plan.faults):
            saboteur.strike(fault, len(history) if number else 0)
        counts.update(f"fault: {fault.kind}" if fault.machines else "faults that found no victim" for fault in plan.faults)
        counts.update([f"jobs with {sum(bool(fault.machines) for fault in plan.faults)} faults"])
        job.await_end(options.hang_seconds)
        check_answers(history[:history.note("end")], plan.salt, plan.ranks)
        judge_restores(plan, job)
        counts.update([judge_statuses(plan, job, options.timed), *["had to succeed"] * plan.must_succeed(options.timed)])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--timed", action="store_true", help="a pause of up to 1.5 s must fail nobody; this needs cores that are not starved")
    parser.add_argument("--hang-seconds", type=float, default=HANG_SECONDS, help="a job that lasts so long after its faults has hung")
    parser.add_argument("--plant", choices=PLANTS, help="break a promise on purpose, to test the judge")
    lanes.main(parser, trial, MOST_HOSTS + MOST_SPARES)
