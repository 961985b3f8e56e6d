"""A 2-D acoustic wave that passes through a slow lens. It survives the loss of ranks and hosts, and draws wave.png.

    halyard run -n 4 --restarts 1 -- python3 wave2d.py --crash 2
"""
import argparse, os, signal, struct, zlib

import numpy as np
import halyard

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--steps", type=int, default=600)
parser.add_argument("--crash", type=int, metavar="RANK", help="kill this rank half way, once")
options = parser.parse_args()

halyard.init(resilient=True)
grid = halyard.Grid((300, 450))
row, column = np.ogrid[grid.block.slices]  # the global indices of this rank's cells
courant = np.where((row - 150) ** 2 + (column - 250) ** 2 < 70 ** 2, 0.35, 0.5).astype(np.float32)
source = (row == 150) & (column == 90)

levels = halyard.Levels(grid.zeros(ghost=1, dtype=np.float32), grid.zeros(ghost=1, dtype=np.float32))
pressure = grid.add_field(levels, ghost=1)
grid.commit()
checkpoint = halyard.Checkpoint({"pressure": levels}, interval_steps=50)


def write_png(path, field):
    """Red where the field is positive, and blue where it is negative."""
    fade = 255 * (1 - np.tanh(6 * np.abs(field) / np.abs(field).max()))
    pixels = np.dstack([np.where(field > 0, 255, fade), fade, np.where(field > 0, fade, 255)]).astype(np.uint8)
    chunks = (b"IHDR" + struct.pack(">2I5B", *field.shape[::-1], 8, 2, 0, 0, 0),
              b"IDAT" + zlib.compress(b"".join(b"\0" + line.tobytes() for line in pixels)), b"IEND")
    with open(path, "wb") as file:
        file.write(b"\x89PNG\r\n\x1a\n" + b"".join(
            struct.pack(">I", len(chunk) - 4) + chunk + struct.pack(">I", zlib.crc32(chunk)) for chunk in chunks))


def simulate(first_step):
    """After a failure this is called again, with the state restored to that of `first_step`."""
    if halyard.rank() == 0:
        print(f"starting at step {first_step}", flush=True)
    for step in range(first_step, options.steps):
        checkpoint.step(step)
        if (halyard.rank(), halyard.incarnation(), step) == (options.crash, 0, options.steps // 2 + 20):
            os.kill(os.getpid(), signal.SIGKILL)
        u, own = levels[step], pressure.owned
        grid.exchange(u)
        laplacian = u[2:, 1:-1] + u[:-2, 1:-1] + u[1:-1, 2:] + u[1:-1, :-2] - 4 * u[own]
        levels[step + 1][own] = 2 * u[own] - levels[step - 1][own] + courant ** 2 * laplacian + source * np.sin(step / 6)
    whole = pressure.gather(levels[options.steps], root=0)
    if halyard.rank() == 0:
        write_png("wave.png", whole)
        print(f"wrote wave.png, checksum {zlib.crc32(whole):08x}")


checkpoint.run(simulate)
halyard.finalize()
