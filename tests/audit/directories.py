"""Checkpoints in a directory. A job is run to its end, its files are damaged, and the next job must do as documented.

Then a disk fills up under a running job. It takes the options of `run_stencil.py here`, and needs root."""
import collections
import contextlib
import copy
import json
import pathlib
import random
import shutil
import signal
import subprocess
import sys

import run_stencil
from harness import TimedOut, enter_private_namespaces, send_signal, until
from stencil.history import History
from stencil.judge import DIRECTORY, LOST, Judge
from stencil.machine import Operator

OLDER, NEWEST = 40, 60  # the steps of the two checkpoints that the first job leaves
MISMATCH, NO_CHECKPOINT = "mismatch", "no checkpoint"
STATUSES = {6: MISMATCH, 11: NO_CHECKPOINT}


def flip(path, place):
    data = bytearray(path.read_bytes())
    data[place % len(data)] ^= 1 << place % 8
    path.write_bytes(data)


def cut_short(path, draws):
    path.write_bytes(path.read_bytes()[:draws.randrange(path.stat().st_size)])


def zero_a_page(path, draws):
    data = bytearray(path.read_bytes())
    start = draws.choice([at for at in range(0, len(data) - 4096, 4096) if any(data[at:at + 4096])])
    path.write_bytes(data[:start] + bytes(4096) + data[start + 4096:])


DAMAGES = {
    "a flipped bit": lambda path, draws: flip(path, draws.getrandbits(32)),
    "a flipped bit near the start": lambda path, draws: flip(path, draws.randrange(200)),
    "a flipped bit near the end": lambda path, draws: flip(path, -1 - draws.randrange(64)),
    "a torn file": cut_short,
    "a page of zeros": zero_a_page,
    "an empty file": lambda path, draws: path.write_bytes(b""),
    "noise": lambda path, draws: path.write_bytes(draws.randbytes(path.stat().st_size)),
    "a missing file": lambda path, draws: path.unlink(),
}


class Cases:
    def __init__(self, options):
        self.options, self.root, self.draws = options, pathlib.Path(options.records), random.Random(options.seed)
        self.ranks, self.disks = options.hosts * options.ranks_per_host, self.root / "disks"
        options.checkpoint_dir = not options.shared
        self.violations, self.seen = [], collections.Counter()
        for name in "twin", "original":
            shutil.rmtree(self.disks, ignore_errors=True)
            self.expect(name, {0})
            shutil.copytree(self.disks, self.root / f"{name} disks")

    def start(self, name, restarts, *arguments, **changes):
        options = copy.copy(self.options)
        vars(options).update(changes, restarts=restarts, records=self.root / f"job{self.seen['jobs']}", disks=self.disks, spares=0,
                             arguments=[f"seed={options.seed}", *["directory=checkpoints"] * options.shared, "interval=20",
                                        "description=audit", *arguments])  # each job has its own folder of records
        options.records.mkdir()
        (options.records / "case.txt").write_text(name)
        self.seen["jobs"] += 1
        job = run_stencil.LocalJob(options)
        job.start()
        return job

    def require(self, holds, name, text):
        if not holds:
            self.violations.append(f"Saved: {name}: {text}")

    def expect(self, name, allowed, *arguments, **changes):
        """Runs a job. All its members must begin at one of the `allowed` steps, or end with one of those statuses."""
        job = self.start(name, 0, f"steps={NEWEST + 4}", *arguments, **changes)
        job.everywhere(lambda me: me.await_exit("a launcher", None, run_stencil.WAIT_SECONDS))
        job.close()
        history = History.load([job.options.records])
        judge = Judge(history)
        self.violations += [f"{text} ({name})" for text in judge.verdict(judge.exit_statuses)["violations"]]
        outcomes = [process.first("restored")["step"] if process.first("restored") else
                    STATUSES.get((process.first("gave up") or {}).get("status")) for process in history.processes]
        self.require(len(set(outcomes)) == 1 and outcomes[0] in allowed, name, f"{outcomes}, and not one of {allowed}")
        self.require(all(line["unchanged"] for process in history.processes for line in process.all("memory")), name,
                     "a restore that failed has changed memory")
        self.require({line["status"] == 0 for line in history.exits} == {isinstance(outcomes[0], int)}, name,
                     f"the launchers exited with {[line['status'] for line in history.exits]}")
        said = "".join(path.read_text() for path in job.options.records.rglob("*.log"))
        self.require(outcomes[0] != OLDER or f"step {NEWEST}" in said, name, "it went back in silence")
        has_warned = "starts afresh" in said or "has not resumed" in said
        self.require(outcomes[0] != 0 or MISMATCH not in allowed or has_warned, name, "it started afresh in silence")
        self.seen[f"outcome {outcomes[0]}"] += 1
        return history

    def file(self, member, step, disks=None):
        name = f"members/{member}/*-step-{step}.part" if self.options.shared else f"*-step-{step}.rank-{member}.part"
        return next((disks or self.disks).glob(f"*/checkpoints/*/{name}"))

    def afresh(self):
        """Puts the first job's files back, and returns two members."""
        shutil.rmtree(self.disks)
        shutil.copytree(self.root / "original disks", self.disks)
        return self.draws.sample(range(self.ranks), 2)

    def damaged_files(self):
        """In local directories other hosts hold shards, from which the newest must be rebuilt."""
        before = {OLDER} if self.options.shared else {NEWEST}
        self.afresh()
        self.expect("whole files", {NEWEST})
        for name, damage in DAMAGES.items():
            damage(self.file(self.afresh()[0], NEWEST), self.draws)
            self.expect(name, before)
        for name in self.draws.sample(sorted(set(DAMAGES) - {"a page of zeros"}), 3):
            self.afresh()
            ending = "manifest" if self.options.shared else "*.receipt"
            DAMAGES[name](next(self.disks.rglob(f"*-step-{NEWEST}.{ending}")), self.draws)
            self.expect(f"{name} in a {ending}", before)
        flip(self.file(self.afresh()[0], OLDER), self.draws.getrandbits(32))
        self.expect("the older one damaged", {NEWEST})
        one, other = self.afresh()
        shutil.copy(self.file(other, NEWEST), self.file(one, NEWEST))
        self.expect("another member's file", before | {MISMATCH})
        self.afresh()
        shutil.copy(self.file(one, OLDER), self.file(one, NEWEST))
        self.expect("an older file under the newest name", before | {MISMATCH})
        self.afresh()
        twin = self.file(one, NEWEST, self.root / "twin disks")
        shutil.copy(twin, self.file(one, NEWEST))
        self.expect("the same step of another run", before)
        self.afresh()
        self.file(one, NEWEST).unlink()
        shutil.copy(twin, self.file(one, OLDER).with_name(twin.name))
        self.expect("the same step of another run, under its own name", before)

    def nothing_whole(self):
        for arguments, allowed in ((), NO_CHECKPOINT), (("start_again=1",), 0):
            one, other = self.afresh()
            for path in ([self.file(one, NEWEST), self.file(other, OLDER)] if self.options.shared else
                         [*self.disks.rglob("*.part"), *self.disks.rglob("*.shard")]):
                self.draws.choice([cut_short, zero_a_page])(path, self.draws)
            history = self.expect("both damaged", {allowed}, *arguments)
            origins = {line["origin"] for process in history.processes for line in process.all("restored")}
            self.require(origins <= {LOST}, "both damaged", f"the origins are {origins}")

    def foreign_files(self):
        """To the stores, another program, description or size makes another object, which starts afresh."""
        def contents():
            return {path.read_bytes() for path in self.disks.rglob("*.part")}

        for arguments, changes in ((["description=other"], {}), (["program=other"], {}), (["kib=300"], {}),
                                   ([f"seed={self.options.seed + 1}"], {}),
                                   ([], {"ranks_per_host": self.options.ranks_per_host + 1})):
            self.afresh()
            before = contents()
            self.expect(f"foreign files {arguments} {changes}", {MISMATCH} if self.options.shared else {MISMATCH, 0},
                        *arguments, **changes)
            self.require(contents() >= before, f"foreign files {arguments} {changes}", "they were changed")

    def empty_disks(self):
        if not self.options.shared:
            self.afresh()
            for machine in self.draws.sample(range(self.options.hosts), 2):
                shutil.rmtree(self.disks / str(machine))
            self.expect("two empty disks", {NEWEST})

    @contextlib.contextmanager
    def small_disk(self):
        shutil.rmtree(self.disks)
        disk = self.disks / ("shared" if self.options.shared else str(self.draws.randrange(self.options.hosts)))
        disk.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", disk], check=True)
        try:
            yield disk / "filler"
        finally:
            subprocess.run(["umount", "--lazy", disk], check=True)

    def fill(self, job, filler):
        """Keeps the disk full until every rank has been told of two more failed writes."""
        def failures():
            return [len(process.all("not written")) if self.options.shared else
                    sum(not save["in_directory"] for save in process.all("saved")) for process in job.tail.newest().values()]

        def full_enough():
            with contextlib.suppress(OSError), open(filler, "ab", buffering=0) as file:
                while file.write(bytes(1 << 20)):
                    pass
            return all(now >= then + 2 for now, then in zip(failures(), before))

        before = failures()
        until(full_enough, "every rank to be told of the full disk", run_stencil.WAIT_SECONDS)

    def full_disk(self):
        """A rank is killed while it is full. It is then emptied and filled again, and the whole job is killed."""
        with self.small_disk() as filler:
            job = self.start("a full disk", 1)
            job.settle()
            self.fill(job, filler)
            send_signal([job.tail.newest()[self.draws.randrange(self.ranks)].pid], signal.SIGKILL)
            job.settle()
            filler.unlink()
            job.settle()
            until(lambda: job.tail.newest()[0].all("saved")[-1]["in_directory"], "a save to reach the disk again")
            self.fill(job, filler)
            job.everywhere(Operator.kill)
            job.close()
            filler.unlink()
            history = History.load([job.options.records])
            self.judge_full_disk(history)
            saves = [line for process in history.processes for line in process.all("saved")]
            promised = max(line["step"] for line in saves if line["in_directory"])
            resumed = self.expect("after a full disk", range(promised, max(line["step"] for line in saves) + 41))
            self.require(resumed.processes[0].first("restored")["origin"] == DIRECTORY, "a full disk", "no resumption")

    def judge_full_disk(self, history):
        judge = Judge(history)
        self.violations += judge.verdict(judge.saved)["violations"]
        for _, before, after in judge.successive_epochs():
            self.require(after.restored["step"] >= max(line["step"] for line in before.all("saved")), "a full disk",
                         "the checkpoint in memory was lost")
        for _, epoch in judge.epochs():
            told = sorted(([line["step"] for line in share.all("not written")] for share in epoch.shares), key=len)
            self.require(all(steps[:len(told[0])] == told[0] and len(steps) <= len(told[0]) + 1 for steps in told),
                         "a full disk", f"the members were told at {told}")
            self.seen["failed writes"] += len(told[0])


def main():
    options = run_stencil.parser_for().parse_args(["here", *sys.argv[1:]])
    enter_private_namespaces()
    pathlib.Path(options.records).mkdir(parents=True)
    cases = Cases(options)
    try:
        for _ in range(options.rounds):
            for case in cases.damaged_files, cases.nothing_whole, cases.foreign_files, cases.empty_disks, cases.full_disk:
                case()
    except TimedOut as what:
        cases.violations.append(f"Recover: {what}")
    print(*cases.violations, json.dumps({"seen": cases.seen, "violations": len(cases.violations)}), sep="\n")
    return 1 if cases.violations else 0


if __name__ == "__main__":
    sys.exit(main())
