"""Times the pause of a save beside 4,000 files. The argument is `plain`, `descriptors` or `declared`."""
import os
import sys
import time

import numpy as np

import halyard

halyard.init()
way = sys.argv[1]
opener = {"plain": open, "declared": getattr(halyard, "open_file", None), "descriptors": lambda name, _: os.open(name, os.O_WRONLY | os.O_CREAT)}[way]
files = [opener(f"trace-{each}", "wb") for each in range(4000)]
checkpoint = halyard.Checkpoint({"u": np.zeros(1)})
try:
    checkpoint.restore()
except halyard.NoCheckpoint:
    pass
for step in range(1, 6):
    for file in files:
        os.write(file, b"sample") if way == "descriptors" else file.write(b"sample")
    start = time.perf_counter()
    checkpoint.save(step)
    paused = time.perf_counter()
    checkpoint.wait()
    print(f"pause {paused - start:.3f}, then in the background {time.perf_counter() - paused:.3f}")
halyard.finalize()
