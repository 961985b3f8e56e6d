"""Follows a window of steps backwards, from each wait to the strip that ended it, and says what the time on that path was."""
import collections
import itertools
import statistics
from typing import Any, Iterator, NamedTuple

from machines import Part, percentile

TICKS = 10  # in a millisecond
PACKING, SENDING, WAITING, UNPACKING = range(4)
FLIGHT, LATE = "a strip in flight", "a neighbour that had yet to send"


class Trace:
    """One rank's window. Each list has an entry for each step."""

    def __init__(self, part: Part, window: dict[str, Any]) -> None:
        self.part, self.rank, self.neighbours, self.last = part, window["rank"], window["neighbours"], window["last"]
        self.wall, self.processor, self.queued = ([[ticks / TICKS for ticks in column] for column in window["stages"][clock::3]] for clock in range(3))
        points = list(itertools.accumulate(itertools.chain(*zip(*self.wall)), initial=window["began"] / TICKS))
        self.began, self.packed, self.waiting, self.arrived = (points[stage::4] for stage in range(4))
        self.sent = [packed + ticks / TICKS for packed, ticks in zip(self.packed, window["sent"])]
        self.signalled = [arrived - ticks / TICKS for arrived, ticks in zip(self.arrived, window["signalled"])]

    def set_clock(self) -> None:
        for times in self.began, self.packed, self.waiting, self.arrived, self.sent, self.signalled:
            times[:] = [time - self.part.offset for time in times]


class Piece(NamedTuple):
    part: Part
    cause: str
    length: float


def set_clocks(traces: dict[int, Trace]) -> list[float]:
    """The quickest strip is taken to be as quick one way as the other. Returns the quickest strips' times between neighbouring machines."""
    quickest: dict[Part, dict[Part, float]] = collections.defaultdict(dict)
    for trace in traces.values():
        for sender in (traces[rank] for rank in trace.neighbours if traces[rank].part is not trace.part):
            least = min(arrived - packed for arrived, packed in zip(trace.arrived, sender.packed))
            quickest[trace.part][sender.part] = min(least, quickest[trace.part].get(sender.part, least))
    for _ in range(500):
        for part, others in quickest.items():
            part.offset = statistics.fmean(other.offset + (least - quickest[other][part]) / 2 for other, least in others.items())
    for trace in traces.values():
        trace.set_clock()
    return [least - part.offset + other.offset for part, others in quickest.items() for other, least in others.items()]


class Window:
    def __init__(self, parts: list[Part]) -> None:
        self.traces = {window["rank"]: Trace(part, window) for part in parts for window in part.data["windows"]}
        for trace in self.traces.values():  # a machine's file may be missing
            trace.last = [trace.neighbours[index] if index >= 0 and trace.neighbours[index] in self.traces else -1 for index in trace.last]
            trace.neighbours = [rank for rank in trace.neighbours if rank in self.traces]
        self.steps = min(len(trace.packed) for trace in self.traces.values())
        self.quickest = set_clocks(self.traces)

    def last_strip(self, trace: Trace, step: int) -> tuple[Trace, float]:
        """Who sent the strip that ended a wait, and when. That is the rank itself, if it had no need to wait."""
        came, sender, left = trace.waiting[step], trace, trace.waiting[step]
        has_slept = trace.wall[WAITING][step] - trace.processor[WAITING][step] - trace.queued[WAITING][step] > 0.15
        if trace.last[step] >= 0 and trace.signalled[step] > came:
            other = self.traces[trace.last[step]]
            if has_slept or other.packed[step] > came:
                came, sender, left = trace.signalled[step], other, other.packed[step]
        for other in (self.traces[rank] for rank in trace.neighbours):
            if other.part is trace.part and other.sent[step] > came:
                came, sender, left = other.sent[step], other, other.sent[step]
        return sender, min(left, trace.arrived[step])

    @staticmethod
    def own_work(trace: Trace, stage: int, step: int, length: float) -> Iterator[Piece]:
        """A rank that is neither running nor queued, outside a wait, has had its core taken from the machine."""
        wall, processor, queued = (clock[stage][step] for clock in (trace.wall, trace.processor, trace.queued))
        for cause, time in ("running", processor), ("queued behind other threads", queued), ("stolen while running", wall - processor - queued):
            yield Piece(trace.part, cause, time * length / wall if wall else 0)

    @staticmethod
    def passage(sender: Trace, receiver: Trace, step: int, left: float) -> Iterator[Piece]:
        """From a strip's leaving to the end of the wait. What the receiver's clocks do not explain is put down to the end that lost more time."""
        arrived = receiver.arrived[step]
        running = min(receiver.processor[WAITING][step], arrived - left)
        queued = min(receiver.queued[WAITING][step], arrived - left - running)
        yield Piece(receiver.part, "running", running)
        yield Piece(receiver.part, "queued behind other threads", queued)
        part = max(sender.part, receiver.part, key=lambda part: part.stolen.between(left + part.offset - 50, arrived + part.offset + 50))
        yield Piece(part, "stolen while running" if sender.part is receiver.part else FLIGHT, arrived - left - running - queued)

    def path(self) -> Iterator[Piece]:
        trace = max(self.traces.values(), key=lambda trace: trace.arrived[self.steps - 1])
        for step in range(self.steps - 1, 0, -1):
            sender, left = self.last_strip(trace, step)
            yield from self.passage(sender, trace, step, left)
            trace = sender
            yield from self.own_work(trace, SENDING, step, left - trace.packed[step])
            yield from self.own_work(trace, PACKING, step, trace.wall[PACKING][step])
            yield from self.own_work(trace, UNPACKING, step - 1, trace.wall[UNPACKING][step - 1])

    def rank_times(self, trace: Trace) -> collections.Counter:
        """What a rank's mean step consists of."""
        times: collections.Counter = collections.Counter()
        neighbours = [self.traces[rank] for rank in trace.neighbours]
        for step in range(self.steps):
            all_sent = max(other.sent[step] if other.part is trace.part else other.packed[step] for other in neighbours)
            asleep = trace.wall[WAITING][step] - trace.processor[WAITING][step] - trace.queued[WAITING][step]
            late = min(max(all_sent - trace.waiting[step], 0), asleep)
            times[LATE] += late
            times[FLIGHT] += asleep - late
        for stage in range(4):
            wall, processor, queued = (sum(clock[stage][:self.steps]) for clock in (trace.wall, trace.processor, trace.queued))
            times["running"] += processor
            times["queued behind other threads"] += queued
            times["stolen while running"] += (wall - processor - queued) * (stage != WAITING)
        return collections.Counter({cause: time / self.steps for cause, time in times.items()})

    def finishes(self) -> list[float]:
        """When 50%, 90% and all of the machines have had a step's strips, from when the first had: the medians over the steps."""
        machines = collections.defaultdict(list)
        for trace in self.traces.values():
            machines[trace.part].append(trace.arrived)
        by_step = zip(*([max(times) for times in zip(*ranks)] for ranks in machines.values()))
        rows = [[percentile(times, share) - min(times) for share in (0.5, 0.9, 1)] for times in by_step]
        return [statistics.median(column) for column in zip(*rows)]
