"""Follows a script of Python drills, as scripted_client.cc does. A word's status is 1 if it raised PeerFailed, and 2 for
KeyboardInterrupt. Any other exception ends the program."""
import itertools
import json
import os
import random
import signal
import sys
import threading
import time

signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])  # before NumPy starts threads

import halyard
import numpy as np

FOLDER, RANK = sys.argv[1], int(os.environ["HALYARD_RANK"])
RECORD = open(f"{FOLDER}/{RANK}-{time.time():.6f}.record", "x", buffering=1)
DTYPES = [np.dtype(name) for name in ("?", "i1", "u2", "i4", "u4", "i8", "f2", "f4", "f8", "c8", "c16", ">i4", ">f8", "S3")]
checks, kept = 0, {}


def note(event, **fields):
    RECORD.write(json.dumps({"event": event, "at": time.time(), **fields}) + "\n")


def expect(holds, what):
    global checks
    checks += 1
    if not holds:
        note("wrong", what=what)


def raises(errors, what, call, *arguments):
    try:
        call(*arguments)
    except errors:
        return expect(True, what)
    expect(False, f"{what} was accepted")


def values(dtype, shape, *key):
    return np.random.default_rng(key).integers(0, 100, shape).astype(dtype)


def some_view(draws, shape):
    """A function that takes a view of that shape, with gaps, from a 12 by 12 array."""
    steps = [draws.randint(1, 3) for _ in shape]
    is_turned = draws.random() < 0.5
    index = tuple(slice(first := draws.randrange(3), first + step * length, step) for step, length in zip(steps, shape))
    return lambda array: (array.T if is_turned else array)[index]


def views(seed):
    """Puts and gets between views move their elements and no others."""
    draws, right, left = random.Random(seed), (RANK + 1) % halyard.size(), (RANK - 1) % halyard.size()
    for turn, dtype in enumerate(DTYPES * 2):
        shape = draws.randint(1, 4), draws.randint(1, 4)
        there, here, back = (some_view(draws, shape) for _ in range(3))
        table, wanted = halyard.zeros((12, 12), dtype), np.zeros((12, 12), dtype)
        halyard.put(there(table), here(values(dtype, (12, 12), turn, RANK)), right)
        halyard.world.barrier()
        there(wanted)[...] = here(values(dtype, (12, 12), turn, left))
        expect(table.tobytes() == wanted.tobytes(), f"a put of {dtype}")
        fetched, wanted = np.zeros((12, 12), dtype), np.zeros((12, 12), dtype)
        halyard.get(there(table), right, back(fetched))
        back(wanted)[...] = here(values(dtype, (12, 12), turn, RANK))
        expect(fetched.tobytes() == wanted.tobytes(), f"a get of {dtype}")


def refusals(seed):
    right = (RANK + 1) % halyard.size()
    for one in DTYPES:
        table = halyard.zeros((2, 3), one)
        for other in (other for other in DTYPES if other != one):
            raises((TypeError, ValueError), f"a put of {other} into {one}", halyard.put, table, np.ones((2, 3), other), right)
            raises((TypeError, ValueError), f"a get of {one} into {other}", halyard.get, table, right, np.ones((2, 3), other))
        for shape in (3, 2), (6,), (2, 2), (1, 3):
            raises((TypeError, ValueError), f"a put of {shape}", halyard.put, table, np.ones(shape, one), right)
        halyard.world.barrier()
        expect(not any(table.tobytes()), "a refused put landed")


def collectives(seed):
    """Members that differ in dtype or shape are all told. Otherwise the results are NumPy's."""
    draws, size, world = random.Random(seed), halyard.size(), halyard.world
    numbers = [np.dtype(name) for name in ("i4", "u4", "i8", "u8", "f4", "f8")]
    for turn, dtype in enumerate(numbers):
        everyones = np.array([values(dtype, (6, 4), turn, rank)[::2, ::-1] for rank in range(size)])
        for name in "sum", "min", "max":
            found = world.allreduce(values(dtype, (6, 4), turn, RANK)[::2, ::-1], name)
            expect(found.dtype == dtype and (found == getattr(everyones, name)(axis=0)).all(), f"the {name} of {dtype}")
        expect((world.allgather(everyones[RANK].T) == everyones.transpose(0, 2, 1)).all(), f"a gather of {dtype}")
    usual = np.ones((2, 4), "i4")
    for odd, call in itertools.product([np.ones((2, 4), "f4"), np.ones((2, 4), ">i4"), np.ones((4, 2), "i4"), np.ones((2, 2), "i8")],
                                       [halyard.Group.allgather, halyard.Group.broadcast]):
        raises(halyard.Mismatch, f"{odd.dtype} {odd.shape}", call, halyard.Group(range(size)),
               (odd if draws.randrange(size) == RANK else usual).copy())
    raises(OverflowError, "a sum that does not fit", world.allreduce, np.full(2, 2 ** 31 - 1, "i4"), "sum")


def signals(_):
    kept["word"], kept["table"] = halyard.signals(), halyard.zeros(1000, "i8")
    kept["table"][:] = 7
    kept["grid"] = halyard.Grid((60,), periodic=True)
    kept["grid"].add_field(kept.setdefault("cells", kept["grid"].zeros(ghost=1)), ghost=1)
    kept["grid"].commit()


def tick(_):
    """Another thread keeps running, whatever this one is blocked in."""
    def run():
        while not time.sleep(0.05):
            note("tick")
    threading.Thread(target=run, daemon=True).start()


def exit_in_run(status):
    halyard.Checkpoint({"cells": kept["cells"]}).run(lambda _: sys.exit(status) if status else halyard.world.barrier())


WORDS = {"init": lambda _: halyard.init(), "resilient": lambda _: halyard.init(resilient=True),
         "finalize": lambda _: halyard.finalize(), "barrier": lambda _: halyard.world.barrier(),
         "wait": lambda _: halyard.wait(kept["word"], "==", 1), "allreduce": lambda _: halyard.world.allreduce(1),
         "exchange": lambda _: kept["grid"].exchange(), "zeros": lambda _: halyard.zeros(5),
         "get": lambda rank: halyard.get(kept["table"], rank),
         "readable": lambda _: expect((kept["table"] == 7).all(), "kept memory"),
         "hold": lambda _: signal.sigwait([signal.SIGUSR1]), "raise": lambda _: 1 / 0, "exit": sys.exit, "print": print,
         **{drill.__name__: drill for drill in (views, refusals, collectives, signals, tick, exit_in_run)}}

note("started", rank=RANK, pid=os.getpid())
for word in open(f"{FOLDER}/{RANK}.script").read().split():
    verb, _, number = word.partition("#")[0].partition("=")
    note("calling", word=word)
    began, checks, status = time.time(), 0, 0
    try:
        WORDS[verb](int(number or 0))
    except halyard.PeerFailed:
        status = 1
    except KeyboardInterrupt:
        status = 2
    note("called", word=word, began=began, status=status, value=checks)
