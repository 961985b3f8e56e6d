"""Two hosts of a busy ring are cut from each other, and then the host that carries their traffic has a fault.

Another must take over. That may cost a restart only if the relay's own ranks failed, and never a strip too few or too many."""
import collections
import contextlib
import random
import re
import time

from harness import TimedOut, until
from ring.cluster import SETTLE_SECONDS, Cluster, Shape
from ring.judge import Judge
from ring.restarts import Fault

HARMLESS = ["resets", "cut_from_one_end", "short_pause"]
KINDS = [*HARMLESS, "lost_for_good", "reboot", "silent_reboot", "pause", "notice"]
STRIP_BYTES = 8192


def shape(draws: random.Random) -> Shape:
    hosts = draws.randint(5, 7)
    return Shape(hosts, draws.randint(hosts, hosts + 3), draws.randint(0, 1), settings={"HALYARD_MOVE_SLOW_HOSTS": "off"},
                 arguments={"input": 1, "directory": draws.random() < 0.5, "interval": 64, "pace_us": 3000})


def _sent_to_launchers(cluster: Cluster) -> collections.Counter:
    """By machine: the bytes that ranks of other machines have sent on their open connections to its launcher."""
    ends = []
    for machine in cluster.running():
        for line in cluster.network[machine].output("ss", "-tnipHO", "state", "established").splitlines():
            sent = re.search(r"bytes_acked:(\d+)", line)
            ends.append((machine, *line.split()[2:4], f"pid={cluster.launchers[machine].process.pid}," in line, int(sent[1]) if sent else 0))
    of_launchers = {(near, far): machine for machine, near, far, is_launcher, _ in ends if is_launcher}
    totals: collections.Counter = collections.Counter()
    for machine, near, far, is_launcher, sent in ends:
        if not is_launcher and of_launchers.get((far, near), machine) != machine:
            totals[of_launchers[far, near]] += sent
    return totals


def relays(cluster: Cluster) -> list[int]:
    """The machines that carry strips now, as the kernel sees it."""
    before = _sent_to_launchers(cluster)
    time.sleep(0.3)
    return sorted(machine for machine, sent in (_sent_to_launchers(cluster) - before).items() if sent > STRIP_BYTES)


def _await_relays(cluster: Cluster, wanted: bool) -> list[int]:
    looks = []
    with contextlib.suppress(TimedOut):
        until(lambda: looks.append(relays(cluster)) or bool(looks[-1]) == wanted, "the route to change", SETTLE_SECONDS)
    cluster.note("route", relays=looks[-1], is_cut=wanted)
    return looks[-1]


def _strike(cluster: Cluster, draws: random.Random, kind: str, relay: int, pair: list[int]) -> None:
    if kind == "resets":
        for _ in range(5):
            cluster.network[relay].reset_connections()
            time.sleep(draws.uniform(0, 0.3))
    elif kind == "cut_from_one_end":
        cluster.cut([relay], [draws.choice(pair)])
    elif kind == "short_pause":
        cluster.pause([relay], 1.3)
    elif kind == "lost_for_good":
        with cluster.noted("lost host", "all", [relay]):
            cluster.power_off([relay], silently=True)
            time.sleep(3)
    else:
        getattr(Fault(cluster, draws.random(), relay), kind)()


def deal(cluster: Cluster, draws: random.Random, kinds: list[str] | None = None) -> None:
    cluster.start_job(cluster.machines)
    for kind in kinds or [draws.choice(HARMLESS), draws.choice(KINDS[len(HARMLESS):])]:
        cluster.copy_disks()
        if not cluster.settle():
            return
        places = [process.first("placed")["machine"] for _, process in sorted(cluster.processes().items())]
        pair = draws.choice([[places[rank - 1], here] for rank, here in enumerate(places) if places[rank - 1] != here])
        ends = [[cluster.network[machine]] for machine in pair]
        cluster.lasting_cuts = [cluster.network.between(*way) for way in (ends, ends[::-1])]
        with cluster.noted(f"{kind} of a relay", "none", [], pair=pair, is_harmless=kind in HARMLESS):
            cluster.heal()
            if not cluster.settle() or not (found := _await_relays(cluster, True)):
                return
            _strike(cluster, draws, kind, draws.choice(found), pair)
            if not all(cluster.settle() for _ in range(5 if kind in HARMLESS else 1)):  # five take longer than any verdict
                return
        cluster.lasting_cuts = []
        cluster.heal()
        _await_relays(cluster, False)
    if cluster.settle():
        cluster.finish()


class LostRelaysJudge(Judge):
    def __init__(self, shape: Shape, processes: list, notes: list[dict]) -> None:
        super().__init__(shape, processes, notes)
        self.faults = [fault for fault in self.faults if fault["kind"] != "route"]

    def checks(self) -> tuple:
        return *super().checks(), self.routes, self.others_take_over

    def routes(self) -> None:
        for route in self.noted("route"):
            self.seen["relays found at work" if route["is_cut"] else "returns to the direct route"] += 1
            self.require(bool(route["relays"]) == route["is_cut"], "Route", f"the strips took the wrong way: {route}")

    def others_take_over(self) -> None:
        self.require(not self.noted("stalled", "refused", "ended"), "No hang", "the job stopped")
        for fault in (each for each in self.faults if each.get("is_harmless")):
            errors = [error for _, error in self.each("told", "gave up") if fault["at"] < error["at"] < fault["until"]]
            was_starved = any(fault["at"] < note["until"] and note["at"] < fault["until"] for note in self.noted("starved"))
            self.require(not errors or was_starved, "No false failure", f"{fault} led to {errors[:1]}")
