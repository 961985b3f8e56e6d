"""Judges the stencil clients' records. It needs only the files, gathered from any number of machines."""
import collections
import itertools
import json
import math

import records
from findings import Findings
from stencil.history import LINGER, History

ANSWER = 3.0
HEALTHY_GAP = 5.0  # the longest that a job on healthy hosts may stand still, though it has lost a process
RECOVERY_GAP = 15.0  # the same from the end of any other fault
PEER_FAILED = 1
START, MEMORY, DIRECTORY, LOST = range(4)


class Judge(Findings):
    def __init__(self, history, spares=0):
        super().__init__()
        self.history, self.spares = history, spares

    def verdict(self, *checks):
        """Judges the data, and then makes the checks that are given, or all the rest."""
        for check in (self.data, self.restores, self.holders, *(checks or (
                self.saved, self.drains, self.takeovers, self.answers, self.disturbances, self.stalls, self.endings,
                self.exit_statuses))):
            check()
        faults = collections.Counter(fault["kind"] for fault in self.history.distinct_faults())
        return {"ranks": sum(map(len, self.history.groups)), "faults": faults, **self.summary()}

    def each(self, *kinds):
        return ((process, event) for process in self.history.processes for event in process.all(*kinds))

    def epochs(self):
        return ((group, epoch) for group, epochs in self.history.groups.items() for epoch in epochs)

    def successive_epochs(self):
        return ((group, *pair) for group, epochs in self.history.groups.items() for pair in itertools.pairwise(epochs))

    def data(self):
        for process, wrong in self.each("wrong"):
            self.require(False, wrong["promise"], f"{process} saw {wrong}")
        for group, epoch in self.epochs():
            stretches = collections.defaultdict(list)
            for stretch in epoch.all("stepped"):
                stretches[stretch["steps"]].append(stretch)
                self.seen.update(exchanges=stretch["exchanges"], values=stretch["values"])
            for steps, lines in stretches.items():
                balance = sum(line["sent"] - line["got"] for line in lines) % 2**32
                self.require(len(lines) < len(group) or balance == 0, "Exact",
                             f"the strips before step {steps} of epoch {epoch.number} are not those that were sent")
        for process in self.history.processes:
            for stretch in process.all("stepped")[-1:]:
                self.seen.update(dict(zip(("compressible bytes", "compressed bytes", "refetched"), stretch["codec"])))

    def restores(self):
        """Every member gets one step, and a state that some epoch of its group really reached."""
        for process, restored in self.each("restored"):
            self.seen["restores"] += restored["step"] > 0
            self.require(restored["whole"] and restored["state"][0] == restored["step"], "Saved",
                         f"{process} was given a state that is not whole: {restored}")
        for group, epoch in self.epochs():
            given = {(line["step"], line["origin"], *line["state"]) for line in epoch.all("restored")}
            self.require(len(given) == 1, "Saved", f"the members of epoch {epoch.number} were given {given}")
            step, author, lineage = epoch.restored["state"]
            self.seen[f"epochs from {('the start', 'memory', 'a directory', 'a loss')[epoch.restored['origin']]}"] += 1
            for earlier in (other for other in self.history.groups[group] if other.number == author):
                first, _, inherited = earlier.restored["state"]
                self.require(lineage == (inherited + author * (step - first)) % 2**64, "Saved",
                             f"epoch {epoch.number} began with a state that was never computed")

    def within_level(self, save, end):
        """Whether the machines that failed between the save and `end` are few enough."""
        return len({fault["machine"] for fault in self.history.harm(save["at"], end)
                    if fault["whole"] and fault["fails"] != "moved"}) <= save["hosts_lost"]

    def saved(self):
        for epochs in self.history.groups.values():
            saves = []  # since the group last had to go back
            for epoch in epochs:
                step, latest = epoch.restored["step"], max(saves, key=lambda save: (save["step"], save["at"]), default=None)
                promised = max((save["step"] for save in saves if save["in_directory"]), default=0)
                if latest and latest["job"] == epoch.job and (epoch.restored["origin"] != LOST or self.within_level(latest, epoch.began)):
                    promised = latest["step"]
                elif latest:
                    self.seen["restores beyond the level"] += 1
                self.require(step >= promised, "Saved",
                             f"epoch {epoch.number} began with {epoch.restored}, though step {promised} was saved")
                self.require(epoch.restored["origin"] != START or not latest or latest["step"] == 0, "Saved",
                             f"epoch {epoch.number} was told that nothing had been saved")
                saves = [save for save in saves if save["step"] <= step]
                saves += [save | {"job": epoch.job} for save in epoch.all("saved")]
                self.seen["saves"] += len({save["step"] for save in epoch.all("saved")})

    def holders(self):
        names = collections.Counter((process.job, str(process)) for process in self.history.members)
        for name, count in names.items():
            self.require(count == 1, "Spares", f"{count} processes joined as {name}")
        for process in self.history.members:
            successor, stretches = self.history.successor(process), process.all("stepped")
            if successor and stretches and successor.job == process.job:
                self.seen["replaced processes"] += 1
                self.require(stretches[-1]["began"] <= successor.joined["at"] + self.history.skew, "Fencing",
                             f"{process} made a step after {successor} had joined")
        for _, epoch in self.epochs():
            holders = {(share.restored["host"], share.process.machine) for share in epoch.shares}
            self.require(len(holders) == len(dict(holders)), "Spares",
                         f"two machines held one index in epoch {epoch.number}: {sorted(holders)}")
            self.seen["epochs with guests"] += any(s.restored["host"] != s.process.joined["host"] for s in epoch.shares)

    def drains(self):
        for _, before, after in self.successive_epochs():
            faults = [fault for fault in self.history.harm(before.began, after.began)
                      if fault["at"] > before.began or fault["fails"] in ("any", "moved")]
            if faults and all(fault["fails"] == "moved" for fault in faults):
                self.seen["resumptions after a drain"] += 1
                begun = max([line["begun"] for line in before.all("stopped")]
                            + [line["steps"] for line in before.all("stepped")], default=0)
                self.require(after.restored["step"] >= begun, "Drain",
                             f"epoch {after.number} went back to step {after.restored['step']} from {begun}")

    def takeovers(self):
        """One host is lost, in a calm, while a spare is free. With few spares, that also shows that hosts come back."""
        for fault in self.history.faults:
            others = [other for other in self.history.faults
                      if other is not fault and other["at"] < fault["until"] and fault["at"] < other["until"] + 1]
            if fault["kind"] not in ("lost host", "killed launcher") or not fault["ranks"] or others or not self.spares:
                continue
            started = [process for process in self.history.processes if process.rank in fault["ranks"]
                       and fault["at"] < process.started < fault["until"]]
            self.require(len({process.machine for process in started}) == 1
                         and {process.rank for process in started} == set(fault["ranks"]), "Spares",
                         f"{[(process.rank, process.machine) for process in started]} were started after {fault}")
            self.measure("takeover", max((process.started for process in started), default=math.inf) - fault["at"])

    def answers(self):
        for fault in (fault for fault in self.history.faults if fault["fails"] == "all"):
            shares = [share for epochs in self.history.groups.values()
                      for epoch in [epoch for epoch in epochs if epoch.began < fault["at"]][-1:] for share in epoch.shares]
            if any(self.history.hits(fault, share.process) for share in shares):
                for share in shares:
                    self.answer(fault, share)

    def answer(self, fault, share):
        """It is owed to each member that was at work, and was not itself killed, stopped or moved."""
        start, process = fault["at"], share.process
        told = min((line["at"] for line in share.all("told")), default=math.inf)
        own = [other for other in self.history.faults if self.history.hits(other, process)
               and other["at"] < min(start + ANSWER, told) and other["until"] > share.restored["at"]]
        at_work = share.all("running")[0]["at"] < start < min(told, self.history.replaced_at(process))
        if not at_work or not all(other.get("cut") for other in own):
            return
        self.measure("answer when cut off" if own else "answer", told - start)
        self.require(told <= start + ANSWER + self.history.skew, "Answer",
                     f"{process} was told {told - start:.2f} s after {fault}")

    def disturbances(self):
        """A fault must explain each error, and each process that ended without one."""
        for process, told in self.each("told", "gave up"):
            self.require(told["status"] == PEER_FAILED, "Recover", f"{process} got {told}")
            self.require(self.history.harm(process.started - LINGER, told["at"]) or self.history.had_guests(process),
                         "No false failure", f"{process} got {told}")
        for process in self.history.members:
            if process.first("running") and not process.all("told", "finished"):
                last = process.events[-1]["at"]
                self.require(any(self.history.hits(fault, process) and fault["fails"] != "none"
                                 and last <= fault["until"] + 2 * LINGER for fault in self.history.faults),
                             "No false failure", f"{process} on machine {process.machine} ended with {process.events[-2:]}")

    def stalls(self):
        for group, epochs in self.history.groups.items():
            times = sorted(line["at"] for epoch in epochs for line in epoch.all("stepped"))
            for start, end in itertools.pairwise(times):
                if end - start > 0.5:
                    self.stall(group, start, end)

    def stall(self, group, start, end):
        faults = self.history.harm(start - 0.5, end)
        healthy = all(not fault["whole"] for fault in faults)
        since = max([start] + [fault["until"] for fault in faults if fault["until"] < end or healthy]
                    + [end for fault in faults if fault["until"] >= end])
        name = "stall" if not faults else "stall after a rank's fault" if healthy else "stall after a host's fault"
        self.measure(name, end - since)
        self.require(end - since <= (HEALTHY_GAP if healthy else RECOVERY_GAP), "Recover",
                     f"the group of rank {group[0]} stood still from {start} to {end}, after {faults[-1:]}")

    def endings(self):
        finished = {process.rank for process, line in self.each("finished") if line["status"] == 0}
        self.require(self.history.groups, "Recover", "no group ever ran")
        for group in self.history.groups:
            self.require(set(group) <= finished, "Recover", f"ranks {sorted(set(group) - finished)} did not finish")

    def exit_statuses(self):
        for line in self.history.exits:
            self.seen["exit statuses"] += line["expected"] is not None
            self.require(line["expected"] in (None, line["status"]), "Exit status", line)


def report(folders, spares, skew=0.0):
    """Prints the verdict, and returns an exit status."""
    verdict = Judge(History.load(folders, skew), spares).verdict()
    verdict["violations"] += records.crashes(folders)
    print(*verdict["violations"][:40], json.dumps(verdict | {"violations": len(verdict["violations"])}), sep="\n")
    return 1 if verdict["violations"] else 0
