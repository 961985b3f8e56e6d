#!/usr/bin/python3
"""The manual's inversion (docs/inversion.md) goes through two frequency bands, with a `directory` and `--input`. It is then
run again with more iterations, as the manual offers. No fault is needed.

The second job should give the model of a fresh job with that many iterations, or be refused. With CONTROL=1 the first job
is left out."""
from common import CONTROL, PYTHON, run, sandbox, verdict, write

sandbox()
PROGRAM = '''
from functools import partial
import numpy as np
import halyard

ITERATIONS = %d

halyard.init(resilient=True)
shots = halyard.Shots(6, ranks_per_shot=2, directory="saved", interval_steps=1)


def one_shot(shot, model, band):
    u = np.zeros(1)
    for step in shots.steps(100, {"u": u}):
        u += model[shot %% 2] / 200
    residual = shots.group.allreduce(u[0]) - (3 + shot %% 2 + 1 / band)    # the data, filtered to that band
    return residual ** 2 / 2, residual * np.eye(2)[shot %% 2]


def invert():
    model = np.zeros(2)
    for band in (1, 8):
        for iteration in range(ITERATIONS):
            misfit, gradient = shots.sum(partial(one_shot, band=band), model)
            model -= 0.05 * gradient
        if halyard.rank() == 0:
            print("model after the band of", band, "Hz:", model.round(6))


shots.run(invert)
halyard.finalize()
'''


def job(folder, iterations):
    write(folder + "/invert.py", PROGRAM % iterations)
    status, output = run("halyard", "run", "-n", 4, "--restarts", 1, "--input", "/dev/null", "--", PYTHON, "invert.py", folder=folder)
    return status, [line for line in output.splitlines() if line.startswith("model after")]


status, expected = job("fresh", 10)
if status != 0 or (not CONTROL and job("again", 5)[0] != 0):
    verdict(2, "a plain job has failed")
status, found = job("again", 10)
if status == 0 and found != expected:
    verdict(1, f"status 0 and '{found[-1]}', where a fresh job with as many iterations gives '{expected[-1]}'")
verdict(0, "the same model as a fresh job's" if status == 0 else "the job was refused")
