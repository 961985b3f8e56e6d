"""A full-waveform inversion in 2-D, with SciPy's L-BFGS-B. It survives the loss of ranks and hosts, and draws inversion.png.

    halyard run -n 6 --restarts 3 -- python3 inversion.py

The lines marked + are all that it has for failures. docs/inversion.md is the guide.
"""
import argparse
import os
import struct
import time
import zlib
from typing import Any

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # the ranks use the cores already

import numpy as np  # noqa: E402
from scipy.optimize import minimize  # noqa: E402
import halyard  # noqa: E402

Array = np.ndarray[Any, Any]

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("--shots", type=int, default=12)
parser.add_argument("--ranks-per-shot", type=int, default=2)
parser.add_argument("--iterations", type=int, default=20)
parser.add_argument("--refine", type=int, default=1, help="use so many times the cells along each axis")
parser.add_argument("--picture", default="inversion.png")
options = parser.parse_args()

# Velocities are in km/s, lengths in km and times in s. The shots are at the surface, with receivers there and in two wells.
shape, spacing, steps = (70 * options.refine, 120 * options.refine), 0.02 / options.refine, 400 * options.refine
dt = spacing / 5.5
z, x = np.indices(shape) * spacing
first_model = 2 + 0.6 * z
true_model = (first_model + 0.35 * (np.hypot(z - 0.6, (x - 0.9) / 1.5) < 0.15) - 0.3 * (np.hypot(z - 0.55, x - 1.55) < 0.14))
edge = np.minimum.reduce([z, x, z.max() - z, x.max() - x])
surface, left, right = 12 * options.refine, 12 * options.refine, shape[1] - 12 * options.refine
receivers = np.zeros(shape, bool)
receivers[surface, left:right] = receivers[surface:-surface, [left, right]] = True
phase = (np.pi * (7 * np.arange(steps) * dt - 1)) ** 2
wavelet = (1 - 2 * phase) * np.exp(-phase)

halyard.init(resilient=True)  # +
shots = halyard.Shots(options.shots, options.ranks_per_shot)  # +
grid = halyard.Grid(shape, group=shots.group)
wave = halyard.Levels(grid.zeros(ghost=1, dtype=np.float32), grid.zeros(ghost=1, dtype=np.float32))
field = grid.add_field(wave, ghost=1)
grid.commit()
block, own = grid.block.slices, field.owned
damping = np.exp(-(1.7 * np.maximum(0.22 - edge[block], 0)) ** 2 / options.refine).astype(np.float32)
heard = np.nonzero(receivers[block])
stored = np.zeros((steps, *grid.block.shape), np.float32)  # what the gradient needs of the forward wave


def advance(step: int, courant: Array, cells: Any, force: Any) -> Array:
    """Makes the next level, with that force in those cells. Returns the Laplacian of the present one."""
    u = wave[step]
    grid.exchange(u)
    laplacian: Array = u[2:, 1:-1] + u[:-2, 1:-1] + u[1:-1, 2:] + u[1:-1, :-2] - 4 * u[own]
    change = courant * laplacian
    change[cells] += force
    wave[step + 1][own] = damping * (2 * u[own] + change - damping * wave[step - 1][own])
    return laplacian


def source_of(shot: int) -> Any:
    column = left + (right - left) * (2 * shot + 1) // (2 * options.shots)
    rows, columns = np.ogrid[block]
    return np.nonzero((rows == surface) & (columns == column))


def courant_of(model: Array) -> Array:
    return ((model[block] * dt / spacing) ** 2).astype(np.float32)


def observe(shot: int) -> Array:
    """Stands for reading the shot's traces from a file."""
    courant, source, traces = courant_of(true_model), source_of(shot), []
    wave[0][...] = wave[1][...] = 0
    for step in range(steps):
        advance(step, courant, source, wavelet[step])
        traces.append(wave[step + 1][own][heard])
    return np.array(traces)


def misfit_of_shot(shot: int, model: Array) -> tuple[float, Array | None]:
    """Runs the wave forwards, and then its residual backwards. Returns the misfit, and its gradient."""
    courant, source = courant_of(model), source_of(shot)
    residual, gradient = np.zeros_like(observed[shot]), grid.zeros(ghost=1, dtype=np.float32)
    for step in shots.steps(steps, {"wave": wave, "stored": stored, "residual": residual}, empty=True):  # +
        stored[step] = advance(step, courant, source, wavelet[step])
        residual[step] = wave[step + 1][own][heard] - observed[shot][step]
    for step in shots.steps(steps, {"wave": wave, "gradient": gradient}, empty=True):  # +
        advance(step, courant, heard, courant[heard] * residual[steps - 1 - step])
        gradient[own] += wave[step + 1][own] * stored[steps - 1 - step]
    gradient[own] *= 2 / model[block]
    return shots.group.allreduce(float(np.square(residual, dtype=float).sum()) / 2), field.gather(gradient, root=0)


def draw(*models: Array) -> None:
    """One below the other, from blue for the slowest rock to red for the fastest."""
    rows = np.vstack([np.pad(model[surface:-surface, left:right], 1, constant_values=np.nan) for model in models])
    level = np.kron((rows - 2.0) / 0.8, np.ones((max(5 // options.refine, 1),) * 2))
    colours = [np.interp(level, [0, 0.5, 1], ramp) for ramp in ([30, 245, 170], [70, 240, 20], [160, 215, 30])]
    pixels = np.nan_to_num(np.dstack(colours), nan=255).astype(np.uint8)
    chunks = (b"IHDR" + struct.pack(">2I5B", *level.shape[::-1], 8, 2, 0, 0, 0),
              b"IDAT" + zlib.compress(b"".join(b"\0" + line.tobytes() for line in pixels)), b"IEND")
    with open(options.picture, "wb") as file:
        file.write(b"\x89PNG\r\n\x1a\n" + b"".join(
            struct.pack(">I", len(chunk) - 4) + chunk + struct.pack(">I", zlib.crc32(chunk)) for chunk in chunks))


def invert() -> None:
    # The optimizer moves a variable that is scaled by depth, since the waves light up the surface most.
    scale = np.clip(z - (surface + 1) * spacing, 0, None) * (edge > 0.22)
    misfits: list[float] = []

    def model_of(variable: Array) -> Array:
        return np.clip(first_model + scale * variable.reshape(shape), 1.5, 3.5)

    def misfit_and_gradient(variable: Array) -> tuple[float, Array]:
        began, model = time.monotonic(), model_of(variable)
        misfit, gradient = shots.sum(misfit_of_shot, model)
        misfits.append(misfit)
        if halyard.rank() == 0 and not shots.is_replayed:  # +
            print(f"evaluation {len(misfits):3}: misfit {misfit / misfits[0]:8.3%} of the first, in {time.monotonic() - began:.2f} s")
        return misfit, (scale * gradient * ((1.5 < model) & (model < 3.5))).ravel()

    found = minimize(misfit_and_gradient, np.zeros(first_model.size), jac=True, method="L-BFGS-B",
                     options={"maxiter": options.iterations})
    model = model_of(found.x)
    if halyard.rank() == 0:
        draw(true_model, first_model, model)
        error = np.linalg.norm(model - true_model) / np.linalg.norm(first_model - true_model)
        print(f"wrote {options.picture}; the model's error is {error:.0%} of the first, checksum {zlib.crc32(model):08x}")


observed = {shot: observe(shot) for shot in shots.mine}
shots.run(invert)  # +
halyard.finalize()
