"""Runs model.py on a grid, in a checkpoint loop that can resume on any number of ranks.

Its options and its record are those of ring_client/main.cc, but each state is a box and the digests of its entries."""
import itertools
import json
import os
import sys
import time

import halyard
import numpy as np

from model import Model, State, digest

FOLDER, RANK = sys.argv[1], int(os.environ["HALYARD_RANK"])
OPTIONS = {name: int(value) for name, _, value in (word.partition("=") for word in sys.argv[2:])}
RECORD = open(f"{FOLDER}/{RANK}-{time.time():.6f}.record", "x", buffering=1)
ORIGINS = ["start", "memory", "directory", "lost"]


def note(event: str, **fields: object) -> None:
    RECORD.write(json.dumps({"event": event, "at": time.time(), **fields}) + "\n")


def note_error(event: str, error: halyard.Error, **fields: object) -> None:
    note(event, status=int(error.status), cause=int(error.cause), rank=error.rank, incarnation=None, message=str(error), **fields)


class Client:
    def __init__(self) -> None:
        self.model = model = Model(OPTIONS["input"])
        self.grid = halyard.Grid(model.shape, periodic=model.periodic, min_block=model.ghost, order=model.order)
        self.state = state = State(model, [[part.start, part.stop] for part in self.grid.block.slices])
        self.field = self.grid.add_field(levels := halyard.Levels(*state.levels), ghost=model.ghost)
        self.grid.commit()
        self.load_initial_state()
        self.checkpoint = halyard.Checkpoint({"u": levels, "image": state.image, "traces": state.traces, "time": state.time},
                                             directory="checkpoints" if OPTIONS["directory"] else None, interval_steps=OPTIONS["interval"])
        self.checkpoint.mark_field("image", self.field)
        self.checkpoint.mark_cells("traces", self.grid, state.receivers, axis=1)
        self.checkpoint.mark_alike("time")
        self.saves, self.since = 0, 0.0

    def load_initial_state(self) -> None:
        root = halyard.size() - 1
        self.field.scatter(self.model.initial(0) if RANK == root else None, self.state.level(0), root=root)
        if RANK == 0:
            np.save(f"{FOLDER}/start.npy", self.model.initial(1))
        self.field.read_npy(f"{FOLDER}/start.npy", self.state.level(-1))

    def note_state(self, event: str, step: int, **more: object) -> None:
        note(event, step=step, box=self.state.box, digests=self.state.digests(step, self.state.box), **more)

    def note_saves(self) -> None:
        if (info := self.checkpoint.info).saves != self.saves:
            self.saves = info.saves
            note("saved", step=info.saved_step, hosts_lost=info.hosts_lost, in_directory=info.in_directory)

    def step(self, step: int) -> None:
        self.since = time.time()
        self.checkpoint.step(step)
        self.note_saves()
        self.since = time.time()
        self.grid.exchange(self.state.level(step))
        note("stepped", step=step, began=self.since)
        self.state.advance(step)
        time.sleep(OPTIONS["pace_us"] / 1e6)

    def write_results(self, step: int) -> None:
        image = self.field.gather(self.state.image, root=0)
        self.field.write_npy(f"{FOLDER}/end.npy", self.state.level(step))
        if RANK == 0:
            note("gathered", step=step, box=[[0, cells] for cells in self.model.shape],
                 digests={"u": digest(np.load(f"{FOLDER}/end.npy")), "image": digest(image)})
        note("worked")
        self.note_state("result", step)

    def attempt(self, first: int) -> None:
        self.since = time.time()
        self.note_state("restored", first, origin=ORIGINS.index(self.checkpoint.info.origin), host=halyard.host_of(RANK, current=True))
        try:
            note("running", epoch=int(halyard.world.allreduce(int(time.time() * 1e6), "max")))
            for step in itertools.count(first):
                if step % 32 == 0 and halyard.world.allreduce(int(os.path.exists(f"{FOLDER}/stop")), "max"):
                    return self.write_results(step)
                self.step(step)
        except halyard.Error as error:
            note_error("told", error, since=self.since, returned=time.time())
            self.note_saves()
            raise


def main() -> None:
    note("started", rank=RANK, pid=os.getpid())
    note("placed", machine=int(os.environ["AUDIT_MACHINE"]), job=int(os.environ["AUDIT_JOB"]))
    try:
        halyard.init(resilient=True)
        note("joined", incarnation=halyard.incarnation(), world=halyard.size())
        client = Client()
        note("restoring")
        client.checkpoint.run(client.attempt)
        halyard.finalize()
    except halyard.Error as error:
        note_error("gave up", error)
        raise


if __name__ == "__main__":
    main()
