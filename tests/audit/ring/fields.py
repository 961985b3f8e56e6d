"""Jobs of field_client/ are killed, and resume on other numbers of ranks and hosts, with faults during that restore.

Whatever was restored, read from the files or written as a result must have the bits that one array has at that step."""
import dataclasses
import json
import pathlib
import random
import shutil
import subprocess
import time

from ring.cluster import Cluster, Shape, some_impairment
from ring.judge import Judge
from ring.restarts import Fault, await_moment

CLIENT = pathlib.Path(__file__).resolve().parents[1] / "field_client"
PYTHON = "/usr/bin/python3"  # it has NumPy
RESUMPTIONS, MACHINES = 3, 7
KINDS = ["calm", "fewer_disks", "job_killed", "kill", "reboot", "silent_reboot", "pause", "cut"]


def shape(draws: random.Random) -> Shape:
    hosts = draws.randint(1, MACHINES)
    return Shape(hosts, draws.randint(hosts, hosts + 3), 0, shared=draws.random() < 0.4, settings=some_impairment(draws),
                 arguments={"input": draws.randrange(1 << 30), "directory": 1, "interval": draws.choice([4, 5, 7]), "pace_us": 30000})


def _kill_job(cluster: Cluster) -> None:
    cluster.note("job killed", "job")
    cluster.power_off(cluster.machines)


def _read_the_files(cluster: Cluster, draws: random.Random) -> None:
    """Local disks are first copied into one directory."""
    gathered = cluster.disk(0) / "checkpoints" if cluster.shape.shared else cluster.folder / f"gathered{cluster.job}"
    for folder in cluster.folder.glob("disks/[0-9]*/checkpoints"):
        shutil.copytree(folder, gathered, dirs_exist_ok=True)
    run = subprocess.run([PYTHON, CLIENT / "read_saved.py", gathered, str(draws.random())], capture_output=True, text=True)
    cluster.note("export", **{"error": run.stderr[-500:]} if run.returncode else json.loads(run.stdout))


def _resume(cluster: Cluster, draws: random.Random, lost: int, fewest_hosts: int) -> None:
    """So many of the last job's machines are gone for good. The others that are not hosts now stand by as spares, which
    a job on one host cannot have."""
    old = cluster.shape
    kept = draws.sample(cluster.machines, len(cluster.machines) - lost) * old.has_local_disks
    for machine in set(range(MACHINES) if old.has_local_disks else ()) - set(kept):
        shutil.rmtree(cluster.disk(machine))
    hosts = draws.sample(range(MACHINES), draws.randint(max(fewest_hosts, 1 + old.has_local_disks), MACHINES))
    ranks = draws.choice([ranks for ranks in range(len(hosts), len(hosts) + 4) if ranks != old.ranks])
    cluster.machines = hosts + [machine for machine in kept if machine not in hosts]
    cluster.shape = dataclasses.replace(old, hosts=len(hosts), ranks=ranks, spares=len(cluster.machines) - len(hosts))
    (cluster.folder / "shape.json").write_text(json.dumps(dataclasses.asdict(cluster.shape)))
    cluster.note("resumption", job=cluster.job + 1, foreign=False, lost=lost, was=[old.hosts, old.ranks], now=[hosts, ranks])
    cluster.start_job(cluster.machines)


def _resume_through(cluster: Cluster, draws: random.Random, kind: str) -> None:
    level = cluster.level()
    _kill_job(cluster)
    _read_the_files(cluster, draws)
    if kind.endswith("reboot") and cluster.shape.has_local_disks and not level:
        kind = "pause"  # the machine might lose its disk, and the checkpoint was not said to survive that
    since = time.time()
    _resume(cluster, draws, level * (kind == "fewer_disks"), 3 if hasattr(Fault, kind) else 1)
    if kind in ("calm", "fewer_disks"):
        return
    await_moment(cluster, draws.choice(["restoring", "restoring", "restored"]), since, seconds=30)
    time.sleep(draws.choice([0, 0.03, 0.3]) * draws.random())
    if kind == "job_killed":
        _kill_job(cluster)
        return _resume(cluster, draws, 0, 1)
    if kind == "kill":
        rank, process = draws.choice(sorted(cluster.processes().items()))
        return cluster.kill_ranks({rank: process.pid})
    getattr(Fault(cluster, draws.random(), draws.choice(cluster.machines)), kind)()


def deal(cluster: Cluster, draws: random.Random, kinds: list[str] | None = None) -> None:
    for machine in range(MACHINES):
        (cluster.folder / "copies" / str(machine)).mkdir(parents=True)
    cluster.start_job(cluster.machines)
    for kind in kinds or draws.sample(KINDS, RESUMPTIONS):
        if not cluster.settle():
            return
        cluster.copy_disks()
        time.sleep(draws.uniform(0, 0.5))
        _resume_through(cluster, draws, kind)
    if cluster.settle():
        cluster.finish()


class FieldsJudge(Judge):
    def __init__(self, shape: Shape, processes: list, notes: list[dict]) -> None:
        super().__init__(shape, processes, notes)
        self.faults = [fault for fault in self.faults if fault["kind"] != "export"]
        for process in processes:
            process.group = "the world"  # one line of checkpoints, whatever the job's size

    def checks(self) -> tuple:
        return self.bits, self.exports, self.one_side, self.answers, self.saved, self.survival, self.endings, self.statuses

    def bits(self) -> None:
        states = [line for _, line in self.each("restored", "result", "gathered")] + [each for each in self.noted("export") if "box" in each]
        states.sort(key=lambda state: state["step"])
        questions = json.dumps([self.run, [(state["step"], state["box"]) for state in states]])
        answers = json.loads(subprocess.check_output([PYTHON, CLIENT / "model.py"], input=questions, text=True))
        for state, right in zip(states, answers, strict=True):
            self.seen["boxes of fields"] += 1
            wrong = [name for name, digest in state["digests"].items() if digest != right[name]]
            self.require(not wrong, "Same bits", f"{wrong} are wrong in {state}")
        self.seen["resumptions on other ranks"] += len({process.job for process, line in self.each("restored") if process.job and line["step"]})

    def exports(self) -> None:
        for export in self.noted("export"):
            latest = max(save["step"] for process, save in self.each("saved") if process.job == export["job"] and save["in_directory"])
            self.require(export.get("step", -1) >= latest, "Export", f"step {latest} was saved, but the files gave {export}")
