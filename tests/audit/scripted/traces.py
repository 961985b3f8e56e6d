"""docs/inspecting.md, "Traces": the last 1,023 operations, whole and in order, however the tool and the threads race.

Only threads that race each other may leave gaps."""
import collections
import itertools
import json
import time

from scripted.case import NOT_OK, OK, scripted_case

KEPT, LANE, MOST_BYTES = 1023, 1 << 16, 61  # the last two are those of drills/traces.cc
WORDS = {1: "lone_traced_puts=8", 4: "traced_puts=8"}  # by the number of threads


def judge_trace(case, path, threads: int, still=()):
    """The ranks in `still` were not running. Each of their threads may have been stopped inside its last entry."""
    entries, lanes = collections.Counter(), collections.defaultdict(list)
    for event in json.loads(path.read_text())["traceEvents"]:
        entries[event["pid"] - 1] += event["ph"] != "M"
        if event["name"] == "put" and event["args"]["address"].startswith("heap"):
            put = event["args"]
            place = int(put["address"].rpartition("+")[2], 0)
            lanes[event["pid"], place // LANE].append(place)
            case.require((put["bytes"], put["rank"]) == (1 + place % MOST_BYTES, place % case.job.size), f"nobody made {event}")
    longest_step = 1 if threads == 1 else LANE // 2  # a longer one is a step back
    for lane, places in lanes.items():
        jumps = [pair for pair in itertools.pairwise(places) if not 1 <= (pair[1] - pair[0]) % LANE <= longest_step]
        case.require(not jumps, f"the thread {lane} jumps: {jumps[:3]}")
    for rank in still:
        case.require(entries[rank] >= KEPT - 2 * threads, f"rank {rank} has only {entries[rank]} entries")


def start_puts(case, threads: int):
    case.reach(WORDS[threads])
    time.sleep(0.5)


@scripted_case("Traces", hosts=[1, 3], threads=list(WORDS))
def trace_of_racing_threads(case, hosts, threads: int):
    case.open(f"init {WORDS[threads]} barrier finalize", hosts=hosts, each=3 // hosts)
    start_puts(case, threads)
    path, end = case.job.folder / "trace.json", time.time() + 5
    while time.time() < end:
        still = case.draws.sample([0], case.draws.randrange(2))
        for rank in still:
            case.inject("stop", rank)
        run = case.tool("trace", path, "--pid", case.job.pids([0])[0])
        for rank in still:
            case.heal("stop", rank)
        case.require(run.returncode == 0, run)
        judge_trace(case, path, threads, still)
    case.returns(case.but(), "finalize", OK)


@scripted_case("Traces", hosts=[1, 3], threads=list(WORDS), turn=range(2))
def trace_of_a_crash(case, hosts, threads: int, turn):
    folder = case.options.records.resolve()
    case.open(f"init {WORDS[threads]} exit=1", hosts=hosts, each=3 // hosts, trace=str(folder / "failure.json"))
    start_puts(case, threads)
    case.inject("kill", victim := case.draws.randrange(3))
    case.ends(NOT_OK)
    judge_trace(case, folder / (f"failure.host{victim}.json" if hosts > 1 else "failure.json"), threads, [victim])
