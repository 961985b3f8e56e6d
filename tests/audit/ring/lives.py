"""An operator's life: drains, notices, losses, machines that return, and jobs that are killed and resumed.

Each event waits until the job has got over the last, so every saved checkpoint must be restorable throughout."""
import hashlib
import shutil
import time

from ring.cluster import Cluster, Shape, some_impairment

EVENTS = 10
FOREIGN_INPUT = 2


def shape(draws):
    hosts = draws.randint(2, 8)
    ranks = draws.choice([hosts, hosts, min(2 * hosts, 12), hosts + 1])
    directory = draws.random() < 0.7
    return Shape(hosts, ranks, draws.randint(0, 2), shared=directory and draws.random() < 0.25,
                 arguments={"input": 1, "groups": draws.choice([1, 1, 2, min(hosts, 3)]), "striped": draws.random() < 0.3,
                            "directory": directory, "interval": 8, "pace_us": 25000,
                            "start_again": draws.random() < 0.5},
                 settings=some_impairment(draws) | {"HALYARD_RELAY": "off"})  # or cut_pair would be no fault


def contents(folder):
    """The digests of the files that are large enough to be a checkpoint's. One that ends in .new was never saved."""
    found = set()
    for path in folder.rglob("*"):
        try:
            if path.is_file() and path.suffix != ".new" and len(data := path.read_bytes()) > 4096:
                found.add(hashlib.sha256(data).hexdigest())
        except FileNotFoundError:
            pass  # the running job has superseded it
    return found


class Life:
    def __init__(self, cluster, draws):
        self.cluster, self.draws, self.shape = cluster, draws, cluster.shape
        self.foreign = {}  # by machine: the contents of the other run's disk that it has been given

    def kinds(self):
        away = len(self.cluster.machines) - len(self.cluster.running())
        return (["drain", "drain", "two_drains", "kill_in_drain", "notice", "two_notices", "lose", "kill",
                 self.draws.choice(["cut_in_stages", "cut_tcp", "cut_pair"])] + ["come_back"] * 6 * away
                + ["resume", "resume", "resume_with_read_errors", "intrude"] * self.shape.arguments["directory"])

    def run_another_job(self):
        """It has another input and the same description, and its disks are put aside."""
        self.cluster.start_job(self.cluster.machines[:self.shape.hosts], input=FOREIGN_INPUT, interval=1, pace_us=2000)
        self.cluster.note("another run")
        self.cluster.settle()
        self.cluster.power_off(self.cluster.machines)
        (self.cluster.folder / "disks").rename(self.cluster.folder / "foreign")

    def _holders(self, count):
        """One always stays."""
        holders = self.cluster.holders()
        return self.draws.sample(holders, min(count, len(holders) - 1))

    def _index_of(self, machine):
        return self.cluster.processes()[self.cluster.ranks_on([machine])[0]].all("restored")[-1]["host"]

    def _drain(self, count, meanwhile=lambda: None):
        machines = self._holders(count)
        with self.cluster.noted("drain", "moved", machines) as fault:
            commands = [self.cluster.drain(machine, self._index_of(machine)) for machine in machines]
            meanwhile()
            fault["statuses"] = [self.cluster.status_of(command, 60) for command in commands]
            gone = [machine for machine, status in zip(machines, fault["statuses"]) if status == 0]
            fault["exits"] = [self.cluster.status_of(self.cluster.launchers[machine], 30) for machine in gone]
            for command in commands:
                command.close()
            self.cluster.power_off(gone)

    def drain(self):
        self._drain(1)

    def two_drains(self):
        self._drain(2)

    def kill_in_drain(self):
        self._drain(1, lambda: time.sleep(self.draws.uniform(0, 0.5)) or self.kill())

    def _notice(self, count):
        machines = self._holders(count)
        with self.cluster.noted("notice", "moved", machines) as fault:
            for machine in machines:
                self.cluster.give_notice(machine)
                time.sleep(self.draws.uniform(0, 0.3))
            fault["exits"] = [self.cluster.status_of(self.cluster.launchers[machine], 40) for machine in machines]
            self.cluster.power_off(machines)

    def notice(self):
        self._notice(1)

    def two_notices(self):
        self._notice(2)

    def lose(self):
        """As many hosts as the checkpoint is said to survive."""
        if machines := self._holders(min(self.cluster.level(), self.draws.randint(1, 2))):
            with self.cluster.noted("lost host", "all", machines):
                self.cluster.power_off(machines, silently=True)
                time.sleep(3)
                self.cluster.network.heal()

    def _cut_off(self, kind, harm):
        """One host is at fault, so the loss is within any level but 0. `harm` is given it, and the others."""
        for machine in self._holders(min(self.cluster.level(), 1)):
            others = [other for other in self.cluster.holders() if other != machine]
            with self.cluster.noted(kind, "all", [machine]):
                harm(machine, self.draws.sample(others, len(others)))
                time.sleep(5)
                self.cluster.network.heal()

    def cut_in_stages(self):
        def harm(machine, others):
            for other in others:
                self.cluster.cut([machine], [other])
                time.sleep(seconds / len(others))
            self.cluster.isolate([machine])

        seconds = self.draws.uniform(0.5, 4)
        self._cut_off("cut in stages", harm)

    def cut_tcp(self):
        self._cut_off("cut of TCP", lambda machine, others: self.cluster.cut([machine], others, "ip protocol tcp"))

    def cut_pair(self):
        self._cut_off("cut pair", lambda machine, others: self.cluster.cut([machine], others[:1]))

    def intrude(self):
        """Another job is started by mistake, on the same machines and disks."""
        ours = self.cluster
        other = Cluster(ours.network, ours.halyard, ours.client, ours.folder.with_suffix(".other"), self.shape)
        other.disk = ours.disk
        indices = {self._index_of(machine): machine for machine in ours.holders()}
        if len(indices) == self.shape.hosts:
            other.start_job([indices[index] for index in range(self.shape.hosts)], input=FOREIGN_INPUT)
            time.sleep(2)
        for launcher in other.launchers.values():
            launcher.close()
        if processes := other.processes().values():
            ours.note("second job", ran=sum(bool(process.first("restored")) for process in processes))
        shutil.rmtree(other.folder)

    def kill(self):
        rank, process = self.draws.choice(sorted(self.cluster.processes().items()))
        self.cluster.kill_ranks({rank: process.pid})

    def _empty_disk(self, machine):
        self._note_foreign_files(machine)
        shutil.rmtree(self.cluster.disk(machine))

    def _note_foreign_files(self, machine):
        if given := self.foreign.pop(machine, None):
            self.cluster.note("foreign files", machines=[machine], given=len(given),
                              missing=len(given - contents(self.cluster.disk(machine))))

    def come_back(self):
        """A launcher needs the rendezvous, so its machines come back first if they have all gone."""
        running = self.cluster.running()
        away = [machine for machine in self.cluster.machines if machine not in running]
        if not set(running) & set(self.cluster.rendezvous):
            away = self.cluster.rendezvous
        machines = self.draws.sample(away, self.draws.choice([1, 1, len(away)]))
        for machine in machines:
            disk = self.draws.choice(["old", "old", "empty", "foreign"]) if self.shape.has_local_disks else "old"
            if disk != "old":
                self._empty_disk(machine)
            if disk == "foreign":
                source = self.cluster.folder / "foreign" / str(self.draws.randrange(self.shape.hosts))
                shutil.copytree(source, self.cluster.disk(machine), dirs_exist_ok=True)
                self.foreign[machine] = contents(source)
            self.cluster.note(f"return with {disk} disk", machines=[machine])
        for machine in machines:
            self.cluster.start(machine, as_spare=self.draws.random() < 0.3)
        time.sleep(2)

    def _kill_job(self):
        self.cluster.note("job killed", "job")
        self.cluster.power_off(self.cluster.machines)
        self.cluster.network.heal()

    def _start_job(self, **facts):
        machines = self.cluster.machines
        self.cluster.note("resumption", job=self.cluster.job + 1, foreign=bool(self.foreign), **facts)
        self.cluster.start_job(machines if self.draws.random() < 0.4 else self.draws.sample(machines, len(machines)))

    def resume(self, is_settled=True):
        """Every machine comes back. If the job refuses another run's files, the operator removes them."""
        emptied = self._holders(min(self.cluster.level(), self.draws.randint(0, 2))) if is_settled and self.shape.has_local_disks else []
        self._kill_job()
        for machine in emptied:
            self._empty_disk(machine)
        self._start_job(emptied=emptied)
        if self.foreign and not self.cluster.settle():
            self._kill_job()
            for machine, given in list(self.foreign.items()):
                self._note_foreign_files(machine)
                for path in list(self.cluster.disk(machine).rglob("*")):
                    if path.is_file() and hashlib.sha256(path.read_bytes()).hexdigest() in given:
                        path.unlink()
            self._start_job()

    def resume_with_read_errors(self):
        """Some files cannot be read for one job. Whatever it does, the next must find them."""
        self._kill_job()
        share = self.draws.choice([0.2, 0.6, 1])
        files = [path for path in sorted((self.cluster.folder / "disks").rglob("*"))
                 if path.is_file() and self.draws.random() < share]
        modes = {path.stat().st_ino: path.stat().st_mode for path in files}  # a store may rename their folders
        for path in files:
            path.chmod(0)
        self._start_job(unreadable=len(files))
        self.cluster.settle()
        self._kill_job()
        for path in (self.cluster.folder / "disks").rglob("*"):
            if not path.stat().st_mode & 0o777:
                path.chmod(modes[path.stat().st_ino])
        self.resume(is_settled=False)

    def note_foreign_files(self):
        for machine in list(self.foreign):
            self._note_foreign_files(machine)


def deal(cluster, draws, kinds=None):
    life = Life(cluster, draws)
    if cluster.shape.has_local_disks:
        life.run_another_job()
    cluster.start_job(cluster.machines)
    is_settled = cluster.settle()
    for kind in kinds or [None] * EVENTS:
        if not is_settled:
            break
        getattr(life, kind or draws.choice(life.kinds()))()
        is_settled = cluster.settle()
        if not is_settled and cluster.shape.arguments["directory"]:
            life.resume(is_settled=False)
            is_settled = cluster.settle()
    if is_settled:
        cluster.finish()
    life.note_foreign_files()
