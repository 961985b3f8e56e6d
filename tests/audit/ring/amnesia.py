"""Machines forget: they start again with an empty disk, or with a copy that was made some saves ago.

Within the checkpoint's level the work must go on from the latest save. Beyond it, at least one machine that ran ranks
still remembers, so the work may be refused, but may never go back in silence."""
import random
import shutil
import time

from ring.cluster import Cluster, Shape
from ring.judge import Judge

KINDS = ["between_jobs", "between_jobs", "beyond_the_level", "most_keepers", "one_by_one"]


def shape(draws: random.Random) -> Shape:
    hosts = draws.randint(3, 8)
    return Shape(hosts, draws.randint(hosts, hosts + 3), draws.randint(0, 2),
                 arguments={"input": 1, "directory": 1, "interval": 8, "pace_us": 25000})


class Amnesia:
    def __init__(self, cluster: Cluster, draws: random.Random) -> None:
        self.cluster, self.draws = cluster, draws

    def _forget(self, machines: list[int]) -> None:
        share_of_empty = self.draws.choice([0, 0.5, 1])
        for machine in machines:
            if is_empty := self.draws.random() < share_of_empty:
                shutil.rmtree(self.cluster.disk(machine))
            else:
                self.cluster.put_back_disk(machine)
            self.cluster.note(f"return with {'an empty' if is_empty else 'an earlier'} disk", machines=[machine])

    def _resume(self, forgetful: list[int], may_be_refused: bool) -> None:
        cluster, machines = self.cluster, self.cluster.machines
        cluster.note("job killed", "job")
        cluster.power_off(machines)
        self._forget(forgetful)
        cluster.note("resumption", job=cluster.job + 1, foreign=False, beyond=may_be_refused)
        cluster.start_job(machines if self.draws.random() < 0.5 else self.draws.sample(machines, len(machines)))

    def between_jobs(self) -> None:
        """Half of these jobs die in the middle of a restart."""
        forgetful = self.draws.sample(self.cluster.holders(), self.cluster.level())
        if self.draws.random() < 0.5:
            self.cluster.kill_ranks({0: self.cluster.processes()[0].pid})
            time.sleep(self.draws.uniform(0, 0.5))
        self._resume(forgetful, False)

    def beyond_the_level(self) -> None:
        holders = self.cluster.holders()
        self._resume(self.draws.sample(holders, self.draws.randint(self.cluster.level() + 1, len(holders) - 1)), True)

    def most_keepers(self) -> None:
        """They start again at once with their old commands, while the rest of the job runs on, or is paused."""
        def reboot() -> None:
            with cluster.noted("lost host", "all", forgetful):
                cluster.power_off(forgetful, silently=self.draws.random() < 0.5)
            self._forget(forgetful)
            cluster.heal()
            for machine in forgetful:
                cluster.start(machine)

        cluster, holders = self.cluster, self.cluster.holders()
        forgetful = self.draws.sample(holders, self.draws.randint(len(holders) // 2 + 1, len(holders) - 1))
        if self.draws.random() < 0.5:
            cluster.pause(sorted(set(cluster.machines) - set(forgetful)), 4, reboot)
        else:
            reboot()
        time.sleep(6)
        self._resume([], True)

    def one_by_one(self) -> None:
        """In the end no launcher is left that saw the job begin."""
        cluster = self.cluster
        for machine in self.draws.sample(cluster.machines, len(cluster.machines)):
            with cluster.noted("lost host", "all", [machine]):
                cluster.power_off([machine])
            self._forget([machine])
            cluster.start(machine)
            if not cluster.settle():
                return


def deal(cluster: Cluster, draws: random.Random, kinds: list[str] | None = None) -> None:
    cluster.start_job(cluster.machines)
    for kind in kinds or draws.sample(KINDS, 2):
        if not cluster.settle():
            return
        cluster.copy_disks()
        time.sleep(draws.choice([0.2, 0.5, 1]))
        getattr(Amnesia(cluster, draws), kind)()
    if cluster.settle():
        cluster.finish()


class AmnesiaJudge(Judge):
    def checks(self) -> tuple:
        return self.data, self.states, self.one_side, self.blame, self.saved, self.survival, self.endings, self.statuses
