#!/usr/bin/env python3
"""Says where the time of each run went, from the files that digest.py made on the machines, in the order of the hosts.

    table.py DIGEST.json.xz...
"""
import collections
import math
import re
import statistics
import sys

from critical_path import Window
from digest import BINS_IN_E
from machines import Part, percentile, read_runs

SHARES = 0.5, 0.9, 1
START = "launched met placement l_start i_enter l_arrived endpoints i_agent joined r_enter r_first_round r_loaded r_judged r_agreed stepping".split()
SAVE = "s_begin s_vote s_voted s_delivered s_spread s_saved".split()
THREADS = "ranks background tunnel launcher store recorder".split()
WORK = {  # the first that matches THREAD|FILE|FUNCTION
    "idle": r"^swapper.*(idle|halt|poll)",
    "the recorder": r"^(python|perf)",
    "the launcher and its store": r"^halyard",
    "the tunnel, and interrupts": r"^(?!rank )",
    "the ranks' background threads": r"^rank halyard-(?!seismic)",
    "the ranks' system calls": r"\|\[kernel",
    "the cipher": r"libgcrypt|libcrypto|libsodium",
    "the codec": r"codec|rice|hwy|XXH|digest",
    "the program": r"\|halyard(-seismic)?\|",
    "copies": r"mem(cpy|move)|copy|libc\.so",
    "the rest of the library": "",
}


def show(name: str, values: list[float], unit: str = "", scale: float = 1) -> None:
    print(f"  {name:38}" + "".join(f"{percentile(values, share) * scale:10.2f}" for share in SHARES) + f" {unit:6} of {len(values)}")


def show_shares(title: str, counts: collections.Counter, steps: float = 0) -> None:
    print(f" {title}")
    for name, count in counts.most_common():
        print(f"  {name:38}{100 * count / counts.total():9.1f}%" + (f"{count / steps:9.2f} ms" if steps else ""))


def describe(part: Part, first: float, last: float) -> str:
    stolen, busy = (100 * sum(part.used(name, first, last) for name in names) / (last - first) / part.cores for names in (["stolen"], THREADS))
    return f"{part.name:5} stolen {stolen:3.0f}% busy {busy:3.0f}% {part.processor} {part.role()}"


def show_stages(title: str, parts: list[Part], kinds: list[str], since: float, first: float, last: float) -> None:
    print(f" {title}: seconds until half, 90% and all of the machines; and the last one")
    for kind in kinds:
        if ends := {part: times[-1] - since for part in parts if (times := part.times(kind, first, last))}:
            row = "".join(f"{percentile(ends.values(), share) / 1000:8.2f}" for share in SHARES)
            straggler = max(ends, key=ends.__getitem__)
            print(f"  {kind:14}{row} of {len(ends):4}  {describe(straggler, since - 500, since + max(ends[straggler], 0) + 500)}")


def show_machines(parts: list[Part], first: float, last: float, steps: float = 0) -> None:
    print(" Per cent of a machine's cores: the median machine, the 90th percentile, and the most")
    for name in *THREADS, "softirq", "stolen", "idle", "iowait", "tunnel_queued", "launcher_queued":
        show(name, [100 * part.used(name, first, last) / (last - first) / part.cores for part in parts])
    if steps:
        show("busy in a step", [sum(part.used(name, first, last) for name in THREADS) / steps for part in parts], "ms")
        for name in "sent_kb", "packets":
            show(name + " in a step", [part.used(name, first, last) / steps for part in parts])
    for role in "leader", "keeper":
        show(f"the {role}'s launcher, of one core", [100 * part.used("launcher", first, last) / (last - first) for part in parts if part.role() == role])


def show_use(parts: list[Part], spans: list[tuple[float, float]]) -> None:
    """The samples are a second apart, so a short span takes in some of its surroundings."""
    names = "user system softirq iowait stolen idle".split()
    rows = sorted(([sum(part.used(name, *span) for span in spans) for name in names] for part in parts), key=lambda row: -row[-1])
    rows = [row for row in rows if sum(row) > 0.9 * percentile(map(sum, rows), 0.5)]  # not the stopped ones
    for title, some in ("the idlest 90%", rows[:math.ceil(0.9 * len(rows))]), ("the busiest 1%", rows[-math.ceil(0.01 * len(rows)):]):
        totals = [sum(column) for column in zip(*some)]
        print(f"  {title}: " + ", ".join(f"{name} {100 * total / sum(totals):.0f}%" for name, total in zip(names, totals)))


def show_pace(parts: list[Part]) -> None:
    """A machine cannot step faster than its cores do the work. Those that were slowest in the first 20 s are left out in turn."""
    steady = [part for part in parts if len(part.series) == len(parts[0].series)]
    spans = [(first, sum(first <= time < first + 3000 for time in times))
             for times in steady[0].series for first in range(times[0] + 2000, times[-1] - 3000, 3000)]
    if len(spans) < 10 or len(steady[0].data["totals"]) > 1:  # variants took turns
        return
    needs = [[sum(part.used(name, first, first + 3000) for name in (*THREADS, "stolen")) / part.cores / steps for first, steps in spans]
             for part in steady]
    needs.sort(key=lambda row: -sum(row[:7]))
    print(f" A step took {statistics.fmean(3000 / steps for _, steps in spans[7:]):.1f} ms. A machine's busy and stolen time for each core was")
    for left_out in (count for count in (0, 1, 10, 50) if count < len(needs)):
        print(f"  {statistics.fmean(list(map(max, zip(*needs[left_out:])))[7:]):.1f} ms on the slowest of the moment, without {left_out}")
    print(f"  {statistics.fmean(list(map(statistics.median, zip(*needs)))[7:]):.1f} ms on the median one")


def show_profile(parts: list[Part]) -> None:
    kinds: collections.Counter = collections.Counter()
    for name, count in (entry for part in parts for entry in part.data.get("profile", ())):
        kinds[next(kind for kind, pattern in WORK.items() if re.search(pattern, name))] += count
    del kinds["idle"]
    show_shares(f"Busy time on {sum('profile' in part.data for part in parts)} profiled machines", kinds)


def show_steps(parts: list[Part]) -> None:
    for halo in sorted({halo for part in parts for halo in part.data["totals"]}):
        totals = [part.data["totals"][halo] for part in parts if halo in part.data["totals"]]
        bins = sum((collections.Counter({int(bin): count for bin, count in total["bins"].items()}) for total in totals), collections.Counter())
        ordered = sorted(bins.elements())
        figures = ", ".join(f"p{100 * share:g} {math.exp(ordered[int(share * len(ordered))] / BINS_IN_E) / 1000:.1f}" for share in (0.5, 0.9, 0.99, 0.999))
        print(f" A rank's step with halo object {halo}, in ms: {figures}. Its processor time, on the median machine and so on:")
        for stage, name in enumerate(("packing and coding", "sending, and the interior", "receiving", "decoding, and the boundary")):
            show(name, [total["stages"][3 * stage + 1] / total["steps"] / 1000 for total in totals], "ms")


def show_window(parts: list[Part], window: Window) -> None:
    first, last = (statistics.median(trace.began[step] for trace in window.traces.values()) for step in (0, window.steps))
    print(f" A window of {window.steps} steps, of {(last - first) / window.steps:.1f} ms each")
    show("a clock's offset", [abs(part.offset) for part in parts], "ms")
    show("the quickest strip between two", window.quickest, "ms")
    print("  half, 90% and all of the machines end a step after the first: {:.0f}, {:.0f}, {:.0f} ms".format(*window.finishes()))
    show_machines(parts, first, last, window.steps)
    show_use(parts, [(first, last)])
    causes: collections.Counter = collections.Counter()
    blame: collections.Counter = collections.Counter()
    for part, cause, length in window.path():
        causes[cause] += length
        blame[part] += length
    worst = [part for part, _ in blame.most_common(max(len(parts) // 10, 1))]
    for title, is_worst in ("the 90% of the machines that are least on the critical path", False), ("the other 10%", True):
        traces = [trace for trace in window.traces.values() if (trace.part in worst) == is_worst]
        show_shares(f"A rank's step on {title}", sum(map(window.rank_times, traces), collections.Counter()), len(traces))
    show_shares("The critical path", causes, window.steps - 1)
    print(f" The worst tenth of the machines hold {100 * sum(blame[part] for part in worst) / blame.total():.0f}% of it. The worst are:")
    for part in worst[:12]:
        print(f"  {100 * blame[part] / blame.total():5.1f}% {describe(part, first, last)}")


def show_saves(parts: list[Part], faults: list[float]) -> None:
    saves: dict[str, dict[str, dict[Part, float]]] = collections.defaultdict(lambda: collections.defaultdict(dict))
    for part in parts:
        for time, kind, words in (line for line in part.lines if line[1] in SAVE):
            saves[words[0]][kind][part] = time - part.offset
    rows, spans = collections.defaultdict(list), []
    for step, stages in sorted(saves.items(), key=lambda save: int(save[0])):
        if not stages["s_saved"] or not stages["s_spread"] or not stages["s_begin"]:
            continue
        began, ended = percentile(stages["s_begin"].values(), 0.5), max(stages["s_saved"].values())
        if not any(began - 1000 < fault < ended for fault in faults):
            for kind, times in stages.items():
                rows[kind].append([(percentile(times.values(), share) - began) / 1000 for share in SHARES])
            spans.append((began, ended))
            straggler = max(stages["s_spread"], key=stages["s_spread"].__getitem__)
            print(f"  the save of step {step:5} took {(ended - began) / 1000:5.2f} s; the last to spread was {describe(straggler, began, ended)}")
    if not spans:
        return
    print(" A save: seconds from the median snapshot until half, 90% and all of the machines, as medians over the saves")
    for kind in (kind for kind in SAVE if rows[kind]):
        print(f"  {kind:14}" + "".join(f"{statistics.median(column):8.2f}" for column in zip(*rows[kind])))
    show_use(parts, spans)


def show_faults(parts: list[Part], faults: list[float]) -> None:
    for fault in (fault for before, fault in zip([0.0, *faults], faults) if fault - before > 3000):
        end = min([later for later in faults if later - fault > 3000] + [fault + 15_000])
        victims = [part.name for part in parts if part.times("fault", fault, end)]
        victims[5:] = [f"and {len(victims) - 5} more"] * (len(victims) > 5)
        kinds = ["verdict", "interrupted", "l_closed", "l_exit", "holding", *START[2:], "rebuilt"]
        show_stages(f"A fault on {', '.join(victims)}", parts, kinds, fault, fault, end)
        closed, stepping = ([time for part in parts for time in part.times(kind, fault, end)] for kind in ("l_closed", "stepping"))
        if closed and stepping:
            show_use(parts, [(min(closed), max(stepping))])


def show_checksums(parts: list[Part]) -> None:
    """A lost machine and its spare may both have a share."""
    shares: dict[int, dict[int, tuple[int, int]]] = collections.defaultdict(dict)
    for part in parts:
        for step, (first_rank, ranks, share) in part.data["shares"].items():
            if ranks >= shares[int(step)].get(first_rank, (0, 0))[0]:
                shares[int(step)][first_rank] = ranks, share
    for step, machines in sorted(shares.items()):
        ranks, checksum = map(sum, zip(*machines.values()))
        print(f"  at step {step} the shares of {ranks} ranks add up to {checksum % 2**64:016x}")


def show_marked_steps(hosts: list[Part], launched: float) -> None:
    show_use(hosts, [(launched, percentile((part.series[0][0] for part in hosts), 0.9))])
    show_steps(hosts)
    show_pace(hosts)
    show_profile(hosts)
    if not any(part.data["windows"] for part in hosts):
        show_machines(hosts, hosts[0].series[0][0], hosts[0].series[-1][-1])


def show_run(parts: list[Part]) -> None:
    """A build without marks gives only the stages of the event log, and the checksums."""
    hosts = [part for part in parts if part.times("joined")]
    faults = sorted(time for part in parts for time in part.times("fault"))
    launched = max(time for part in parts for time in part.times("launched"))
    show_stages("The start, from the last launch", hosts, START, launched, 0, min(faults, default=math.inf))
    show_stages("The end, from the last launch", hosts, ["ended"], launched, 0, math.inf)
    if marked := [part for part in hosts if part.series]:
        show_marked_steps(marked, launched)
    show_saves(parts, faults)
    show_faults(parts, faults)
    show_checksums(parts)


def main(paths: list[str]) -> None:
    offsets: dict[str, float] = {}
    for run, parts in read_runs(paths).items():
        print(f"== {run}")
        for part in parts:
            part.offset = offsets.get(part.name, 0)
        if hosts := [part for part in parts if part.data["windows"]]:
            show_window(hosts, Window(hosts))
            offsets = {part.name: part.offset for part in parts}
        show_run(parts)


if __name__ == "__main__":
    main(sys.argv[1:]) if sys.argv[1:] else sys.exit(__doc__)
