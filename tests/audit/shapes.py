"""Many short jobs on loopback, each with another grid, size and settings. A rank is killed in each.

It takes --halyard, --client, --seed and --rounds of run_stencil.py, and needs no privilege."""
import collections
import json
import os
import pathlib
import random
import signal
import sys

import records
import run_stencil
from harness import Started, send_signal, until
from stencil.history import History
from stencil.judge import Judge

SETTINGS = {"HALYARD_PATHS": ["tcp", "tcp", "tcp", "shm,tcp"],
            "HALYARD_COMPRESS": ["on", "on", "auto"],
            "HALYARD_COMPRESS_MEMORY": ["256MiB", "256MiB", "1MiB", "300KiB"],
            "HALYARD_CHECKPOINT_WINDOW": ["4MiB", "128KiB"],
            "HALYARD_IO_URING": ["on", "off"],
            "HALYARD_IMPAIR": ["", "", "history=0.02", "drop=0.002,dup=0.01,jitter=500us,reset=0.0002"]}


def judged(options, folder, draws):
    ranks, settings = draws.choice([2, 3, 4, 5, 6, 7, 8, 9, 10, 12]), {name: draws.choice(values) for name, values in SETTINGS.items()}
    arguments = [f"seed={draws.getrandbits(30)}", "steps=500", "pace_us=0", f"interval={draws.choice([1, 7, 50])}",
                 f"redundancy={draws.randrange(3)}", f"hosts_lost={draws.randrange(5)}"]
    folder.mkdir(parents=True)
    launcher = Started([options.halyard, "run", "-n", ranks, "--restarts", 1, "--", options.client, folder, *arguments],
                       os.environ | settings, folder / "launcher.log")
    tail, victim, stretches = records.Tail(folder), draws.randrange(ranks), draws.randint(1, 15)
    until(lambda: launcher.exited or victim in tail.newest() and len(tail.newest()[victim].all("stepped")) >= stretches,
          "some steps")
    send_signal(launcher.pids_of(victim), signal.SIGKILL)
    status = launcher.wait()
    launcher.close()
    judge = Judge(History.load([folder]))
    verdict = judge.verdict(judge.saved, judge.endings)
    verdict["violations"] += [f"Exit status: {status}"] * (status != 0)
    is_history_damaged = settings["HALYARD_IMPAIR"].startswith("history")
    verdict["violations"] += ["Exact: strips failed their checksums"] * (verdict["seen"]["refetched"] > 0 and not is_history_damaged)
    for text in verdict["violations"][:3]:
        print(f"{folder.name}, {ranks} ranks, {settings}, {arguments}: {text}", flush=True)
    return verdict


def main():
    options = run_stencil.parser_for().parse_args(["here", *sys.argv[1:]])
    draws, seen, violations = random.Random(options.seed), collections.Counter(), 0
    for number in range(options.rounds):
        verdict = judged(options, pathlib.Path(options.records) / f"job{number}", draws)
        seen.update(verdict["seen"], jobs=1)
        violations += len(verdict["violations"])
    print(json.dumps({"faults": {"kill": options.rounds}, "seen": seen, "violations": violations}))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
