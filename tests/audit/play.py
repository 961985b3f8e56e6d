"""Plays the scenes: small jobs, each of which puts one sentence of the documents to the test. It needs root.

Of run.py's options it takes the paths and the seed."""
import collections
import concurrent.futures
import fnmatch
import json
import resource
import signal
import sys

import run
from harness import TimedOut, enter_private_namespaces
from scenes import exits, finishing, manners, security, timeouts  # noqa: F401 (they register their scenes)
from scenes.stage import SCENES, Stage


def play(options, name):
    _, function, arguments = SCENES[name]
    stage = Stage(options, name)
    try:
        function(stage, **arguments)
    except TimedOut as what:
        stage.violations.append(str(what))
    finally:
        stage.close()
    print(f"{name}: {stage.checks} checks", *stage.violations, sep="\n  VIOLATION: ", flush=True)
    return stage


def report(stages):
    """One line like the judge's, and an exit status."""
    seen, faults, worst = collections.Counter(), collections.Counter(), collections.defaultdict(float)
    for name, stage in stages.items():
        promise = SCENES[name][0]
        seen.update({f"{promise}: scenes": 1, f"{promise}: checks": stage.checks,
                     f"{promise}: faults": stage.faults.total()})
        faults.update(stage.faults)
        worst[f"{promise}: answer"] = round(max(worst[f"{promise}: answer"], stage.slowest), 3)
    violations = sum(len(stage.violations) for stage in stages.values())
    print(json.dumps({"scenes": len(stages), "faults": faults, "seen": seen, "worst_s": worst, "violations": violations}))
    return 1 if violations or not stages else 0


def main():
    parser = run.parser_for("build/tests/bin/audit_puppet")
    parser.description = __doc__
    parser.add_argument("--scenes", nargs="+", default=["*"], metavar="PATTERN", help="such as 'abort-*'")
    parser.add_argument("--at-once", type=int, default=4, help="most of a scene is waiting")
    options = parser.parse_args()
    enter_private_namespaces()
    for number in signal.SIGINT, signal.SIGHUP, signal.SIGQUIT:  # if they were ignored, the launchers would inherit that
        signal.signal(number, lambda *_: sys.exit(1))
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    names = [name for name in SCENES if any(fnmatch.fnmatch(name, pattern) for pattern in options.scenes)]
    with concurrent.futures.ThreadPoolExecutor(options.at_once) as pool:
        return report(dict(zip(names, pool.map(lambda name: play(options, name), names))))


if __name__ == "__main__":
    sys.exit(main())
