"""One long computation for each seed, and random events of an operator's life.

No saved step may be lost within the losses that were reported with it, no foreign state restored, and no job go back in silence."""
import argparse
import contextlib
import itertools
import random
import re
import signal
import time
from collections import Counter
from pathlib import Path
from typing import Optional

import lanes
from disks import Disk
from harness import Network, TimedOut, expect, send_signal, until
from site_job import Event, History, SiteJob, check_answers, client

MOST_HOSTS, MACHINES = 8, 11
WARNING = "go(es|ing) back to step|a later checkpoint may be on the others"
PLANTS = ("erased-disks", "foreign-state", "silence")


class Life:
    """Between two rounds of events the disks are sound, and the job has saved on the machines that it then has."""

    def __init__(self, dice: random.Random, network: Network, folder: Path, stack: contextlib.ExitStack, counts: Counter, plant: Optional[str]):
        self.dice, self.network, self.folder, self.stack, self.counts, self.plant = dice, network, folder, stack, counts, plant
        self.history = stack.enter_context(contextlib.closing(History(folder)))
        self.storage = "local disks" if plant else dice.choice(5 * ["local disks"] + ["shared store", "program's directory", "memory"])
        self.hosts = MOST_HOSTS if plant else dice.randint(3 if self.storage == "memory" else 1, MOST_HOSTS)
        self.ranks = self.hosts + dice.choice([0, 0, 1, 3])
        self.salt = dice.randrange(1, 1 << 20)
        self.arguments = dict(words=dice.choice([10, 3000, 9000]), every=dice.choice([2, 5]), set_up_us=dice.choice([0, 0, 500000]),
                              step_us=60000, stop=folder / "stop")
        self.numbers = itertools.count(1)
        self.shared = None if self.storage == "local disks" else self.new_disk()
        self.disks: dict[int, Disk] = {}  # of the job's machines
        self.old_disks: list[Disk] = []
        self.foreign_disks: list[Disk] = []
        self.troubled: list[Disk] = []
        self.may_lose = 0  # of the hosts that the latest save reported; below 0, this round has gone beyond the promise
        self.judged = self.saved_step = self.durable_step = 0
        self.job: SiteJob

    def count(self, kind: str, details: object = "") -> None:
        self.counts.update(["events", f"event: {kind}"])
        self.history.note("event", f"{kind} {details}")

    def new_disk(self) -> Disk:
        return self.stack.enter_context(contextlib.closing(Disk(self.folder, f"disk{next(self.numbers)}")))

    def other_disk(self, *kinds: str) -> tuple[str, Disk]:
        shelves = {"old": self.old_disks, "foreign": self.foreign_disks}
        if self.shared:
            return "no", self.shared
        kind = self.dice.choice(["empty", *(each for each in 2 * kinds if shelves[each])])
        return kind, self.new_disk() if kind == "empty" else shelves[kind].pop(self.dice.randrange(len(shelves[kind])))

    def launch(self, disks: list[Disk], salt: int, hidden_input: int = 0) -> None:
        """The first disks go to the hosts and the others to spares, on any machines."""
        machines = self.dice.sample(range(MACHINES), MACHINES)
        folder = self.folder / f"job{next(self.numbers)}"
        folder.mkdir()
        self.job = SiteJob(self.network, folder, self.history, self.hosts, self.ranks, machines, STARTUP_TIMEOUT="15s", REJOIN_TIMEOUT="15s")
        self.stack.enter_context(self.job)
        self.job.environment |= Disk.environment_for(self.folder) | {"INPUT": str(hidden_input)}
        self.program = client(salt=salt, **self.arguments, **({"directory": disks[0].path} if self.storage == "program's directory" else {}))
        self.disks = {}
        self.began = self.history.note("launch", f"{folder.name} {dict(zip(machines, disks))}")
        for index, disk in reversed(list(enumerate(disks))):
            self.start_machine(machines[index], index if index < self.hosts else None, disk)

    def start_machine(self, machine: int, index: Optional[int], disk: Disk) -> None:
        self.disks[machine] = disk
        store = ["--checkpoint-dir", disk.path] * (self.storage in ("local disks", "shared store"))
        self.job.start_machine(machine, index, ["--restarts", 3, "--notice", "15s", *store], self.program)

    def retire(self, machines: list[int]) -> None:
        self.old_disks += [self.disks.pop(machine) for machine in machines]
        if all(disk.fails_reads() for disk in self.disks.values()):
            self.may_lose = -1

    def busy_machines(self) -> list[int]:
        return sorted(set({event.rank: event.machine for event in self.history.of("started", self.began)}.values()) & set(self.disks))

    def await_saves(self, durable: bool) -> Optional[Event]:
        """Returns a save that began after this call, or None if the job has ended."""
        since = self.history.note("waiting")

        def saves() -> list[Event]:
            return [event for event in self.history.of("saved", since) if event.rank == 0 and (event.in_directory or not durable)]
        self.history.wait(lambda: len(saves()) >= 3 or not self.job.running(), "a save")
        return saves()[-1] if self.job.running() else None

    def finish(self) -> None:
        running = self.job.running()
        self.arguments["stop"].touch()
        self.job.await_end()
        self.arguments["stop"].unlink()
        statuses = {machine: self.job.launchers[machine].process.returncode for machine in running}
        expect(set(statuses.values()) == {0}, f"the job did not end well: {statuses}")

    def run_foreign_job(self) -> None:
        """It has another description, or the very same command and an input that only its state shows."""
        self.judge()
        disks = [self.new_disk() for _ in range(self.hosts)]
        self.launch(disks, self.salt + self.dice.choice([0, 1, 1]), hidden_input=next(self.numbers))
        expect(self.await_saves(durable=True), "the foreign job has failed")
        self.job.kill_all(list(self.disks))
        self.foreign_disks += disks
        self.judged = self.history.note("foreign-end")

    def judge(self) -> None:
        events = self.history[self.judged:(end := self.history.note("judged"))]
        self.judged = end
        check_answers(events, self.salt, self.ranks)
        for event in events:
            if event.kind == "launch":
                self.saved_step = self.durable_step
            elif event.kind == "saved":
                self.saved_step = max(self.saved_step, event.step)
                self.durable_step = max(self.durable_step, event.step * event.in_directory)
            elif event.kind == "restored":
                self.counts["restores checked"] += 1
                if event.step < self.saved_step:
                    expect(self.may_lose < 0, f"the saved step {self.saved_step} is lost: {event}")
                    said = "" if self.plant == "silence" else self.job.everything_said()
                    expect(re.search(WARNING, said), f"it went back in silence from step {self.saved_step}: {event}")
                    self.counts["went back with a warning"] += 1
                    self.saved_step, self.durable_step = event.step, min(self.durable_step, event.step)

    def fill_disks(self) -> None:
        self.troubled = [self.disks[machine] for machine in self.some(self.busy_machines(), self.dice.choice([1, 1, MACHINES]))]
        self.count("full disk", self.troubled)
        for disk in self.troubled:
            disk.fill(self.dice.choice([0, 0, 4096, 50000]))

    def fail_reads(self) -> None:
        self.troubled = [self.disks[self.dice.choice(self.busy_machines())]]
        self.count("read errors", self.troubled)
        self.troubled[0].fail_reads()
        self.may_lose -= MACHINES if self.shared else 1

    def mend_disks(self) -> None:
        self.history.note("mended", self.troubled)
        while self.troubled:
            self.troubled.pop().mend()

    def some(self, machines: list[int], most: int) -> list[int]:
        return self.dice.sample(machines, self.dice.randint(1, max(1, min(most, len(machines)))))

    def add_spares(self) -> None:
        for machine in self.some(sorted(set(range(MACHINES)) - set(self.disks)), self.hosts + 1 - len(self.disks)):
            kind, disk = self.other_disk("old", "foreign")
            self.count(f"spare with {kind} disk", f"{machine} {disk}")
            self.start_machine(machine, None, disk)
        self.await_members()

    def await_members(self) -> None:
        until(lambda: all(self.job.has_logged(machine, "met") for machine in self.job.running()), "the spares to join", interval=0.05)

    def drain(self) -> None:
        index = self.dice.randrange(self.hosts)
        command = self.job.start_drain(self.dice.choice(sorted(self.disks)), index)
        with contextlib.suppress(TimedOut):
            command.wait(3)
        if not command.exited:  # it may be waiting for a disk
            self.mend_disks()
        if command.wait() == 0:
            self.count("drain", index)
            self.retire(until(lambda: sorted(set(self.disks) - set(self.job.running())), "the drained launcher's exit"))
        else:
            expect(self.may_lose < 0 or "no machine holds that index" in command.out, f"a drain has failed: {command.out}")

    def signal_machines(self, kind: str, machines: list[int], longest_gap: float) -> None:
        for machine in machines:
            send_signal(self.job.processes([machine]) if kind == "shutdown" else [self.job.launchers[machine].process.pid], signal.SIGTERM)
            time.sleep(self.dice.uniform(0, longest_gap))
        statuses = {machine: self.job.launchers[machine].wait() for machine in machines}
        expect(set(statuses.values()) == {128 + signal.SIGTERM} or self.may_lose < 0, f"wrong statuses after a notice: {statuses}")

    def give_notice(self) -> None:
        kind, machines = self.dice.choice(["notice", "shutdown"]), self.some(sorted(self.disks), min(len(self.disks) - 1, self.dice.choice([1, 3, 7])))
        self.count(kind, machines)
        self.signal_machines(kind, machines, self.dice.choice([0, 0.05, 1]))
        self.retire(machines)

    def kill_rank(self) -> None:
        victim = self.dice.choice(self.history.of("started")[-self.ranks:])
        self.count("kill of a rank", victim.rank)
        send_signal([int(victim.text)], signal.SIGKILL)

    def lose_hosts(self) -> None:
        machines = self.some(self.busy_machines(), self.may_lose)
        self.count("loss of hosts", machines)
        self.may_lose -= len(machines)
        self.job.power_off(machines)
        time.sleep(self.dice.choice([0, 1, 4]))
        for machine in machines:
            self.job.power_on(machine)
        self.retire(machines)

    def end_job(self) -> None:
        kind = self.dice.choice(["kill", "kill", "notice", "shutdown"])
        self.count(f"{kind} of the whole job")
        if kind == "kill":
            self.job.kill_all(list(self.disks))
        else:
            self.signal_machines(kind, self.job.running(), 0)
        self.job.await_end()
        self.judge()

    def resume(self, missing: int = 0) -> None:
        """The disks are shuffled, and so many are left behind, though never all that had ranks."""
        absent = self.dice.sample(self.busy_machines(), min(missing, len(self.busy_machines()) - 1)) if missing and not self.shared else []
        left_behind = [self.disks.pop(machine) for machine in absent]
        own = self.dice.sample(list(self.disks.values()), len(self.disks))
        self.may_lose -= len(absent)
        if not self.shared and self.hosts > 1 and self.dice.random() < 0.15:
            self.run_foreign_job()
        hosts = own[:self.hosts] + [self.other_disk("old")[1] for _ in range(self.hosts - len(own))]
        spares = own[self.hosts:] + [self.other_disk("old", "foreign")[1] for _ in range(self.dice.randint(0, 1 < self.hosts and len(own) < MACHINES))]
        self.count("resumption" + " with too few disks" * (bool(absent) and self.may_lose < 0), f"without {left_behind}")
        self.launch(self.dice.sample(hosts, len(hosts)) + spares, self.salt, hidden_input=int(self.plant == "foreign-state"))
        while self.may_lose >= 0 and not self.plant and self.dice.random() < 0.25:
            self.history.wait(lambda: self.history.of("started", self.began), "the ranks to start")
            time.sleep(self.dice.uniform(0, self.dice.choice([0.02, 0.2, 3])))
            self.end_job()
            self.launch(self.dice.sample(hosts, len(hosts)) + spares, self.salt)
        if self.await_saves(durable=False):
            self.old_disks += left_behind
        else:  # the next attempt is to have the right ones
            self.disks = dict(enumerate(own + left_behind))

    def end_and_resume(self) -> None:
        self.end_job()
        self.resume(self.dice.choice([0, max(0, self.may_lose), max(0, self.may_lose), self.dice.randint(self.hosts // 2, self.hosts)]))

    def end_in_a_move(self) -> None:
        machines = self.some(sorted(self.disks), len(self.disks) - 1)
        self.count("notice", machines)
        send_signal([self.job.launchers[machine].process.pid for machine in machines], signal.SIGTERM)
        time.sleep(self.dice.uniform(0, 0.5))
        self.count("kill of the whole job")
        self.job.kill_all(list(self.disks))
        self.job.await_end()
        self.retire([machine for machine in machines if self.job.launchers[machine].process.returncode > 0])
        self.resume()

    def break_promise(self) -> None:
        self.end_job()
        if self.plant != "foreign-state":
            for disk in self.disks.values():
                disk.erase()
        self.may_lose -= MACHINES * (self.plant == "silence")
        self.resume()

    def settle(self) -> None:
        """A job may fail only beyond the promise, and must then resume once it has all its disks, and they are sound."""
        if self.troubled and self.may_lose >= 0:
            self.await_saves(durable=False)
        elif self.troubled:
            time.sleep(self.dice.uniform(0, 3))
        self.mend_disks()
        while not (save := self.await_saves(durable=self.storage != "memory")):
            self.judge()
            expect(self.may_lose < 0, f"the job has failed: {self.history.of('error', self.began)[-1:]} {self.job.everything_said()[-600:]}")
            self.job.await_end()
            self.counts["failed beyond the promise"] += 1
            self.may_lose = 0
            self.resume()
        self.await_members()
        expect(set(self.job.running()) == set(self.disks), f"of the machines {sorted(self.disks)}, only {self.job.running()} are left")
        self.judge()
        self.may_lose = save.hosts_lost

    def play_round(self) -> None:
        dice, has_disks, machines = self.dice, self.storage != "memory", len(self.disks)
        if has_disks and dice.random() < 0.35:
            dice.choice([self.fill_disks, self.fail_reads])()
        time.sleep(dice.uniform(0, 1 if self.troubled else 0.3))
        weights = {self.add_spares: (self.hosts > 1 and machines < self.hosts + 2) * (8 if machines < self.hosts else 2),
                   self.drain: 3 * (machines > 1), self.give_notice: 4 * (machines > 1), self.kill_rank: 1,
                   self.lose_hosts: 2 * (self.may_lose > 0), self.end_and_resume: 4 * has_disks,
                   self.end_in_a_move: 2 * (has_disks and machines > 1 and not self.troubled)}
        [action] = dice.choices(list(weights), list(weights.values()))
        action()
        # A notice cannot wait for a disk, so the files of its machine may still be needed.
        may_end = action not in (self.end_and_resume, self.end_in_a_move) and not (self.troubled and action == self.give_notice)
        if has_disks and may_end and dice.random() < 0.25:
            time.sleep(dice.uniform(0, dice.choice([0, 0.05, 0.5])))
            self.end_job()
            self.resume()

    def live(self, events: int) -> None:
        self.history.note("plan", f"{self.storage}, {self.hosts} hosts, {self.ranks} ranks, {self.arguments}")
        self.counts[f"lives with {self.storage}"] += 1
        if not self.shared and self.hosts > 1 and not self.plant:
            self.run_foreign_job()
        self.launch([self.shared or self.new_disk() for _ in range(self.hosts)], self.salt)
        self.settle()
        while self.counts["events"] < events:
            self.break_promise() if self.plant else self.play_round()
            self.settle()
        self.finish()
        self.judge()
        expect(len({event.rank for event in self.history.of("result", self.began)}) == self.ranks, "status 0 with no results")


def trial(seed: int, network: Network, folder: Path, options: argparse.Namespace, counts: Counter) -> None:
    with contextlib.ExitStack() as stack:
        Life(random.Random(seed), network, folder, stack, counts, options.plant).live(options.events)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", type=int, default=12, help="the least number for each seed")
    parser.add_argument("--plant", choices=PLANTS, help="break a promise on purpose, to test the judge")
    lanes.main(parser, trial, MACHINES)
