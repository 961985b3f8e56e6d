"""Judges the audit's records against the promises. It needs only the files, gathered from any number of machines."""
import argparse
import collections
import json
import math
import signal
import sys

import records
from findings import Findings

ANSWER = 3.0
NEXT_CALL = 0.5  # for a process that was not in a call when the answer came
GRACE = 0.1  # what a quiet that fails gives the living
PEER_FAILED = 1
EXITED, UNREACHABLE, UNCONFIRMED = 1, 4, 8


class Judge(Findings):
    def __init__(self, processes, faults, skew=0.0):
        super().__init__()
        self.processes, self.faults, self.skew = processes, faults, skew
        self.members = [process for process in processes if process.joined]
        self.harmful = [fault for fault in faults if fault["fails"] != "none"]
        self.full_links = [fault for fault in faults if fault["kind"] == "full link"]
        self.teams = {tuple(process.joined["ranks"]) for process in self.members}
        self.by_incarnation = collections.defaultdict(list)
        for process in self.members:
            self.by_incarnation[process.joined["incarnation"]].append(process)
        self.named = {}
        for process, told in self.each("told"):
            went_out = any(0 <= out["at"] - told["at"] <= ANSWER for out in process.all("out"))
            if EXITED <= told["cause"] <= UNREACHABLE or (told["cause"] == UNCONFIRMED and not went_out):
                who = told["rank"], told["incarnation"]
                self.named[who] = min(told["at"], self.named.get(who, math.inf))
        self.ends = {process: self.end_of(process) for process in processes}

    def verdict(self):
        for check in (self.data, self.answers, self.slow_puts, self.doomed, self.false_failures, self.stickiness,
                      self.fencing, self.progress, self.incarnations, self.failed_quiets, self.forks,
                      self.set_ups, self.links_were_full, self.recoveries, self.send_batches):
            check()
        return {"ranks": sum(map(len, self.teams)), "processes": len(self.processes),
                "faults": collections.Counter(fault["kind"] for fault in self.faults), **self.summary()}

    def each(self, *kinds):
        return ((process, event) for process in self.processes for event in process.all(*kinds))

    def end_of(self, process):
        """When there was first a sign that the process had failed."""
        incarnation = process.joined.get("incarnation", -1)
        signs = [event["at"] for event in process.all("out", "gave up")]
        signs += [other.joined["at"] for other in self.members if other.rank == process.rank
                  and other.joined["incarnation"] > incarnation and other.joined["at"] > process.started]
        return min(signs + [self.named.get((process.rank, incarnation), math.inf)])

    def hitting(self, ranks, start, end, faults=None):
        """The faults at these ranks that were in force at some time between the two."""
        return [fault for fault in (self.harmful if faults is None else faults) if set(ranks) & set(fault["ranks"])
                and fault["at"] - self.skew <= end and fault["until"] + self.skew >= start]

    def victims(self, fault):
        """Those that had worked with their team, and were still alive, when the fault began."""
        return [process for process in self.members if process.rank in fault["ranks"]
                and (process.first("running") or {"at": math.inf})["at"] < fault["at"] < self.ends[process] + self.skew]

    def data(self):
        for process, wrong in self.each("wrong"):
            self.require(False, wrong["promise"], f"{process} saw {wrong}")
        phases = collections.defaultdict(list)
        for process, phase in self.each("phase"):
            phases[tuple(process.joined["ranks"]), phase["epoch"], phase["number"]].append(phase)
            self.seen["puts"] += phase["puts"]
        for (team, epoch, number), pages in phases.items():
            if len(pages) < len(team):
                continue
            self.seen["phases"] += 1
            for promise in pages[0]["accounts"]:
                sent, got, checks = map(sum, zip(*(page["accounts"][promise] for page in pages)))
                self.seen[f"{promise} checks"] += checks
                self.require((sent - got) % 2**32 == 0, promise, f"phase {number} of {epoch} got what was not sent")

    def answers(self):
        """A failure ends the incarnation, so the members of every team are owed an answer."""
        for fault in (fault for fault in self.faults if fault["fails"] in ("all", "some")):
            hit = {victim.joined["incarnation"] for victim in self.victims(fault)}
            for process in self.members:
                if process.joined["incarnation"] in hit and self.ends[process] + self.skew > fault["at"]:
                    self.answer(fault, process)

    def answer(self, fault, process):
        start, state = fault["at"], process.state(fault["at"] - self.skew)["event"]
        own = self.hitting([process.rank], start, start + ANSWER)
        if state != "running" or not all(other.get("cut") for other in own):
            return
        earlier = self.hitting([process.rank], process.started, start)
        if process.events[-1]["at"] < start and any("kill" in other["kind"] for other in earlier):
            return  # It had been killed, and nobody had said so yet.
        error = process.first("told", fault["at"] - self.skew) or {"at": math.inf, "since": 0}
        told = error["at"]
        if told == math.inf and own and self.replaced_while_passive(process, max(each["until"] for each in own) + ANSWER):
            return
        busy = [(spell["began"], spell["at"]) for spell in process.all("computed", "was_passive", "forked")]
        if self.hitting(process.joined["ranks"], start, start, self.full_links):
            busy.append((start, error["since"]))  # Until then it was in calls that succeeded, to slow living ranks.
        self.in_time("answer when cut off" if own else "answer", fault, process, start, told, busy)
        for wait in process.all("waited"):
            if wait["began"] < fault["at"] < wait["at"]:
                name = "answer on another thread" if wait["status"] == PEER_FAILED else "relief of another thread"
                self.in_time(name, fault, process, start, wait["at"], [])

    def replaced_while_passive(self, process, deadline):
        """It made no call again, and another had started by the deadline. That counts from the cut's end, since nobody may
        replace a rank from the small side of a cut. A process that outlives its passive spell records that, and is timed."""
        return process.events[-1]["event"] == "passive" and any(
            other.rank == process.rank and process.started < other.started <= deadline for other in self.processes)

    def in_time(self, name, fault, process, start, told, busy):
        away = busy + [(pause["at"], pause["until"]) for pause in self.hitting([process.rank], start, told, self.faults)
                       if pause["kind"].endswith("short pause")]
        back = max([end for began, end in away if began < start + ANSWER and start < end <= told], default=0)
        if back + NEXT_CALL > start + ANSWER:
            self.measure("answer at the next call", told - back)
        else:
            self.measure(name, told - start)
        self.require(told <= max(start + ANSWER + self.skew, back + NEXT_CALL), "Answer",
                     f"{process} had its {name} {told - start:.2f} s after {fault}")

    def slow_puts(self):
        for process, put in self.each("slow put"):
            # A zombie host's fault is noted as the signal is sent. A put can begin just after, before its thread has stopped.
            zombie = any(fault["kind"] == "zombie host" and process.started < fault["at"]
                        for fault in self.hitting([process.rank], put["began"] - NEXT_CALL, put["at"]))
            if self.hitting([put["rank"], process.rank], put["began"], put["at"], self.full_links):
                self.put_behind_a_full_link(process, put)
            elif not zombie and not self.hitting([process.rank], put["began"], put["at"], self.faults):
                self.measure("blocked put", put["at"] - put["began"])
                self.require(put["at"] - put["began"] <= ANSWER, "Answer", f"{process} had a {put}")

    def put_behind_a_full_link(self, process, put):
        """It may take any time, unless its target fails."""
        self.measure("put behind a full link", put["at"] - put["began"])
        for fault in self.hitting([put["rank"]], put["began"], put["at"]):
            if fault["fails"] == "all" and process.rank not in fault["ranks"]:
                self.require(put["at"] <= max(fault["at"] + ANSWER + self.skew, put["began"] + NEXT_CALL), "Answer",
                             f"{process} had a {put} during {fault}")

    def doomed(self):
        for fault in (fault for fault in self.faults if fault["fails"] == "all"):
            for victim in self.victims(fault):
                late = [phase for phase in victim.all("phase") if phase["at"] > fault.get("in_place", fault["at"]) + NEXT_CALL]
                # It may have been stopped between the end of a phase and the note of that.
                self.require(len(late) <= 1 and not victim.first("finished"), "Fencing", f"{victim} carried on after {fault}")
        names = collections.Counter(map(str, self.members))
        for name, count in names.items():
            self.require(count == 1, "Fencing", f"{count} processes joined as {name}")

    def explains(self, ranks, start, end):
        return any(fault["fails"] == "all" or end <= fault["until"] + ANSWER + self.skew for fault in self.hitting(ranks, start, end))

    def outlasted_the_closing(self, process) -> bool:
        """A call that still waits half a second after a restart has begun takes its process out of the job."""
        members = self.by_incarnation[process.joined["incarnation"]]
        closed = min((told["at"] for each in members for told in each.all("told")), default=math.inf)
        told = process.first("told")
        return bool(told) and told["rank"] != process.rank and NEXT_CALL - 0.1 <= told["at"] - closed <= 2 * NEXT_CALL

    def false_failures(self):
        """Only a fault ends an incarnation. A process is blamed, or is out, only if it was hit or had already been told."""
        for number, members in self.by_incarnation.items():
            began = min(process.started for process in members)
            end = min([told["at"] for process in members for told in process.all("told")] + [self.ends[each] for each in members])
            self.seen["incarnations"] += 1
            self.require(end == math.inf or self.explains(sum(self.teams, ()), began, end), "No false failure",
                         f"incarnation {number} ended at {end} with no fault to explain it")
        for process in self.members:
            self.require(self.ends[process] < math.inf or process.first("finished"), "Recover",
                         f"{process} neither finished nor was replaced")
            blamed = self.named.get((process.rank, process.joined["incarnation"]), math.inf)
            told = (process.first("told") or {"at": math.inf})["at"]
            if blamed + self.skew < told or process.first("out") and not self.outlasted_the_closing(process):
                self.seen["failed processes"] += 1
                self.require(self.explains([process.rank], process.started, min(blamed, told)), "No false failure",
                             f"{process} failed at {min(blamed, told)} with no fault to explain it")
        for process, error in self.each("gave up"):
            # One that cannot reach the job, or whose place is taken, is right to give up.
            excused = not process.joined and self.hitting([process.rank], process.started - ANSWER, error["at"])
            self.require(excused, "Recover", f"{process} gave up: {error}")

    def stickiness(self):
        for process, tried in self.each("tried"):
            self.seen["calls to the failed"] += len(tried["statuses"])
            self.require(set(tried["statuses"]) == {PEER_FAILED}, "Stickiness", f"{process} {tried}")

    def fencing(self):
        for process, area in self.each("fenced"):
            self.seen["fenced areas"] += 1
            self.require(area["when_told"] == area["now"], "Fencing", f"{process} was written to: {area}")

    def has_lost_its_waker(self, process, spell: dict) -> bool:
        """Another team's failure restarts this one too, and a member that has been told of it wakes nobody."""
        return any(told["at"] < spell["began"] + NEXT_CALL for each in self.by_incarnation[process.joined["incarnation"]]
                   if each.rank in process.joined["ranks"] for told in each.all("told"))

    def progress(self):
        for process, spell in self.each("was_passive"):
            if self.has_lost_its_waker(process, spell):
                continue
            if not self.hitting(process.joined["ranks"], spell["began"] - ANSWER, spell["at"], self.faults):
                self.measure("long passive spell", spell["at"] - spell["began"])
                self.require(spell["woken"], "Progress", f"nothing reached {process} in {spell}")

    def incarnations(self):
        """No process works with one of another incarnation."""
        for process, running in self.each("running"):
            self.require(set(running["incarnations"]) <= {process.joined["incarnation"]}, "Fencing", f"{process} had {running}")

    def failed_quiets(self):
        """One that fails does not wait for the living, and its buffers are never touched again."""
        for process, quiet in self.each("quieted"):
            self.require(quiet["status"] == PEER_FAILED or not quiet["unanswered"], "Quiet", f"{process} {quiet}")
            if quiet["status"] != PEER_FAILED:
                continue
            self.seen["replies that a failed quiet gave up"] += quiet["unanswered"]
            self.seen["contexts destroyed by a failed quiet"] += quiet["destroyed"]
            own = self.hitting([process.rank], quiet["began"] - NEXT_CALL, quiet["at"], self.faults)
            if all(fault.get("cut") or fault in self.full_links for fault in own):
                latest = self.latest_harm(process, quiet["began"], quiet["at"])
                self.measure("failed quiet", quiet["at"] - max(quiet["began"], latest))
                self.require(quiet["at"] <= max(latest + ANSWER + self.skew, quiet["began"] + GRACE + NEXT_CALL),
                             "Answer", f"{process} {quiet}")
        for process, buffers in self.each("inspected"):
            self.seen["buffers given back"] += 1
            self.require(buffers["when_given_back"] == buffers["now"], "Quiet", f"{process} had its buffers touched")
            self.require(not buffers["gets_cut_short"], "Quiet", f"{process} lost another thread's blocking get")
        for process, awaited in self.each("awaited"):
            self.seen["puts awaited after a failed quiet"] += awaited["landed"]
            self.require(not awaited["missing"], "Quiet", f"{process} {awaited}")

    def latest_harm(self, process, began, ended):
        """When the newest fault that a call may have met began. A partial cut counts from the call's first fragment."""
        return max((max(fault["at"], began) if fault["fails"] == "some" and began < fault["until"] else fault["at"]
                    for fault in self.hitting(process.joined["ranks"], 0, ended)), default=0)

    def forks(self):
        for process, fork in self.each("forked"):
            self.seen["forks of a process that is out" if fork["out"] else "forks"] += 1
            killed = fork["child"] == signal.SIGKILL and self.hitting([process.rank], process.started, fork["at"])
            self.require(fork["kept"] and (fork["child"] == 0 or killed), "Variables", f"{process} {fork}")
        self.seen["views of a neighbour's variables"] = sum(process.joined["direct"] for process in self.members)

    def set_ups(self):
        """A member that fails during the set-up must be reported like any other."""
        for fault in (fault for fault in self.faults if fault.get("in_set_up")):
            for process in self.processes:
                if process.started < fault["at"] and process.rank not in fault["ranks"]:
                    told = (process.first("told") or {"at": math.inf})["at"]
                    self.in_time("answer in a set-up", fault, process, fault["at"], told, [])

    def links_were_full(self):
        for link in self.full_links:
            self.require(link.get("lost") != 0, "The audit", f"no packet was lost in {link}")

    def recoveries(self):
        self.require(self.seen["phases"], "Recover", "no phase was finished")
        for rank in (rank for team in self.teams for rank in team):
            self.require(any(p.first("finished") for p in self.members if p.rank == rank), "Recover",
                         f"rank {rank} did not finish")
        self.seen["retransmits"] = sum(finished["retransmits"] for _, finished in self.each("finished"))
        for team in self.teams:
            epochs = {event["epoch"]: event["at"] for process, event in self.each("running") if process.rank in team}
            for at in sorted(epochs.values())[1:]:
                ends = [min(fault["until"], at) for fault in self.faults if fault["at"] < at]
                self.measure("recovery", at - max(ends, default=at))

    def send_batches(self):
        """No promise, but it shows which way the strips went."""
        for process in self.members:
            sends = max((phase.get("batched_sends", 0) for phase in process.all("phase")), default=0)
            self.seen["sends in batches"] += sends
            self.seen["sends in batches after a restart"] += sends * (process.joined["incarnation"] > 0)


def report(folders, skew=0.0):
    """Prints the verdict, and returns an exit status."""
    verdict = Judge(*records.load(folders), skew).verdict()
    verdict["violations"] += records.crashes(folders)
    print(*verdict["violations"][:40], json.dumps(verdict | {"violations": len(verdict["violations"])}), sep="\n")
    return 1 if verdict["violations"] else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+")
    parser.add_argument("--skew", type=float, default=0, help="how far the machines' clocks may differ, in seconds")
    sys.exit(report(**vars(parser.parse_args())))
