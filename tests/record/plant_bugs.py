#!/usr/bin/env python3
"""Shows that the simulators catch bugs: plants each in a copy of the record's code, and builds and runs that.

usage: plant_bugs.py [SEEDS [NAME...]], once record_sim and overlap_sim have been built in build/
"""
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
LIBRARY = ROOT / "build/src/CMakeFiles/halyard_objects.dir"
MEMBERSHIP_WORLD = ROOT / "build/tests/membership/libmembership_world.a"
LAYERS = "record", "planner", "paxos"

# The file, what it says, and what is put in its place.
BUGS = {
    "half is a majority": ("keeper.h", "keepers().size() / 2 + 1", "(keepers().size() + 1) / 2"),
    "a new leader ignores what was accepted": ("keeper.cc", "!proposal_ && latest_other &&", "false &&"),
    "a keeper forgets its promise": ("keeper.cc", "if (term <= promised_) return;", "if (term == promised_) return;"),
    "a lease outlasts the leader's majority": ("node.cc", " - (now - keeper_.led_until())", ""),
    "earlier leaders' leases are forgotten": ("node.cc", "= keeper_.others_led_until()", "= kLongAgo"),
    "a lease is not waited out": ("old_ranks.cc", "leased_at + periods.lease + kClockMargin", "leased_at + periods.silence"),
    "watched ranks are not waited out": ("old_ranks.cc", "|| is_outwaited)", "|| true)"),
    "ranks that have finalized are not waited out": ("old_ranks.cc", "if (may_have_finalized)", "if (false)"),
    "the survivors' going is noticed at once": ("old_ranks.cc", "ranks.lease + ranks.lease_proof", "ranks.timeout"),
    "a verdict ends a lease": ("old_ranks.cc", "0).lease_proof", "0).silent_after"),
    "one survivor speaks for all": ("world_plan.cc", "!outwaited.empty() && !outwaited.contains(Outwaited::kNothing)",
                                    "outwaited.contains(Outwaited::kContact)"),
    "the lost never have a majority": ("old_ranks.cc", "lead <= 0 &&", ""),
    "the keepers always need the ranks' hosts": ("old_ranks.cc", "2 * others <= keepers.size()", "others < 99"),
    "ranks that have finalized need no lease": ("run_times.cc", "? kUnleasedAfterFinalize", "? 1h"),
    "a task yields to nobody": ("task_plan.cc", "each.yields_to.reset();", "each.yields_to = 0;"),
    "the ending does not wait for the lost": ("node.cc", "return ended_at_ != kNever && lost", "return false && lost"),
    "one finished host is enough": ("world_plan.cc", "finished == hosts_.size()", "finished > 0"),
    "a closed incarnation can be done": ("world_plan.cc", "!world_.closed && best_account_.kind == Cause::Kind::kNone &&",
                                         ""),
    "a full link ends the lease": ("run_times.cc", "return {latest, lease_end}", "return {lease_end, lease_end}"),
    "a deaf host counts as heard": ("node.cc", "if (!call.hears_leader) {", "if (false) {"),
    "a task that is cut off whole goes on": ("old_ranks.cc", "!record.has_tasks() &&", "record.has_tasks() ||"),
    "a task that is cut off whole is not waited out": ("old_ranks.cc", "return lease_end + kWatchedBeyondLease", "return lease_end"),
    "a task starts beside its stragglers": ("duties.cc", "(!record.has_tasks() ||", "(true ||"),
    "slots are given out twice": ("room.cc", "held[share.host] +=", "held[share.host] ="),
}


def compile_folder(folder: Path, first_include: Path, output: Path) -> None:
    unit = "".join(f'#include "{file}"\n' for file in sorted(folder.rglob("*.cc")) if "unit" not in file.parts)
    includes = [f"-I{each}" for each in (first_include, ROOT / "tools", ROOT / "src", ROOT / "include", ROOT / "tests")]
    subprocess.run(["c++", "-std=c++20", "-O1", "-DXXH_INLINE_ALL", *includes, "-xc++", "-c", "-", "-o", output],
                   input=unit, text=True, check=True)


def is_caught(name: str, scratch: Path, seeds: str) -> bool:
    file, right, wrong = BUGS[name]
    top = scratch / str(list(BUGS).index(name))
    copy = top / "launcher"
    for layer in LAYERS:
        shutil.copytree(ROOT / "tools/launcher" / layer, copy / layer)
    shutil.copy(ROOT / "tools/launcher/world/run_times.cc", copy)
    (planted,) = copy.rglob(file)
    text = planted.read_text()
    if right not in text:
        raise SystemExit(f"{file} no longer says: {right}")
    planted.write_text(text.replace(right, wrong, 1))
    compile_folder(copy, top, top / "record.o")
    for simulator in "record", "overlap":
        subprocess.run(["c++", top / "record.o", scratch / f"{simulator}.o", *LIBRARY.rglob("*.o"), MEMBERSHIP_WORLD, "-lfmt", "-lisal",
                        "-lsodium", "-luring", "-o", top / simulator], check=True)
    for simulator, weather, count in (("record", "calm", "100"), ("record", "stopped", "400"), ("record", "returning", "100"),
                                      ("overlap", "flicker", "400"), ("overlap", "guests", "400"), ("record", "cut", "400"),
                                      ("record", "apart", "200"), ("record", "task-storm", "400"), ("overlap", "storm", seeds),
                                      ("record", "storm", seeds)):
        run = subprocess.run([top / simulator, weather, "1", count], capture_output=True, text=True, check=False)
        if run.returncode != 0:
            first_line = (run.stdout + run.stderr + "a crash").splitlines()[0]
            print(f"caught: {name}: {simulator}_sim {weather}, {first_line}", flush=True)
            return True
    print(f"MISSED: {name}", flush=True)
    return False


def main() -> int:
    seeds = sys.argv[1] if len(sys.argv) > 1 else "5000"
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        scratch = Path(folder)
        for simulator in "record", "overlap":
            compile_folder(ROOT / "tests" / simulator, ROOT / "tools", scratch / f"{simulator}.o")
        return 0 if all(list(pool.map(lambda name: is_caught(name, scratch, seeds), sys.argv[2:] or BUGS))) else 1


if __name__ == "__main__":
    sys.exit(main())
