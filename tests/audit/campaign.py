"""The whole audit. README.md says how to run it.

here     runs every part on this machine, and sums up.
brief    runs a shorter form of most parts, in about thirteen minutes on four cores.
machine  is started on each of many machines, and runs a series of jobs by the clock.
judge    judges that series, once every machine's folder has been copied under one."""
import argparse
import collections
import json
import os
import pathlib
import random
import shlex
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Iterable

import run_stencil
from harness import sleep_until
from stencil import faults

HERE = pathlib.Path(__file__).resolve().parent
STENCIL = "run_stencil.py here {folder}"
OVERLAPPING = ("--hurry --rounds 3 --kinds kill kill_two long_pause long_host_pause cut brief_cut deaf mute reboot notice "
               "two_notices lose_in_restore pause_launcher kill_in_restore flap")
BUSY_CASES = "seismic_* self_check_* valgrind_* slow_host ctrl_z_under_load-* trace_of_*"
# The longest come first. Each is also given a seed, and the launcher's path.
PARTS = {
    "puts in bulk": "HALYARD_PATHS=tcp run.py {folder} --variants bulk --hosts 5 --ranks-per-host 3 --teams 1 --loss 0.01",
    "variables": "run.py {folder} --variants variables strips --teams 1",
    "puts": "run.py {folder}",
    "rare calls": "run.py {folder} --variants rare-calls --teams 1",
    "scripted": f"run_scripted.py {{folder}} --waits {{folder}}.waits --but {BUSY_CASES}",
    "busy cases": f"run_scripted.py {{folder}} --waits {{folder}}.waits --cases {BUSY_CASES}",
    "spares": f"{STENCIL} --arguments",
    "two groups": f"{STENCIL} --hosts 8 --compress auto --arguments groups=2 redundancy=1 interval=7",
    "given up": "given_up.py {folder}",
    "overlapping": f"{STENCIL} --hosts 7 --shared {OVERLAPPING} "
                   "--arguments directory=checkpoints interval=10 start_again=1 pace_us=15000",
    "there and back": f"{STENCIL} --hosts 7 --spares 1 --kinds there_and_back --rounds 14 --arguments pace_us=20000",
    "full link": "full_link.py {folder} --teams 1 --loss 0",
    "two faults": "run.py {folder} --teams 1 --rounds 2 "
                  "--kinds mute_in_stages stop_then_cut stop_then_cut_soon stop_then_pause stop_then_cut_pair",
    "local disks": f"{STENCIL} --hosts 7 --loss 0.01 --compress auto on off --rounds 2 --kinds restart_job lose_two drain "
                   "kill_in_restore lose_in_restore long_host_pause --checkpoint-dir --arguments interval=20",
    "guests": f"{STENCIL} --spares 0 --rounds 2 "
              "--kinds lose_for_long drain notice two_notices reboot kill_in_drain long_host_pause --arguments",
    "shared hosts": f"{STENCIL} --hosts 7 --shared --kinds restart_job lose_three drain notice two_notices lose_in_notice "
                    "crash_loop pair_stays_cut partition flap --arguments groups=2 striped=1 directory=checkpoints",
    "zombies": f"{STENCIL} --shared --kinds restart_job_after_zombie --rounds 5 --arguments directory=checkpoints interval=3",
    "three hosts": f"{STENCIL} --hosts 3 --ranks-per-host 4 --spares 1 --kinds lose cut mute deaf reboot drain notice flap "
                   "long_host_pause kill_two kill_launcher pause_launcher lose_the_spare --arguments interval=10",
    "notices": f"{STENCIL} --hosts 7 --ranks-per-host 1 --spares 3 --kinds three_notices two_notices --rounds 12 "
               "--arguments kib=4096",
    "level three": f"{STENCIL} --hosts 8 --ranks-per-host 1 --spares 3 --kinds lose_three lose_two --rounds 3 "
                   "--arguments hosts_lost=3 interval=10",
    "beyond the level": f"{STENCIL} --hosts 7 --spares 3 --kinds lose_three lose_two kill_two --rounds 2 "
                        "--arguments start_again=1 hosts_lost=1 kib=2048",
    "python": f"{STENCIL} --client '/usr/bin/python3 {HERE}/stencil/client.py' "
              "--kinds kill kill_in_restore long_pause cut lose lose_two drain notice partition long_host_pause --arguments",
    "processors": f"{STENCIL} --client '{HERE}/stencil/on_other_processors {{clients}}/audit_stencil_client' "
                  "--hosts 4 --ranks-per-host 1 --spares 1 --kinds kill drain --rounds 3 --arguments",
    "shapes": "shapes.py {folder} --rounds 30",
    "shared directory": "directories.py {folder} --shared",
    "local directories": "directories.py {folder}",
    "groups on local disks": f"{STENCIL} --hosts 8 --ranks-per-host 1 --spares 0 --kinds restart_job --rounds 6 "
                             "--checkpoint-dir --arguments groups=2 interval=10 start_again=1",
    "endings": "endings.py {folder}",
    "openshmem": "run.py {folder} --client {clients}/audit_shmem_client --teams 1 --kinds kill cut long_pause storm",
    "openshmem exits": "openshmem.py {folder}",
    "saturated": "saturated.py {folder} --loss 0 --hosts 8 --ranks-per-host 3 --teams 1",
    "paused machine": "paused.py {folder} --hosts 8 --ranks-per-host 3 --teams 1 --rounds 10",
    "overload": "overload.py {folder} --hosts 8 --ranks-per-host 3 --teams 1",
    "set-up": "set_up.py {folder}",
    "mismatches": "mismatches.py {folder}",
    "cuts": "run_ring.py cuts {folder} --trials 60 --at-once 12",
    "lives": "run_ring.py lives {folder} --trials 40 --at-once 12",
    "short jobs": "run_ring.py short-jobs {folder} --trials 1000 --at-once 16",
    "calls": "run_ring.py calls {folder} --trials 30 --at-once 3",
    "stops": "run_ring.py stops {folder} --trials 40 --at-once 8",
    "storms": "run_ring.py storms {folder} --trials 300 --at-once 24 --fickle",
    "weather": "run_ring.py weather {folder} --trials 12 --at-once 6",
    "early drains": "run_ring.py early-drains {folder} --trials 100 --at-once 8",
    "restarts": "run_ring.py restarts {folder} --trials 100 --at-once 12",
    "amnesia": "run_ring.py amnesia {folder} --trials 100 --at-once 12",
    "tasks": "run_ring.py tasks {folder} --trials 60 --at-once 8",
    "strangers": "run_ring.py strangers {folder} --trials 20 --at-once 2 --kinds every_port",
    "lives in Python": f"run_ring.py lives {{folder}} --trials 8 --at-once 4 "
                       f"--client '/usr/bin/python3 {HERE}/ring_client/client.py'",
    "lives in Fortran": "run_ring.py lives {folder} --trials 12 --at-once 12 --client {clients}/audit_ring_client_fortran",
    "detours": "run_ring.py detours {folder} --trials 12 --at-once 4",
    "fields": "run_ring.py fields {folder} --trials 40 --at-once 6",
    "Open MPI": "run_ring.py openmpi {folder} --trials 40 --at-once 6",
    "MPICH": "run_ring.py mpich {folder} --trials 40 --at-once 6",
    "lost relays": "run_ring.py lost-relays {folder} --trials 40 --at-once 6",
}
# For `brief`: lanes that run side by side. Each has a half of the cores, and parts with the options that shorten them.
# The clients of the first half compute, and those of the second mostly sleep.
LANES = [
    (0, {"puts": "--calm 0.5", "puts in bulk": "--kinds kill cut long_pause resets", "rare calls": "--kinds kill cut storm",
         "variables": "--kinds kill long_pause mute", "openshmem": "", "two faults": "--rounds 1", "set-up": "",
         "busy cases": "--at-once 2"}),
    (0, {"two groups": "--ranks-per-host 1 --kinds kill_in_restore lose drain notice partition pair_stays_cut",
         "local disks": "--ranks-per-host 1 --rounds 1", "zombies": "--ranks-per-host 1 --rounds 1", "processors": "--rounds 1",
         "shapes": "--rounds 5", "endings": "", "openshmem exits": "", "mismatches": "", "saturated": "--hosts 4",
         "shared directory": "--ranks-per-host 1", "local directories": "--ranks-per-host 1"}),
    (1, {"restarts": "--at-once 6 --seconds 70", "amnesia": "--at-once 6 --seconds 40", "tasks": "--at-once 4 --trials 12",
         "lives": "--at-once 6 --trials 12", "cuts": "--at-once 6 --trials 12", "storms": "--at-once 6 --seconds 35",
         "short jobs": "--at-once 4 --seconds 35", "strangers": "--at-once 1 --trials 2",
         "lives in Python": "--trials 2 --kinds kill drain lose", "lives in Fortran": "--trials 3 --kinds kill drain lose",
         "weather": "--trials 3", "stops": "--trials 3", "detours": "--trials 4"}),
    (1, {"scripted": "--at-once 8", "Open MPI": "--trials 6 --at-once 2", "MPICH": "--trials 6 --at-once 2",
         "lost relays": "--trials 6 --at-once 2", "fields": "--trials 6 --at-once 2"}),
]
SEEDS_FOR_EACH_PART = 10_000
# For many machines: whether the job has spares, and its options.
SERIES = {
    "puts": (True, "--client {clients}/audit_client --kinds kill kill_two long_pause short_host_pause long_host_pause cut "
                   "brief_cut deaf mute partition lose reboot lose_two --arguments 2 {seed} inf"),
    "spares": (True, "--ranks-per-host 3 --arguments seed={seed}"),
    "disks": (True, "--compress auto on auto off --kinds restart_job lose_two drain pair_stays_cut crash_loop partition notice "
                    "long_host_pause --checkpoint-dir --arguments seed={seed} interval=25 kib=1024"),
    "guests": (False, "--kinds lose_for_long drain two_notices reboot --arguments seed={seed} interval=10"),
}
START_SECONDS, END_SECONDS = 8, 7


def script(name, *arguments):
    return [sys.executable, "-B", HERE / name, *map(str, arguments)]


def run_part(options, name, command, environment=None):
    """Returns whether it passed, and the verdicts that it printed."""
    log = options.folder / f"{name}.out"
    start = time.time()
    with open(log, "w") as file:
        status = subprocess.run(command, stdout=file, stderr=subprocess.STDOUT, env=environment).returncode
    print(f"{name}: {'FAILED, see ' + str(log) if status else 'passed'} ({time.time() - start:.0f} s)", flush=True)
    return status == 0, [json.loads(line) for line in log.read_text().splitlines() if line.startswith('{"')]


def run_here(options, name, more="", prefix=()):
    seed, folder = options.seed + SEEDS_FOR_EACH_PART * list(PARTS).index(name), options.folder / name.replace(" ", "_")
    seed += list(PARTS).index(name) % 2  # an odd one makes run.py use registered memory
    words = shlex.split(PARTS[name].format(folder=folder, clients=options.build / "tests/bin"))
    environment = os.environ | {"PYTHONPATH": str(options.build / "python"), "OMP_NUM_THREADS": "1"}
    environment |= dict([words.pop(0).split("=")] if "=" in words[0] else [])
    words += [f"seed={seed}"] * ("--arguments" in words) + ["--seed", seed, *more.split()]
    return run_part(options, name, [*prefix, *script(*words)], environment)


def run_lane(options: argparse.Namespace, half: int, parts: dict[str, str]) -> dict[str, tuple]:
    """It runs one part at a time for each two of its cores."""
    cores, names = sorted(os.sched_getaffinity(0))[half::2], [name for name in parts if name in (options.parts or PARTS)]
    prefix = ["taskset", "-c", ",".join(map(str, cores))]
    with ThreadPoolExecutor(max(1, len(cores) // 2)) as pool:
        return dict(zip(names, pool.map(lambda name: run_here(options, name, parts[name], prefix), names)))


def run_brief(options: argparse.Namespace) -> int:
    """It leaves a summary for tally.py."""
    with ThreadPoolExecutor(len(LANES)) as pool:
        results = collections.ChainMap(*pool.map(lambda lane: run_lane(options, *lane), LANES))
    passed = {name: passed for name, (passed, _) in results.items()}
    (options.folder / "summary.json").write_text(json.dumps({"seed": options.seed, "passed": passed} | total_of(results.values())))
    print(f"{sum(passed.values())} of {len(passed)} parts passed")
    return 0 if all(passed.values()) else 1


def run_series(options):
    """The monitor shows afterwards whether the network had faults of its own."""
    start = options.start
    monitor = subprocess.Popen(script("network_monitor.py", "watch", options.folder, options.number, options.port,
                                      *options.addresses))
    for place, name in enumerate(options.parts or SERIES, 1):
        (has_spares, more), seed, folder = SERIES[name], options.seed + place, options.folder / name
        machines = len(options.addresses) if has_spares else options.hosts
        words = list(map(str, [
            "machine", folder, "--hosts", options.hosts, "--spares", machines - options.hosts, "--seed", seed,
            "--port", options.port + place, "--interface", options.interface, "--number", options.number,
            "--addresses", *options.addresses[:machines], "--start", start + START_SECONDS,
            "--disks", options.disks / f"{name}{seed}", *more.format(clients=options.build / "tests/bin", seed=seed).split()]))
        if options.number < machines:
            sleep_until(start)
            subprocess.Popen(script("run_stencil.py", *words))
        plan = run_stencil.plan(run_stencil.parser_for().parse_args(words))
        start += START_SECONDS + sum(faults.SECONDS[kind] for kind, _, _ in plan) + END_SECONDS
        print(f"{name} ends at {time.ctime(start)}", flush=True)
    sleep_until(start)
    monitor.kill()


def judge_series(options, name):
    folders = sorted(options.folder.glob(f"*/{name}"))
    if name == "puts":
        return run_part(options, name, script("judge.py", *folders, "--skew", options.skew))
    return run_part(options, name, script("stencil_judge.py", *folders, "--skew", options.skew,
                                          "--spares", int(SERIES[name][0])))


def total_of(results: Iterable[tuple]) -> dict:
    total = {"faults": collections.Counter(), "seen": collections.Counter(), "worst_s": {}}
    for verdict in (verdict for _, verdicts in results for verdict in verdicts):
        total["faults"].update(verdict.get("faults", {}))
        total["seen"].update(verdict.get("seen", {}))
        for name, seconds in verdict.get("worst_s", {}).items():
            total["worst_s"][name] = max(seconds, total["worst_s"].get(name, 0))
    return total


def sum_up(results):
    print(json.dumps(total_of(results)))
    return 0 if all(passed for passed, _ in results) else 1


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("where", choices=["here", "brief", "machine", "judge"])
    parser.add_argument("folder", type=lambda text: pathlib.Path(text).resolve())
    parser.add_argument("--seed", type=int, help="by default a new one; machine: it is needed, and the same on all")
    parser.add_argument("--parts", nargs="*", choices=PARTS | SERIES, metavar="PART", help="only these")
    parser.add_argument("--at-once", type=int, default=1, help="here: each part wants about six idle cores")
    parser.add_argument("--addresses", nargs="*", help="machine: those of the hosts, and then of the spares")
    parser.add_argument("--hosts", type=int, default=16)
    parser.add_argument("--number", type=int, help="machine: its place among the addresses")
    parser.add_argument("--start", type=float, help="machine: a Unix time, the same on all")
    parser.add_argument("--interface", default="eth0")
    parser.add_argument("--port", type=int, default=7000, help="machine: the first of six")
    parser.add_argument("--disks", type=pathlib.Path, default=pathlib.Path("/var/tmp/audit"))
    parser.add_argument("--skew", type=float, default=0.05, help="judge: how far the clocks may differ, in seconds")
    options = parser.parse_args()
    options.build = pathlib.Path("build").resolve()
    options.folder.mkdir(parents=True, exist_ok=True)
    if options.where == "machine":
        return parser.error("machine needs --seed") if options.seed is None else run_series(options)
    if options.seed is None and options.where != "judge":
        options.seed = random.randrange(1, 2000) * 100 * SEEDS_FOR_EACH_PART
        print(f"--seed {options.seed}", flush=True)
    if options.where != "judge":
        subprocess.run(["cmake", "--build", options.build, "--target", "audit_mpi_clients"], check=True, stdout=sys.stderr)
    if options.where == "brief":
        return run_brief(options)
    run, names = (run_here, PARTS) if options.where == "here" else (judge_series, SERIES)
    with ThreadPoolExecutor(options.at_once) as pool:
        return sum_up(list(pool.map(lambda name: run(options, name), options.parts or names)))


if __name__ == "__main__":
    sys.exit(main())
