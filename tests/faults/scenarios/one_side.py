"""Cuts that could leave the job running on both of their sides."""

import re
import time

from check_job import NetworkJob
from harness import Network, expect, until
from scenarios.common import START_SECONDS, scenario


def _times(job, event):
    return {(int(rank), int(incarnation)): float(at)
            for rank, incarnation, at in re.findall(rf"rank (\d+) incarnation (\d+) {event} at ([\d.]+)", job.output())}


@scenario()
def cut_in_stages(setting, hosts=3, ranks=5, gap=1.75):
    """The first hosts, a minority, lose half of the others, and `gap` seconds later the rest."""
    network = Network(hosts)
    minority = range((hosts - 1) // 2)
    stages = range(len(minority), (hosts + len(minority)) // 2), range((hosts + len(minority)) // 2, hosts)
    job = NetworkJob(setting, network, hosts, ranks)
    job.launch_all("run", "--restarts", ranks, program=[setting.halyard.parents[1] / "tests/bin/faults_sides"])
    job.await_matches(r"incarnation 0 began", ranks, START_SECONDS)
    cut_off = {int(rank) for host in minority for rank in re.findall(r"rank (\d+) incarnation 0", job.launchers[host].out)}
    time.sleep(0.5)
    began_cutting = time.monotonic()
    for others, pause in zip(stages, (gap, 0)):
        sides = job.machines_of(minority), job.machines_of(others)
        network.drop(network.between(*sides), network.between(*reversed(sides)))
        time.sleep(pause)
    missed_the_gap = time.monotonic() - began_cutting > gap + 0.1  # as on a busy machine

    def newest(event):
        return {rank for rank, incarnation in _times(job, event) if incarnation > 0}

    def settled():
        running = _times(job, "began").keys() - _times(job, "last acted").keys()
        # After a longer gap than was asked for, evictions may leave the first hosts alone: known_bug.healthy_end_is_evicted.
        outlasted = missed_the_gap and running == {(rank, 0) for rank in cut_off}
        return not running or outlasted or (cut_off <= newest("began") and len({rank for rank, _ in running}) == ranks)

    until(settled, lambda: f"one side to take over, or both to stop: {job}", 40)
    began, ended = _times(job, "began"), _times(job, "last acted")
    for rank, incarnation in began:
        successors = [at for (other, later), at in began.items() if other == rank and later > incarnation]
        expect(not successors or ended.get((rank, incarnation), float("inf")) < min(successors),
               f"rank {rank} acted after its replacement had begun:\n{job.output()}")
    job.close()
    return {"went_on": len(began) > len(ended), "healthy_ranks_lost": len({rank for rank, _ in ended} - cut_off)}
