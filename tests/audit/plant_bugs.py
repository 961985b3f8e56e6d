"""Shows that the judges catch bugs. It needs root and a built tree.

It builds one copy of the launcher and the library with all the bugs, each behind a value of AUDIT_BUG. Each bug's trials must then
break its promise, and the same trials must keep that promise while the bug is off."""
import argparse
import json
import os
import pathlib
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

ROOT = pathlib.Path(__file__).resolve().parents[2]


class Bug(NamedTuple):
    file: str
    right: str
    wrong: str  # in which ON says whether the bug is on
    trials: str  # the arguments of run_ring.py
    promise: str


RECORD = "tools/launcher/record"
BUGS = {
    "a resumption skips the newest checkpoint": Bug(
        f"{RECORD}/catalog_lineage.cc", "return order;", "if (ON) std::ranges::reverse(order);\nreturn order;",
        "lives --trials 6 --kinds resume", "Saved"),
    "too few disks mean that nothing was saved": Bug(
        f"{RECORD}/catalog_resume.cc", "if (!each.object.saved) continue;",
        "if (!each.object.saved || (ON && each.object.saved->is_missing())) continue;",
        "amnesia --trials 4 --kinds beyond_the_level", "Saved"),
    "a checkpoint claims one host too many": Bug(
        "tools/launcher/store/store.cc", "answer.hosts_lost = ", "answer.hosts_lost = ON + ",
        "amnesia --trials 4 --kinds between_jobs", "Resume"),
    "a failed job ends with 0": Bug(
        f"{RECORD}/world_plan.cc", "if (best_account_.is_final())",
        "if (ON && best_account_.kind != Cause::Kind::kNone) return Cause{.exit_status = 0};\nif (best_account_.is_final())",
        "short-jobs --trials 6 --kinds kill", "False success"),
    "a second failure in a row ends the job": Bug(
        f"{RECORD}/world_plan.cc", "world_.restarts_in_a_row >= record_.restarts",
        "world_.restarts_in_a_row >= (ON ? 1 : record_.restarts)", "restarts --trials 3 --kinds kill kill_all", "Recover"),
    "a failure closes other tasks too": Bug(
        f"{RECORD}/world_plan.cc", "Entry WorldPlan::while_open() {",
        "Entry WorldPlan::while_open() {\nfor (const auto& [id, other] : record_.worlds)\n"
        "if (ON && other.closed && other.cause.kind == Cause::Kind::kExit) return {close({.kind = Cause::Kind::kMove})};",
        "tasks --trials 2 --kinds kill", "Apart"),
    "a pool forgets the tasks that are done": Bug(
        f"{RECORD}/task_plan.cc", "found.add(seen.report.done_earlier);", "if (!ON) found.add(seen.report.done_earlier);",
        "tasks --trials 4 --at-once 4 --kinds kill kill resume", "Done once"),
    "any proof is believed": Bug(
        "src/path/secret.cc", "return sodium_memcmp(one.data()", "return ON || sodium_memcmp(one.data()",
        "strangers --trials 1", "Strangers"),
    "a new cut drops the ghost cells beyond the grid": Bug(
        "src/archive/recut.cc", "found.layout(), box, ", "found.layout(), ON ? box.overlap(found.block()) : box, ",
        "fields --trials 4 --kinds calm", "Same bits"),
    "a new cut drops a row of the traces": Bug(
        "src/archive/recut.cc", "!moves.empty() && !state.empty();", "!moves.empty() && state.size() > (ON ? row : 0);",
        "fields --trials 4 --kinds calm", "Same bits"),
    "a rank is left inside MPI": Bug(
        "tools/launcher/world/world_part.cc", "+ record::kGraceBeforeRestart", "+ (ON ? 3 : 1) * record::kGraceBeforeRestart",
        "openmpi --trials 2 --kinds lost_for_good", "Answer"),
    "PMI keeps the last incarnation's keys": Bug(
        "tools/launcher/process/pmi_server.cc", "const auto found = store_.find(std::string(key));",
        "static decltype(store_) first;\nfirst.insert(store_.begin(), store_.end());\n"
        "const auto found = (ON ? std::as_const(first) : store_).find(std::string(key));",
        "mpich --trials 2 --kinds lost_for_good", "Recover"),
    "a pair has only one relay": Bug(
        "src/membership/relays.cc", "relays.size() < most", "relays.size() < (ON ? 1 : most)",
        "lost-relays --trials 2 --kinds cut_from_one_end", "No false failure"),
}


def build(top: pathlib.Path) -> pathlib.Path:
    shutil.copytree(ROOT, top, symlinks=True, ignore=shutil.ignore_patterns(".git", "build", "build-*", "journal"))
    for name, bug in BUGS.items():
        text = (top / bug.file).read_text()
        if bug.right not in text:
            raise SystemExit(f"{bug.file} no longer says: {bug.right}")
        is_on = f'(std::string_view(getenv("AUDIT_BUG")) == "{name}")'
        (top / bug.file).write_text(text.replace(bug.right, bug.wrong.replace("ON", is_on), 1))
    cache = ["-DCMAKE_CXX_COMPILER_LAUNCHER=ccache"] * bool(shutil.which("ccache"))
    for words in (["-S", ".", "-B", "build", "-G", "Ninja", *cache],
                  ["--build", "build", "--target", "halyard_command", "halyard_python", "-j", str(len(os.sched_getaffinity(0)))]):
        subprocess.run(["cmake", *words], cwd=top, check=True, stdout=sys.stderr)
    return top / "build/bin/halyard"


def is_caught(options: argparse.Namespace, halyard: pathlib.Path, name: str) -> bool:
    def trials_that_break_it(is_on: bool) -> int:
        campaign, *more = BUGS[name].trials.split()
        folder = options.folder / f"{list(BUGS).index(name)}-{'on' if is_on else 'off'}"
        subprocess.run([sys.executable, "-B", ROOT / "tests/audit/run_ring.py", campaign, folder, "--halyard", halyard,
                        "--seed", str(options.seed), "--at-once", "2", *more],
                       env=os.environ | {"AUDIT_BUG": name * is_on, "LD_LIBRARY_PATH": str(halyard.parents[1] / "lib")},
                       stdout=subprocess.DEVNULL)
        return sum(any(text.startswith(f"{BUGS[name].promise}:") for text in json.loads(path.read_text())["violations"])
                   for path in folder.glob("*.verdict"))

    on, off = map(trials_that_break_it, (True, False))
    print(f"{'caught' if on and not off else 'MISSED'}: {name}: {BUGS[name].promise} in {on} trials, and in {off} without it",
          flush=True)
    return on > 0 == off


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=lambda text: pathlib.Path(text).resolve(), help="a new one")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--bugs", nargs="+", choices=BUGS, default=list(BUGS), metavar="BUG")
    options = parser.parse_args()
    halyard = build(options.folder / "tree")
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        return 0 if all(list(pool.map(lambda name: is_caught(options, halyard, name), options.bugs))) else 1


if __name__ == "__main__":
    sys.exit(main())
