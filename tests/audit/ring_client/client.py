"""The ring client again, through the Python package. Its options and its record are those of main.cc.

Its strips are strided views, and its state is in two time levels."""
import itertools
import json
import os
import sys
import time

import halyard
import numpy as np

FOLDER, RANK = sys.argv[1], int(os.environ["HALYARD_RANK"])
OPTIONS = {name: int(value) for name, _, value in (word.partition("=") for word in sys.argv[2:])}
RECORD = open(f"{FOLDER}/{RANK}-{time.time():.6f}.record", "x", buffering=1)
halyard.ignore_files("*.record")
ORIGINS = ["start", "memory", "directory", "lost"]
WORDS = np.arange(1024)


def note(event, **fields):
    RECORD.write(json.dumps({"event": event, "at": time.time(), **fields}) + "\n")


def value_of(rank, step):
    return (OPTIONS["input"] * 1000 + rank + 1) * (step + 1)


class Client:
    def __init__(self):
        size, groups = halyard.size(), OPTIONS["groups"]
        numbers = [rank % groups if OPTIONS["striped"] else rank * groups // size for rank in range(size)]
        ranks = [rank for rank in range(size) if numbers[rank] == numbers[RANK]]
        note("joined", incarnation=halyard.incarnation(), ranks=ranks)
        self.group = halyard.Group(ranks) if groups > 1 else halyard.world
        self.neighbours = ranks[ranks.index(RANK) - 1], ranks[(ranks.index(RANK) + 1) % len(ranks)]
        self.inbox, self.arrived = halyard.zeros((2, len(WORDS), 2), np.int64), halyard.signals(2)
        self.levels = halyard.Levels(np.zeros(len(WORDS), np.int64), np.zeros(len(WORDS), np.int64))
        self.now = self.levels[0]
        self.fill(self.now, [OPTIONS["input"], RANK, 0, 0])
        self.checkpoint = halyard.Checkpoint(
            {"head": self.levels}, group=self.group, directory="checkpoints" if OPTIONS["directory"] else None,
            interval_steps=OPTIONS["interval"], start_again_if_lost=bool(OPTIONS.get("start_again")))
        self.saves, self.since = 0, 0

    @staticmethod
    def fill(array, head):
        array[:] = WORDS + sum(head)
        array[:4] = head

    def described(self):
        head = self.now[:4].tolist()
        return {"state": head, "whole": bool((self.now == WORDS + sum(head))[4:].all())}

    def note_saves(self):
        if (info := self.checkpoint.info).saves != self.saves:
            self.saves = info.saves
            note("saved", step=info.saved_step, hosts_lost=info.hosts_lost, ranks_lost=info.ranks_lost,
                 in_directory=info.in_directory)

    def step(self, epoch, step, steps):
        half, counter = steps % 2, self.arrived[steps % 2:steps % 2 + 1]
        for side, rank in enumerate(self.neighbours):
            halyard.put(self.inbox[half, :, 1 - side], WORDS + epoch + value_of(RANK, step), rank, signal=counter, op="add")
        self.since = began = time.time()
        halyard.wait(counter, ">=", 2 * (steps // 2 + 1), group=self.group,
                     ranks=self.neighbours if OPTIONS.get("neighbours") else None)
        self.since, head = time.time(), self.now[:4].tolist()
        for side, rank in enumerate(self.neighbours):
            if (self.inbox[half, :, side] != WORDS + epoch + value_of(rank, step)).any():
                note("wrong", promise="Arrival", step=step)
        self.now = self.levels[step + 1]
        self.fill(self.now, [*head[:2], head[2] + 1, head[3] + int(self.inbox[half, 0].sum()) - 2 * epoch])
        if steps % 8 == 0 or self.since - began > 0.1:
            note("stepped", step=step + 1, steps=steps + 1, began=began)

    def is_over(self, step):
        if "steps" in OPTIONS:
            return step >= OPTIONS["steps"]
        return step % 32 == 0 and self.group.allreduce(int(os.path.exists(f"{FOLDER}/stop")), "max")

    def attempt(self, first):
        self.since, self.arrived[:], self.now = time.time(), 0, self.levels[first]
        note("restored", step=first, origin=ORIGINS.index(self.checkpoint.info.origin),
             host=halyard.host_of(RANK, current=True), **self.described())
        try:
            self.group.barrier()
            epoch = int(self.group.allreduce(int(time.time() * 1e6), "max"))
            note("running", epoch=epoch)
            for step in itertools.takewhile(lambda step: not self.is_over(step), itertools.count(first)):
                self.checkpoint.step(step)
                self.note_saves()
                self.step(epoch, step, step - first)
                time.sleep(OPTIONS["pace_us"] / 1e6)
        except halyard.Error as error:
            note_error("told", error, since=self.since, returned=time.time())
            self.note_saves()
            self.now[4:] = 0
            raise
        note("worked")
        if not OPTIONS.get("late"):
            note("result", **self.described())


def note_error(event, error, **fields):
    note(event, status=int(error.status), cause=int(error.cause), rank=error.rank, incarnation=None, message=str(error),
         **fields)


def main():
    note("started", rank=RANK, pid=os.getpid())
    note("placed", machine=int(os.environ["AUDIT_MACHINE"]), job=int(os.environ["AUDIT_JOB"]))
    try:
        halyard.init(resilient=True)
        client = Client()
        client.checkpoint.run(client.attempt)
        note("finalizing")
        halyard.finalize()
    except halyard.Error as error:
        note_error("gave up", error)
        raise
    note("finished")
    if OPTIONS.get("late"):
        time.sleep(0.1)
        note("result", **client.described())


if __name__ == "__main__":
    main()
