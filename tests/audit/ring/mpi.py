"""A ring that talks only through MPI loses hosts, and meets a second fault while MPI starts again. See docs/mpi.md."""
import random
import time

from ring import restarts
from ring.cluster import Cluster, Shape
from ring.judge import ANSWER, NEXT_CALL, Judge

KILLED_AFTER = 1.5  # from when its launcher learns of the failure
KINDS = ["lost_for_good", "reboot", "silent_reboot", "pause", "cut", "notice"]
SETTINGS = {"OMPI_MCA_pml": "ob1", "OMPI_MCA_btl": "self,vader,tcp", "OMPI_MCA_btl_tcp_if_include": "eth0",
            "OMPI_MCA_mpi_yield_when_idle": "1", "UCX_TLS": "sm,self"}  # the manual says that MPICH 4.0 hangs over TCP by itself


def shape(draws: random.Random) -> Shape:
    hosts, directory = draws.randint(4, 6), draws.random() < 0.5
    return Shape(hosts, draws.randint(hosts, hosts + 2), draws.randint(0, 1), shared=directory and draws.random() < 0.4,
                 arguments={"input": 1, "directory": directory, "interval": 8, "pace_us": 25000}, settings=dict(SETTINGS))


def _strike(cluster: Cluster, draws: random.Random, kind: str) -> None:
    if kind != "lost_for_good":
        return restarts.strike_twice(cluster, draws, [kind, draws.choice(restarts.OF_RANKS + ["reboot", "cut"] * (cluster.level() > 1))])
    with cluster.noted("lost host", "all", machines := [draws.choice(cluster.holders())]):
        cluster.power_off(machines, silently=True)
        time.sleep(ANSWER)


def deal(cluster: Cluster, draws: random.Random, kinds: list[str] | None = None) -> None:
    cluster.shape.settings["TMPDIR"] = str(cluster.folder)  # for what a killed Open MPI leaves behind
    cluster.start_job(cluster.machines)
    for kind in kinds or draws.sample(KINDS, 2):
        cluster.copy_disks()
        if not cluster.settle():
            return
        _strike(cluster, draws, kind)
    if cluster.settle():
        cluster.finish()


class MpiJudge(Judge):
    """A rank that waits inside MPI gets no error, so it is held to the time within which it is killed."""

    def checks(self) -> tuple:
        return self.data, self.states, self.one_side, self.blame, self.waits_end, self.saved, self.survival, self.endings, self.statuses

    def waits_end(self) -> None:
        self.seen["restarts of MPI"] += len(self.first_members) - 1
        for process in self.members:
            for wait in process.all("waiting")[-1:]:
                met = [note for note in self.notes if note["at"] < wait["at"] and wait["began"] < note["until"] + NEXT_CALL]
                if not any(note["kind"] == "starved" or note["fails"] == "moved" or process.machine in note["machines"]
                           or process.pid in note.get("paused", []) for note in met):
                    self.measure("wait inside MPI", seconds := wait["at"] - wait["began"])
                    self.require(seconds <= ANSWER + KILLED_AFTER, "Answer", f"{process} waited inside MPI for {seconds:.2f} s: {wait}")
