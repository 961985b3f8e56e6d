"""The stencil client again, through the Python package, with strided puts in place of the ring. Its record is the same.

usage: halyard run ... -- python3 client.py FOLDER seed=NUMBER"""
import itertools
import json
import os
import signal
import sys
import time
import zlib
from types import SimpleNamespace

import halyard
import numpy as np

STRETCH = 16
ORIGINS = ["start", "memory", "directory", "lost"]
FILLER = 0xa5
RANK = int(os.environ["HALYARD_RANK"])
RECORD = open(f"{sys.argv[1]}/{RANK}-{time.time():.6f}.record", "x", buffering=1)
asked_to_stop = []


def note(event, **fields):
    print(json.dumps({"event": event, "at": time.time(), **fields}), file=RECORD)


def note_error(event, error):
    note(event, status=int(error.status), cause=int(error.cause), rank=error.rank, message=str(error))


def values(dtype, places, epoch, step):
    """A wave that needs only exact arithmetic. In every other 40 steps, a fifth of it is NaNs and subnormals."""
    phase = (places + step + epoch % 997) % 128
    wave = (phase * (128 - phase) * 1021).astype(dtype)
    if step // 40 % 2 and wave.dtype.kind == "f":
        bits, odd = wave.view(f"u{wave.itemsize}"), (places + step) % 5 == 0
        nan = np.array(-np.inf, dtype).view(bits.dtype)
        bits[odd] = ((phase + 1).astype(bits.dtype) | (phase % 2).astype(bits.dtype) * nan)[odd]
    return wave


class Quantity:
    """A field of a grid whose last axis is open. It is a strided view of each of two time levels."""

    def __init__(self, grid, shape, dtype, ghost, fill, state):
        self.dtype, self.name = dtype, np.dtype(dtype).name
        local = np.meshgrid(*(np.arange(-ghost, cells + ghost) for cells in grid.block.shape), indexing="ij")
        where = [index + first for index, first in zip(local, grid.block.first)]
        outside = sum((index < 0) | (index >= cells) for index, cells in zip(local, grid.block.shape))
        self.own = outside == 0
        self.filled = (outside <= (3 if fill == "corners" else 1)) & (where[2] >= 0) & (where[2] < shape[2])
        self.places = sum(index % cells * weight for index, cells, weight in zip(where, shape, (7, 3, 1)))
        self.levels = state[self.name] = halyard.Levels(*(np.zeros((*self.own.shape, 2), dtype) for _ in range(2)))
        grid.add_field(self.levels[0][..., 1], ghost=ghost, fill=fill)

    def prepare(self, epoch, step):
        """Returns the view to exchange."""
        array, sent = self.levels[step], values(self.dtype, self.places, epoch, step)
        array.view(np.uint8)[...] = FILLER
        self.expected = array.copy()
        array[..., 1][self.own] = sent[self.own]
        self.expected[..., 1][self.filled] = sent[self.filled]
        return array[..., 1]

    def is_right(self, step):
        return self.levels[step].tobytes() == self.expected.tobytes()


class Client:
    def __init__(self, seed):
        size, shape = halyard.size(), [20 + seed % 5, 24, 8 * halyard.size() + 1]
        note("joined", incarnation=halyard.incarnation(), host=halyard.host_of(RANK),
             current_host=halyard.host_of(RANK, current=True), ranks=list(range(size)))
        self.inboxes, self.signals = halyard.zeros((2, 300, 3), np.int64), halyard.signals(2)
        self.grid = halyard.Grid(shape, periodic=(True, True, False), min_block=2, order="CF"[seed % 2])
        self.state = {"head": np.zeros(4, np.uint64)}  # steps, the latest epoch, the sum of all epochs, a digest
        self.quantities = [Quantity(self.grid, shape, *kind, self.state) for kind in
                           ((np.float32, 2, "corners"), (np.float64, 1, "faces"), (np.int32, 1, "corners"))]
        self.levels = [level for quantity in self.quantities for level in quantity.levels]
        self.grid.commit()
        self.state["head"][3] = self.digest()
        self.checkpoint = halyard.Checkpoint(self.state, seconds_between_failures=10)
        self.saves, self.begun = 0, 0

    def digest(self):
        return zlib.crc32(b"".join(level.tobytes() for level in self.levels), RANK)

    def note_saves(self):
        info = self.checkpoint.info
        if info.saves != self.saves:
            self.saves = info.saves
            note("saved", step=info.saved_step, hosts_lost=info.hosts_lost, ranks_lost=info.ranks_lost,
                 in_directory=info.in_directory)

    def step(self, epoch, step, totals):
        self.grid.start(*(quantity.prepare(epoch, step) for quantity in self.quantities))
        message, half = np.arange(900)[::-3] * (RANK + 1) + step + epoch, step % 2
        halyard.put(self.inboxes[half, :, 1], message, (RANK + 1) % halyard.size(),
                    signal=self.signals[half:half + 1], value=epoch + step)
        time.sleep((step * 7 + RANK) % 9 / 2000)
        self.grid.wait()
        halyard.wait(self.signals[half:half + 1], "==", epoch + step)
        totals.sent += zlib.crc32(message.tobytes())
        totals.got += zlib.crc32(self.inboxes[half, :, 1].tobytes())
        halyard.world.sync()  # the inbox may now be written again
        for quantity in self.quantities:
            totals.values += int(quantity.filled.sum() - quantity.own.sum())
            if not quantity.is_right(step):
                note("wrong", promise="Ghost cells", which=quantity.name, step=step)
        steps, _, lineage, _ = self.state["head"].tolist()
        self.state["head"][:] = np.array([steps + 1, epoch, (lineage + epoch) % 2**64, self.digest()], np.uint64)

    def steps_from(self, first):
        *state, digest = self.state["head"].tolist()
        note("restored", step=first, origin=ORIGINS.index(self.checkpoint.info.origin), host=halyard.host_of(RANK, current=True),
             state=state, whole=digest == self.digest())
        epoch = int(halyard.world.allreduce(int(time.time() * 1e6), "max"))
        note("running", epoch=epoch)
        totals = SimpleNamespace(sent=0, got=0, values=0)
        for step in itertools.count(first):
            began = time.time()
            self.checkpoint.step(step)
            self.begun = step + 1
            self.note_saves()
            self.step(epoch, step, totals)
            if self.begun % STRETCH == 0:
                codec = list(map(halyard.counter, ("compressible_bytes", "compressed_bytes", "strips_refetched")))
                note("stepped", steps=self.begun, began=began, exchanges=min(STRETCH, self.begun - first), codec=codec,
                     **vars(totals))
                totals = SimpleNamespace(sent=0, got=0, values=0)
                if halyard.world.allreduce(len(asked_to_stop), "max"):
                    return

    def work(self, first):
        self.begun = first
        try:
            self.steps_from(first)
        except halyard.Error as error:
            note_error("told", error)
            note("stopped", begun=self.begun)
            self.note_saves()
            for array in self.state["head"], *self.levels:
                array.view(np.uint8)[...] = 0xee
            raise


def main():
    signal.signal(signal.SIGUSR1, lambda *_: asked_to_stop.append(True))
    note("started", rank=RANK, pid=os.getpid())
    note("placed", machine=int(os.environ["AUDIT_MACHINE"]), job=int(os.environ["AUDIT_JOB"]))
    try:
        halyard.init(resilient=True)
    except halyard.Error as error:
        note_error("gave up", error)
        return 1
    try:
        client = Client(int(sys.argv[2].removeprefix("seed=")))
        client.checkpoint.run(client.work)
        halyard.finalize()
    except halyard.Error as error:
        note_error("out" if halyard.is_out() else "gave up", error)
        raise
    note("finished", status=0)
    return 0


if __name__ == "__main__":
    sys.exit(main())
