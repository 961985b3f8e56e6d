#!/usr/bin/env python3
"""A survey's tasks print their results, and end by halyard_abort(0), as shmem_global_exit(0) does. The output's disk is full. The user makes room,
and runs the same command.

Each line must be printed at least once, or the second job must not end with 0. CONTROL=1 has the tasks finalize.
"""
import os
import subprocess
from common import CONTROL, compile_c, read, sandbox, shell, verdict
HERE = os.path.dirname(os.path.abspath(__file__))
sandbox()
program = compile_c("printer", read(HERE + "/printer.c"))
subprocess.run("mkdir disk && mount -t tmpfs -o size=64k none disk && head -c 64k /dev/zero >disk/filler", shell=True, check=True)
command = f"halyard run -n 2 --tasks 4 --ranks-per-task 1 --checkpoint-dir saved --input /dev/null -- {program} >>disk/results"
settings = dict(STEPS=5, **({} if CONTROL else {"ABORT": 1}))
first, _ = shell(command, **settings)
os.remove("disk/filler")
second, _ = shell(command, **settings)
lines = len(set(read("disk/results").splitlines()))
verdict(int(second == 0 and lines != 20), f"the jobs end with {first} and {second}, and {lines} of the 20 lines were printed")
