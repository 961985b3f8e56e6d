"""Runs the scripted cases: small jobs, each of which tests one sentence of the documents. It needs root.

Of run.py's options it takes the paths and the seed."""
import collections
import concurrent.futures
import fnmatch
import json
import pathlib
import resource
import signal
import subprocess
import sys
import time
import traceback

import core_monitor
import run
from harness import TimedOut, enter_private_namespaces
from scripted import (beginnings, bindings, drills, embedding, exits, finishing, intruders,  # noqa: F401 (they register cases)
                      launcher, programs, security, timeouts, traces)
from scripted.case import CASES, Case


def run_case(options, name):
    _, function, arguments = CASES[name]
    case, began = Case(options, name), time.time()
    try:
        function(case, **arguments)
        case.nothing_was_wrong()
    except TimedOut as what:
        case.violations.append(str(what))
    except Exception:
        case.violations.append(traceback.format_exc())
    finally:
        networks = {machine.namespace_id() for machine in case.job.machines}
        case.close()
    cores = f"; {core_monitor.account(options.waits, networks, began)}" if case.violations and options.waits else ""
    print("\n  VIOLATION: ".join([f"{name}: {case.checks} checks{cores}", *case.violations]) + "\n", end="", flush=True)
    return case


def report(cases):
    """One line like the judge's, and an exit status."""
    seen, faults, worst = collections.Counter(), collections.Counter(), collections.defaultdict(float)
    for name, case in cases.items():
        promise = CASES[name][0]
        seen.update({f"{promise}: cases": 1, f"{promise}: checks": case.checks,
                     f"{promise}: faults": case.faults.total()})
        faults.update(case.faults)
        worst[f"{promise}: answer"] = round(max(worst[f"{promise}: answer"], case.slowest), 3)
    violations = sum(len(case.violations) for case in cases.values())
    print(json.dumps({"cases": len(cases), "faults": faults, "seen": seen, "worst_s": worst, "violations": violations}))
    return 1 if violations or not cases else 0


def main():
    parser = run.parser_for("build/tests/bin/audit_scripted_client")
    parser.description = __doc__
    parser.add_argument("--cases", nargs="+", default=["*"], metavar="PATTERN", help="such as 'abort-*'")
    parser.add_argument("--but", nargs="+", default=[], metavar="PATTERN", help="leave these out")
    parser.add_argument("--at-once", type=int, default=4, help="most of a case is waiting")
    parser.add_argument("--waits", type=pathlib.Path, help="a file for core_monitor.py; a case that fails then says if it was starved")
    options = parser.parse_args()
    enter_private_namespaces()
    for number in signal.SIGINT, signal.SIGHUP, signal.SIGQUIT:  # if they were ignored, the launchers would inherit that
        signal.signal(number, lambda *_: sys.exit(1))
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    names = [name for name in CASES if any(fnmatch.fnmatch(name, pattern) for pattern in options.cases)
             and not any(fnmatch.fnmatch(name, pattern) for pattern in options.but)]
    if options.waits:
        options.waits.touch()
        subprocess.Popen([sys.executable, core_monitor.__file__, options.waits], start_new_session=True)  # it ends with the namespace
    with concurrent.futures.ThreadPoolExecutor(options.at_once) as pool:
        return report(dict(zip(names, pool.map(lambda name: run_case(options, name), names))))


if __name__ == "__main__":
    sys.exit(main())
