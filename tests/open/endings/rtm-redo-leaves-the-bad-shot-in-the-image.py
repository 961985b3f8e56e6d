#!/usr/bin/python3
"""A survey of four shots is migrated as tasks of halyard-rtm. One shot's SEG-Y file had a wrong gain, so the user replaces that
file, and runs the same command with `--redo` for its task. No fault is needed.

The job should end with an error, or leave the image of the corrected files. With CONTROL=1 every task is redone."""
from common import CONTROL, read, run, sandbox, verdict
import numpy as np

sandbox()
if run("halyard", "run", "-n", 4, "--", "halyard-seismic", "--size", "80x1x40", "--steps", 500, "--shots", 4, "--traces", "shot.sgy")[0] != 0:
    verdict(2, "cannot record the shots")
rtm = ["halyard-rtm", "--size", "80x1x40", "--traces", *(f"shot-{n}.sgy" for n in (1, 2, 3, 4)), "--segy"]
if run("halyard", "run", "-n", 2, "--", *rtm, "right.sgy")[0] != 0:
    verdict(2, "cannot migrate the shots")

good = read("shot-3.sgy", "rb")
bad = bytearray(good)
np.frombuffer(bad, ">f4", offset=3600).reshape(-1, 60 + int.from_bytes(bad[3220:3222], "big"))[:, 60:] *= -50
open("shot-3.sgy", "wb").write(bad)
pool = ["halyard", "run", "-n", 4, "--tasks", 4, "--ranks-per-task", 2, "--restarts", 3, "--checkpoint-dir", "saved"]
if run(*pool, "--", *rtm, "image.sgy")[0] != 0 or not read("image.sgy", "rb"):
    verdict(2, "the first survey has failed")
spoilt = read("image.sgy", "rb")

open("shot-3.sgy", "wb").write(good)
status, _ = run(*pool, "--redo", "0-3" if CONTROL else "2", "--", *rtm, "image.sgy")
if status == 0 and read("image.sgy", "rb") != read("right.sgy", "rb"):
    verdict(1, "status 0 and all tasks done, but image.sgy " + ("is still the image with the bad shot" if read("image.sgy", "rb") == spoilt else "is wrong"))
verdict(0, "the image is that of the corrected files" if status == 0 else "the job was refused")
