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

    @classmethod
    def load(cls, folders, skew=0.0):
        exits = [line for lines in records.read(folders, ".exits") for line in lines]
        return cls(*records.load(folders), exits, skew)

    def distinct_faults(self):
        """Each machine notes its own part of a fault. This leaves one note of each."""
        return [fault for before, fault in zip([None, *self.faults], self.faults) if not before
                or before["kind"] != fault["kind"] or before["machine"] == fault["machine"] or fault["at"] - before["at"] > 0.5]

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

    def hits(self, fault, process):
        born, replaced = self._lives[process]
        return (fault["machine"] == process.machine and (fault["whole"] or process.rank in fault["ranks"])
                and born <= fault["until"] and fault["at"] <= replaced)

    def harm(self, start, end):
        """The faults that may have ended an incarnation between the two times."""
        return [fault for fault in self.faults if fault["fails"] != "none"
                and fault["at"] - self.skew <= end and start <= fault["until"] + self.skew]

    def had_guests(self, process):
        """Whether its incarnation had any. Guests are moved on when their index has a holder."""
        return any((other.job, other.joined["incarnation"]) == (process.job, process.joined.get("incarnation"))
                   and other.joined["host"] != other.joined["current_host"] for other in self.members)
