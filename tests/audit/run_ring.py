"""Runs short trials on this machine, each from a seed of its own, and judges each. It needs root.

cuts        cuts in stages, and pauses: only one side may go on
detours     cuts that a third host can span, during steps, saves and a restart: they must cost no process
lives       an operator's life: no saved checkpoint may be lost, from job to job
short-jobs  one fault at any moment: nothing may hang, and the status must agree with the results
calls       a lack of memory, mixed routes, threads and mistakes in groups: no call may give a wrong answer
stops       Ctrl-Z and debuggers: those that the manual allows must cost no process
storms      faults and moves that wait for nothing: no wrong state, no lost file, no false success and no hang
weather     a network that loses, repeats and reorders packets, by fits and starts: that must cost no process
early-drains  short jobs that may not start again: a drain must not fail them
restarts    a second fault during a restart, and ranks that rejoin: the job must go on from its latest save
amnesia     machines come back with empty or earlier disks: the work may never go back in silence
tasks       a pool of tasks: each is done once, and only those that a fault touched start again
strangers   noise, playback and floods at the launchers' ports: they must get nothing, and cost nothing
fields      grids that resume on other ranks and hosts, through faults: they must keep every bit
openmpi, mpich  a ring of MPI's own loses hosts: it must go on from its latest save. Build the target audit_mpi_clients first.
lost-relays a fault hits the host that carries a cut pair's traffic: another must take over
crowd       4,096 ranks, with long timeouts

Only the folders of trials that broke a promise are kept. A seed fixes a trial's choices, but not its timing."""
import argparse
import collections
import contextlib
import json
import os
import pathlib
import random
import shutil
import subprocess
import sys
import threading
import time
import traceback

import records
from campaign import sum_up
from harness import Network, enter_private_namespaces, skip_without_namespaces
from harness.network import feed
from ring import (amnesia, calls, crowd, cuts, detours, early_drains, fields, lives, lost_relays, mpi, restarts, short_jobs, stops,
                  storms, strangers, tasks, weather)
from ring.cluster import Cluster
from ring.judge import Judge

RING = "{clients}/audit_ring_client"
# Each has a module with `shape` and `deal`, a client, and a judge.
CAMPAIGNS = {"cuts": (cuts, RING, Judge), "lives": (lives, RING, Judge), "short-jobs": (short_jobs, RING, Judge),
             "calls": (calls, "{clients}/audit_calls_client", calls.CallsJudge),
             "stops": (stops, RING, stops.StopsJudge), "storms": (storms, RING, storms.StormsJudge),
             "weather": (weather, RING, weather.WeatherJudge), "early-drains": (early_drains, RING, Judge),
             "restarts": (restarts, RING, Judge), "amnesia": (amnesia, RING, amnesia.AmnesiaJudge),
             "tasks": (tasks, RING, tasks.TasksJudge), "strangers": (strangers, RING, strangers.StrangersJudge),
             "detours": (detours, RING, detours.DetoursJudge), "crowd": (crowd, RING, crowd.CrowdJudge),
             "fields": (fields, f"{fields.PYTHON} {fields.CLIENT}/client.py", fields.FieldsJudge),
             "openmpi": (mpi, f"{RING}_openmpi", mpi.MpiJudge), "mpich": (mpi, f"{RING}_mpich", mpi.MpiJudge),
             "lost-relays": (lost_relays, RING, lost_relays.LostRelaysJudge)}
MACHINES = 10
STARVED = 0.25  # how much too long a sleep must take, in seconds, before the trial's times are not judged


def parse():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("campaign", choices=CAMPAIGNS)
    parser.add_argument("folder", type=lambda text: pathlib.Path(text).resolve(), help="a new one")
    parser.add_argument("--seed", type=int, default=1, help="the first trial's")
    parser.add_argument("--trials", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=float("inf"), help="start no trial after so long")
    parser.add_argument("--at-once", type=int, default=1, help="two or three for each idle core")
    parser.add_argument("--kinds", nargs="*", help="these faults, in place of those that the seed would choose")
    parser.add_argument("--relays", action="store_true", help="even in the campaigns that switch them off")
    parser.add_argument("--keep", action="store_true", help="keep the folders of all trials")
    parser.add_argument("--halyard", default="build/bin/halyard", type=os.path.abspath)
    parser.add_argument("--clients", default="build/tests/bin", type=os.path.abspath, help="their folder")
    parser.add_argument("--client", help="a command, with absolute paths, in place of the campaign's own")
    parser.add_argument("--fickle", nargs="?", const="build/lib/libaudit_fickle_kernel.so", type=os.path.abspath,
                        help="machines have clocks of their own, and the kernel of fickle_kernel.c")
    parser.add_argument("--worker", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def make_network(machines):
    """All namespaces share one small table of learnt neighbours, which permanent entries do not fill."""
    network = Network(machines)
    addresses = {machine.address: f"02:00:00:00:00:{number:02x}" for number, machine in enumerate(network)}
    for machine in network:
        feed("ip -batch -", f"link set eth0 address {addresses[machine.address]}",
             *(f"neigh replace {ip} lladdr {mac} dev eth0 nud permanent" for ip, mac in addresses.items()),
             prefix=machine.enter)
    return network


def note_starvation(cluster, is_over):
    while not is_over.is_set():
        start = time.time()
        is_over.wait(0.05)
        if time.time() > start + 0.05 + STARVED:
            cluster.note("starved", at=start)


def run_trial(options, network, seed):
    (campaign, client, judge), draws, is_over = CAMPAIGNS[options.campaign], random.Random(seed), threading.Event()
    client = (options.client or client).format(clients=options.clients).split()
    shape = campaign.shape(draws)
    if options.relays:
        shape.settings["HALYARD_RELAY"] = "on"
    cluster = Cluster(network, options.halyard, client, options.folder / str(seed), shape, options.fickle)
    threading.Thread(target=note_starvation, args=(cluster, is_over), daemon=True).start()
    try:
        with contextlib.closing(cluster):
            campaign.deal(cluster, draws, options.kinds)
        verdict = judge.load(cluster.folder).verdict()
        verdict["violations"] += records.crashes([cluster.folder])
    except Exception:
        verdict = {"violations": [f"The audit: {traceback.format_exc()}"]}
    is_over.set()
    with contextlib.suppress(ChildProcessError):  # this process is the namespace's init
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass
    if not verdict["violations"] and not options.keep:
        shutil.rmtree(cluster.folder)
    return verdict | {"seed": seed}


def work(options):
    """Takes the next seed that no other worker has taken."""
    enter_private_namespaces()
    network = make_network(getattr(CAMPAIGNS[options.campaign][0], "MACHINES", MACHINES))
    deadline = time.time() + options.seconds
    for seed in range(options.seed, options.seed + options.trials):
        if time.time() > deadline:
            break
        with contextlib.suppress(FileExistsError), open(options.folder / f"{seed}.verdict", "x") as file:
            json.dump(verdict := run_trial(options, network, seed), file)
            for violation in {text.partition(":")[0]: text for text in reversed(verdict["violations"])}.values():
                print(f"seed {seed}: {violation[:700]}", flush=True)


def report(folder):
    """Prints the sum of the verdicts, and returns an exit status."""
    verdicts = [json.loads(text) for path in folder.glob("*.verdict") if (text := path.read_text())]
    broken = collections.Counter(promise for verdict in verdicts
                                 for promise in {text.partition(":")[0] for text in verdict["violations"]})
    print(f"{len(verdicts)} trials; those that broke each promise: {dict(broken)}")
    return sum_up([(verdicts and not broken, verdicts)])


def main():
    options = parse()
    if options.worker:
        return work(options)
    skip_without_namespaces()
    os.environ.update(PYTHONPATH=str(pathlib.Path(options.halyard).parents[1] / "python"), OMP_NUM_THREADS="1")
    options.folder.mkdir(parents=True)
    workers = [subprocess.Popen([sys.executable, "-B", *sys.argv, "--worker"]) for _ in range(options.at_once)]
    return max([abs(worker.wait()) for worker in workers] + [report(options.folder)])


if __name__ == "__main__":
    sys.exit(main())
