"""Cuts that could leave the job running on both of their sides."""

import re
import time

from check_job import NetworkJob
from harness import Network, expect, until
from scenarios.common import START_SECONDS, scenario


def _times(job, event):
    """By rank and incarnation, the latest."""
    return {(int(rank), int(incarnation)): float(at)
            for rank, incarnation, at in re.findall(rf"rank (\d+) incarnation (\d+) {event} at ([\d.]+)", job.output())}


@scenario()
def cut_in_stages(setting, hosts=3, ranks=5, gap=1.75, relay="off"):
    """The first hosts, a minority, lose half of the others, and `gap` seconds later the rest."""
    network = Network(hosts)
    minority = range((hosts - 1) // 2)
    stages = range(len(minority), (hosts + len(minority)) // 2), range((hosts + len(minority)) // 2, hosts)
    job = NetworkJob(setting, network, hosts, ranks, {"HALYARD_RELAY": relay})
    job.launch_all("run", "--restarts", ranks, program=[setting.halyard.parents[1] / "tests/bin/faults_sides"])
    job.await_matches(r"incarnation 0 began", ranks, START_SECONDS)
    time.sleep(0.5)
    for others, pause in zip(stages, (gap, 0)):
        sides = job.machines_of(minority), job.machines_of(others)
        network.drop(network.between(*sides), network.between(*reversed(sides)))
        time.sleep(pause)

    def went_on():
        began = _times(job, "began")
        newest = max(incarnation for _, incarnation in began)
        return newest > 0 and all((rank, newest) in began for rank in range(ranks))

    until(went_on, lambda: f"the majority to take over: {job}", 40, interval=0.1)
    time.sleep(0.5)  # for a rank that still acts to say so
    began, acted = _times(job, "began"), _times(job, "acted")
    for (rank, incarnation), last in acted.items():
        expect(all(last < at for (_, later), at in began.items() if later > incarnation),
               f"rank {rank} of incarnation {incarnation} acted at {last}, after a later one had begun: {began}")
    job.close()
    return {"incarnations": len({incarnation for _, incarnation in began})}
