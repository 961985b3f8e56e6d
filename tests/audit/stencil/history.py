"""Arranges the stencil clients' records by group and epoch, and says which faults bear on which."""
import collections
import math

import records

LINGER = 3.0  # how long after its end a fault may still be answered


class Share:
    """One member's part of an epoch: its events from one restore to the next."""

    def __init__(self, process, events):
        self.process, self.events, self.restored = process, events, events[0]

    def all(self, kind):
        return [event for event in self.events if event["event"] == kind]


class Epoch:
    """One attempt of a group."""

    def __init__(self, number):
        self.number, self.shares = number, []

    restored = property(lambda self: self.shares[0].restored)
    began = property(lambda self: min(share.restored["at"] for share in self.shares))
    job = property(lambda self: self.shares[0].process.job)

    def all(self, kind):
        return [event for share in self.shares for event in share.all(kind)]


def shares_of(process):
    starts = [place for place, event in enumerate(process.events) if event["event"] == "restored"]
    return [Share(process, process.events[start:end]) for start, end in zip(starts, [*starts[1:], None])]


class History:
    def __init__(self, processes, faults, exits, skew=0.0):
        self.processes, self.faults, self.exits, self.skew = processes, faults, exits, skew
        epochs = collections.defaultdict(dict)
        for process in processes:
            placed = process.first("placed") or {"machine": None, "job": None}
            process.machine, process.job = placed["machine"], placed["job"]
            process.group = tuple(process.joined.get("ranks", ()))
            for share in shares_of(process):
                for running in share.all("running"):
                    epochs[process.group].setdefault(running["epoch"], Epoch(running["epoch"])).shares.append(share)
        self.groups = {group: [found[number] for number in sorted(found)] for group, found in epochs.items()}
        self.members = [process for process in processes if process.joined]
        self._lives = {process: (process.started, self._replaced(process)) for process in processes}
        self._groups_hit = {id(fault): self._find_groups_hit(fault) for fault in faults}

    @classmethod
    def load(cls, folders, skew=0.0):
        exits = [line for lines in records.read(folders, ".exits") for line in lines]
        return cls(*records.load(folders), exits, skew)

    def distinct_faults(self):
        """Each machine notes its own part of a fault. This leaves one note of each."""
        return [fault for before, fault in zip([None, *self.faults], self.faults) if not before
                or before["kind"] != fault["kind"] or before["machine"] == fault["machine"] or fault["at"] - before["at"] > 0.5]

    def keep_only(self, ranks):
        """Forgets the other groups."""
        self.processes = [process for process in self.processes if process.rank in ranks]
        self.members = [process for process in self.members if process.rank in ranks]
        self.groups = {group: epochs for group, epochs in self.groups.items() if group[0] in ranks}

    def successor(self, process):
        """The next process to join with its rank."""
        return min((other for other in self.members if other.rank == process.rank and other is not process
                    and other.joined["at"] > process.joined.get("at", process.started)),
                   key=lambda other: other.joined["at"], default=None)

    def _replaced(self, process):
        successor = self.successor(process)
        return successor.joined["at"] if successor else math.inf

    def replaced_at(self, process):
        return self._lives[process][1]

    def was_a_guest(self, process):
        """It came to a machine that ran another index's ranks. Guests are moved on when their index has a holder."""
        return any(other.machine == process.machine and other.joined["host"] != process.joined["host"]
                   and other.started < process.started < self.replaced_at(other) and not any(
                       self.hits(fault, other) and fault["whole"] and fault["at"] < process.started
                       and fault["fails"] in ("all", "moved", "job") for fault in self.faults)
                   for other in self.members)

    def hits(self, fault, process):
        born, replaced = self._lives[process]
        return (fault["machine"] == process.machine and (fault["whole"] or process.rank in fault["ranks"])
                and born <= fault["until"] and fault["at"] <= replaced)

    def _find_groups_hit(self, fault):
        def groups_on(machine):
            ranks = {process.rank for process in self.processes if self.hits(fault | {"machine": machine}, process)}
            return {group for group in self.groups if set(group) & ranks}
        killed = set() if fault["whole"] else {group for group in self.groups if set(group) & set(fault["ranks"])}
        return killed | groups_on(fault["machine"]) & groups_on(fault.get("other", fault["machine"]))

    def hits_group(self, fault, group):
        """A cut between two machines bears only on a group that is on both."""
        return group in self._groups_hit[id(fault)]

    def harm(self, group, start, end):
        """The faults that may have broken the group between the two times."""
        return [fault for fault in self.faults if fault["fails"] != "none" and self.hits_group(fault, group)
                and fault["at"] - self.skew <= end and start <= fault["until"] + self.skew]
