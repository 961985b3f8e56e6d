"""Judges one trial of the ring client, across all its jobs. It reads only the trial's folder."""
import collections
import itertools
import json
import math
import pathlib

import records
from faults import LONGEST_HARMLESS_PAUSE
from findings import Findings
from ring.cluster import Shape
from stencil.history import shares_of

ANSWER = 3.0
NEXT_CALL = 0.5  # for a process that was itself stopped when the answer was due
PEER_FAILED = 1
EXITED, SILENT, PAUSED, UNREACHABLE, UNCONFIRMED = 1, 2, 3, 4, 8
START, MEMORY, DIRECTORY, LOST = range(4)
OUTCOMES = ("settled", "stalled", "refused", "ended")
NOT_FAULTS = (*OUTCOMES, "end", "foreign files", "job killed", "another run", "starved")


def neighbours_of(process):
    place = process.group.index(process.rank)
    return process.group[place - 1], process.group[(place + 1) % len(process.group)]


def right_state(run, process, step):
    """See value_of in ring_client/ring.cc."""
    values = sum(run * 1000 + rank + 1 for rank in neighbours_of(process))
    return [run, process.rank, step, values * step * (step + 1) // 2]


def leaves_a_majority(faults):
    """Whether most of the launchers were untouched. Votes belong to hosts and spares, whatever ranks they run."""
    launchers = set(faults[0].get("launchers", ())) if faults else set()
    lost = launchers & {machine for fault in faults for machine in fault["machines"]}
    return not lost or 2 * len(lost) < len(launchers)


class Judge(Findings):
    def __init__(self, shape, processes, notes):
        super().__init__()
        self.shape, self.run, self.notes = shape, shape.arguments.get("input"), notes
        self.has_directory = shape.arguments.get("directory")
        for process in processes:
            placed = process.first("placed") or {"machine": None, "job": None}
            process.machine, process.job = placed["machine"], placed["job"]
            process.group = tuple(process.joined.get("ranks", ())) or range(process.joined.get("world", 0))
        other_run = {note["job"] for note in self.noted("another run")}
        self.processes = [process for process in processes if process.job not in other_run]
        self.members = [process for process in self.processes if process.joined]
        self.first_members = {(process.job, process.joined["incarnation"]): process
                              for process in sorted(self.members, key=lambda each: -each.joined["at"])}
        self.faults = [note for note in notes if note["kind"] not in NOT_FAULTS]

    @classmethod
    def load(cls, folder):
        return cls(Shape(**json.loads((pathlib.Path(folder) / "shape.json").read_text())), *records.load([folder]))

    def checks(self):
        return (self.data, self.states, self.one_side, self.partitions, self.blame, self.answers, self.survivors_are_told,
                self.saved, self.survival, self.moves, self.foreign_files, self.endings, self.statuses)

    def verdict(self):
        for check in self.checks():
            check()
        return {"faults": collections.Counter(fault["kind"] for fault in self.faults), **self.summary()}

    def each(self, *kinds):
        return ((process, event) for process in self.processes for event in process.all(*kinds))

    def noted(self, *kinds):
        return [note for note in self.notes if note["kind"] in kinds]

    def data(self):
        for process, wrong in self.each("wrong"):
            self.require(False, wrong["promise"], f"{process} saw {wrong}")

    def states(self):
        for process, line in self.each("restored", "result"):
            self.seen[f"states {'restored' if line['event'] == 'restored' else 'written as results'}"] += 1
            step = line.get("step", self.shape.arguments.get("steps", line["state"][2]))
            self.require(line["whole"] and line["state"] == right_state(self.run, process, step),
                         "Right state", f"{process} of job {process.job} has a torn or foreign state: {line}")
        self.seen["strips"] = 2 * sum(line["steps"] for process in self.members for share in shares_of(process)
                                      for line in share.all("stepped")[-1:])

    def successor(self, process):
        """The first process to join a later incarnation."""
        return min((other for (job, incarnation), other in self.first_members.items()
                    if job == process.job and incarnation > process.joined["incarnation"]),
                   key=lambda other: other.joined["at"], default=None)

    def one_side(self):
        """No process acts once any other has joined a later incarnation."""
        for name, count in collections.Counter((process.job, str(process)) for process in self.members).items():
            self.require(count == 1, "One side", f"{count} processes joined as {name}")
        for process in self.members:
            acts = process.all("acted", "stepped")
            if successor := self.successor(process):
                self.seen["replaced processes"] += 1
                replaced = successor.joined["at"]
                late = [act for act in acts if act["began"] > replaced or self.woke_into(process, act, replaced)]
                self.require(not late, "One side", f"{process} acted {len(late)} times after {successor} had joined at "
                                                   f"{replaced}: {late[:1]}")

    def partitions(self):
        """From 3 s after a partition is complete, only a side with most of the launchers acts."""
        for cut in (fault for fault in self.faults if "isolated" in fault):
            self.seen["partitions"] += 1
            acting = {process.machine in cut["machines"]: str(process) for process, act in self.each("acted", "stepped")
                      if cut["isolated"] + ANSWER < act["began"] < cut["healed"]}
            for is_inside, process in acting.items():
                side = [machine for machine in cut["launchers"] if (machine in cut["machines"]) == is_inside]
                self.require(2 * len(side) > len(cut["launchers"]), "One side", f"{process} acted during {cut}")

    def woke_into(self, process, act, replaced):
        """The wait was for a strip that was sent while its caller was stopped, so it returned after the pause."""
        return any(process.pid in pause["paused"] and pause["in_place"] < act.get("sent", 0) and replaced < pause["woken"]
                   for pause in self.noted("pause"))

    def blame(self):
        """A process that an error names as failed has failed. If that is not confirmed, it or the caller has."""
        def lives_on(process, at):
            return any(act["began"] > at for act in process.all("acted"))

        by_name = {(process.job, process.rank, process.joined["incarnation"]): process for process in self.members}
        for process, error in self.each("told", "gave up"):
            named = by_name.get((process.job, error["rank"], error["incarnation"]))
            if named and named.started > error["at"]:
                continue  # it has the number of a start in which no rank's halyard_init returned, and the error is of that start
            if named and error["status"] == PEER_FAILED and EXITED <= error["cause"] <= UNREACHABLE:
                self.seen["errors that name a process"] += 1
                self.require(not lives_on(named, error["at"] + ANSWER), "Blame",
                             f"{process} was told of {named}, which lived on: {error}")
            if named and error["status"] == PEER_FAILED and error["cause"] == UNCONFIRMED:
                self.seen["errors that are not confirmed"] += 1
                self.seen["of those, naming a process that lived on"] += lives_on(named, error["at"] + 2 * ANSWER)
                self.require(not all(lives_on(each, error["at"] + 2 * ANSWER) for each in (process, named)), "Blame",
                             f"{process} was told of {named}, and both lived on: {error}")

    def answers(self):
        """Each call that a fault held up is timed from that fault, or from its own start if that was well after."""
        harmful = [fault for fault in self.faults if fault["fails"] in ("all", "any")]
        for process in self.members:
            for began, returned in self.calls_of(process):
                met = [fault for fault in harmful if fault["at"] < returned and began < fault["until"] + 0.5]
                if not met or self.was_moving(began, returned):
                    continue
                start = met[0]["at"] if began < met[0]["at"] + 0.2 else began
                woken = max([pause["until"] for pause in self.noted("pause")
                             if process.pid in pause["paused"] and pause["at"] < returned], default=0)
                if any(note["at"] < returned and start < note["until"] for note in self.noted("starved")):
                    self.seen["answers not timed, on a starved machine"] += 1
                elif woken + NEXT_CALL > start + ANSWER:
                    self.require(returned <= woken + NEXT_CALL, "Answer",
                                 f"{process} was told {returned - woken:.2f} s after it woke at {woken}")
                else:
                    involved = max(start, self.involved_at(process, met, returned))
                    self.measure("answer" if involved < start + 0.1 else "answer by way of a neighbour", returned - start)
                    self.require(returned <= min(involved, start + ANSWER) + ANSWER, "Answer",
                                 f"{process} was held for {returned - start:.2f} s from {start}")

    def survivors_are_told(self):
        """A process that no fault hit sees its error before it is ended."""
        ends = {note["job"] for note in self.noted("end")}
        for process in (each for each in self.members if each.first("running") and (each.job in ends or self.successor(each))):
            was_hit = any(fault["fails"] != "none" and process.started < fault["until"]
                          and (process.rank in fault["ranks"] or process.machine in fault["machines"]) for fault in self.faults)
            self.require(was_hit or process.all("told", "gave up", "worked") or self.noted("starved"), "Answer",
                         f"{process} was ended without an error, after {process.events[-1]}")

    def involved_at(self, process, faults, returned):
        """When the faults first hit a wait that lists its neighbours: they failed one of the three, came between them,
        or left them with no majority. Until then it has 3 s more, from when its neighbours were to be told."""
        if not self.shape.arguments.get("neighbours"):
            return 0
        three = {process.rank, *neighbours_of(process)}
        times = [fault["at"] for fault in faults if fault["fails"] == "all" and three & set(fault["ranks"])]
        for at, machines in (side for fault in faults for side in fault.get("sides", [])):
            places = {each.rank: each.machine in machines for each in self.processes if each.started < at}
            sides = {places.get(rank) for rank in three}
            is_minority = 2 * sum(place in sides for place in places.values()) <= self.shape.ranks
            times += [at] * (len(sides) > 1 or is_minority and not process.first("restored", returned))
        return min(times, default=math.inf)

    @staticmethod
    def calls_of(process):
        """Those that failed or were slow, and one that the process was still in when it was last heard of."""
        calls = [(told["since"], told["returned"]) for told in process.all("told")]
        calls += [(line["began"], line["at"]) for line in process.all("stepped") if line["at"] - line["began"] > 2]
        last = process.all("stepped", "running", "told", "worked")[-1:]
        if last and last[0]["event"] in ("stepped", "running") and process.events[-1]["at"] > last[0]["at"] + ANSWER:
            calls.append((last[0]["at"] + 0.3, process.events[-1]["at"]))  # only every eighth step is recorded
        return calls

    def was_moving(self, start, end):
        return any(fault["fails"] == "moved" and fault["at"] < end and start < fault["until"] for fault in self.faults)

    def attempts(self):
        """By group: the members' shares of each attempt, in order, through all jobs."""
        found = collections.defaultdict(lambda: collections.defaultdict(list))
        for process in self.members:
            for share in shares_of(process):
                for running in share.all("running"):
                    found[process.group][running["epoch"]].append(share)
        return {group: [epochs[number] for number in sorted(epochs)] for group, epochs in found.items()}

    def since_calm(self, at):
        """The faults between the last time that the job had settled, and `at`."""
        calm = max([note["at"] for note in self.noted("settled") if note["at"] < at], default=0)
        return [fault for fault in self.faults if calm <= fault["at"] < at]

    def is_within_level(self, group, at):
        """Whether the hosts that were lost since the last calm are as few as the group's checkpoint was said to survive.
        One that is drained, or given notice, hands its shards over first."""
        faults = [fault for fault in self.since_calm(at) if fault["fails"] in ("all", "any") and fault["machines"]]
        if not faults:
            return True
        before = [save for process in self.members if process.group == group
                  for save in process.all("saved") if save["at"] < faults[0]["at"]]
        lost = {machine for fault in faults for machine in fault["machines"]}
        return bool(before) and len(lost) <= max(before, key=lambda save: save["at"])["hosts_lost"]

    def went_back_aloud(self, restored: dict, saved_step: int) -> bool:
        """Whether local disks had lost more files than the level allows, and a warning named both steps."""
        had_cause = any(fault.get("unreadable") or fault.get("beyond") for fault in self.since_calm(restored["at"]))
        outcome = next((note for note in self.noted(*OUTCOMES) if note["at"] > restored["at"]), {})
        return self.shape.has_local_disks and had_cause and any(
            lost >= saved_step and taken == restored["step"] for lost, taken in outcome.get("went_back", []))

    def saved(self):
        """Follows each group's newest saved step from job to job."""
        for group, attempts in self.attempts().items():
            in_memory = on_disk = job = None
            for shares in attempts:
                restored, this_job = shares[0].restored, shares[0].process.job
                given = {(share.restored["step"], share.restored["origin"]) for share in shares}
                self.require(len(given) == 1, "Saved", f"the members of {group} were given {given} at {restored['at']}")
                is_within = self.is_within_level(group, restored["at"])
                floors = [in_memory] * ((is_within or restored["origin"] != LOST) and this_job == job)
                floors += [on_disk] * (is_within or self.shape.shared or this_job != job)
                floor = max([step for step in floors if step is not None], default=0)
                if in_memory is not None:
                    self.seen["restores in a new job" if this_job != job else
                              f"restores {'within' if is_within else 'beyond'} the level"] += 1
                self.require(restored["step"] >= floor or self.went_back_aloud(restored, floor), "Saved",
                             f"{group} of job {this_job} went back from the saved step {floor}: {restored}")
                self.require(restored["origin"] != START or not (on_disk if this_job != job else in_memory), "Saved",
                             f"{group} of job {this_job} was told at {restored['at']} that nothing had been saved")
                saves = [save for share in shares for save in share.all("saved")]
                self.seen["saves"] += len({save["step"] for save in saves})
                job, in_memory = this_job, max([save["step"] for save in saves], default=restored["step"])
                on_disk = max([save["step"] for save in saves if save["in_directory"]],
                              default=on_disk and min(on_disk, restored["step"]))

    def survival(self):
        """A job that stops must have had a reason. Its checkpoint must not go with it, after losses within the level."""
        for outcome in self.noted("stalled", "refused", "ended"):
            faults = self.since_calm(outcome["at"])
            latest = [fault for fault in faults if fault["kind"] == "resumption"][-1:]
            if latest:
                self.seen["resumptions that were refused"] += 1
                self.require(latest[0]["foreign"] or latest[0].get("unreadable") or latest[0].get("beyond"), "Resume",
                             f"the job was {outcome['kind']} after {latest}")
                self.require(outcome["kind"] != "stalled", "No hang", f"the job stalled after {latest}")
                continue
            self.seen["jobs that stopped"] += 1
            gone = [fault for fault in faults if fault["kind"] == "lost host"]  # a host that is cut off or paused comes back
            is_within = not gone or self.shape.shared or all(self.is_within_level(group, outcome["at"]) for group in self.attempts())
            if any(fault["kind"].endswith("in a storm") for fault in faults):
                continue
            if leaves_a_majority(gone):
                self.require(not is_within, "Recover", f"the job was {outcome['kind']} at {outcome['at']} after {faults}")
            else:
                self.require(not is_within or self.has_directory, "Saved",
                             f"the checkpoint was lost with its job, within its level, after {faults}")

    def moves(self):
        """What Halyard chooses to do costs no step, and a pause of 1.5 s costs no process."""
        for group, attempts in self.attempts().items():
            for before, after in itertools.pairwise(attempts):
                restored = after[0].restored
                faults = self.since_calm(restored["at"])
                if before[0].process.job != after[0].process.job or not faults:
                    continue
                if all(fault["kind"] == "drain" or fault["kind"].startswith("return") for fault in faults):
                    self.seen["resumptions after a move"] += 1
                    reached = max([line["step"] for share in before for line in share.all("stopped") + share.all("stepped")],
                                  default=0)
                    self.require(restored["step"] >= reached or any(share.all("worked") for share in before), "Drain",
                                 f"{group} went back from step {reached} to {restored} after {faults}")
                harmless = all(fault["kind"] == "pause" and fault["until"] - fault["at"] < LONGEST_HARMLESS_PAUSE
                               for fault in faults)
                had_guests = any(share.restored["host"] != self.shape.host_of(share.process.rank) for share in before)
                self.require(not harmless or had_guests or self.noted("starved"), "No false failure",
                             f"{group} broke after {faults}")
        for move in self.noted("drain", "notice"):
            self.seen["drains that were refused"] += sum(bool(status) for status in move.get("statuses", []))
            self.require(None not in move.get("statuses", []) + move.get("exits", []), "No hang", f"{move} did not end")
            if move["kind"] == "drain":
                self.require(not any(move.get("exits", [])), "Exit status", f"a drained launcher failed: {move}")

    def foreign_files(self):
        for note in self.noted("foreign files"):
            self.seen["foreign files"] += note["given"]
            self.require(not note["missing"], "Foreign files", f"another run's files were deleted: {note}")
        for note in self.noted("second job"):
            self.require(not note["ran"], "Foreign files", f"a second job ran on the first one's files: {note}")

    def endings(self):
        for end in self.noted("end"):
            self.seen["jobs"] += 1
            self.require(all(each["status"] is not None for each in end["launchers"]), "No hang",
                         f"launchers never ended: {end['launchers']}")
            self.require(not end["left"] or any(each["status"] is None for each in end["launchers"]), "No process left",
                         f"{end['left']} outlived the launchers")

    def statuses(self):
        for end in self.noted("end"):
            self.statuses_at(end)

    def statuses_at(self, end):
        """A launcher that the fault took out of the job may say anything, unless all that are left say 0. A spare that
        ran nothing may never have found the job."""
        faults = self.since_calm(math.inf)
        written = {process.rank for process, _ in self.each("result") if process.job == end["job"]}
        is_done = len(written) == self.shape.ranks
        hit = {machine for fault in faults if fault["fails"] != "none" for machine in fault["machines"]}
        used = {process.machine for process in self.processes if process.job == end["job"]}
        drained = {machine for fault in faults if fault["kind"] == "drain"
                   for machine, status in zip(fault["machines"], fault["statuses"]) if status == 0}
        ended = [each for each in end["launchers"] if each["status"] is not None]
        inside = {each["status"] for each in ended if each["machine"] in used - hit}
        every = {each["status"] for each in ended if each["machine"] not in drained}
        self.seen["exit statuses"] += len(ended)
        self.seen["jobs that did their work"] += is_done
        facts = f"{len(written)} of {self.shape.ranks} results, {end['launchers']}, after {faults}"
        self.require(is_done or (0 not in every and (every or not ended)), "False success", facts)
        self.require(len(inside) <= 1, "Same status", facts)
        if all(fault["fails"] == "none" or fault["kind"] == "drain" for fault in faults) and not self.noted("starved"):
            self.require(is_done and inside <= {0}, "False failure", facts)
        elif self.can_be_survived(faults):
            self.seen["faults that had to be survived"] += 1
            self.require(is_done, "Recover", facts)

    def can_be_survived(self, faults):
        return self.shape.restarts and leaves_a_majority(faults)
