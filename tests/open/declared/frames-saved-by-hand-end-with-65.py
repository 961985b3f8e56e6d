#!/usr/bin/python3
"""A right program, whose frames all begin with the same line (XYZ), ends with 65 after a restart from its first save by hand."""
import os
import sys
from common import CONTROL
from programs import job, put

program = put('p.py', r'''
import os, sys, time, subprocess, halyard
case = sys.argv[1]
halyard.init(resilient=True)
rank, barrier = halyard.rank(), halyard.world.barrier
def declared(name, text):
    with halyard.open_file(name) as file: file.write(text)
file = halyard.open_file("t.xyz") if rank == 0 else None
def step(number):
    if file: file.write(f"2\nstep {number}\nH 0 0 {number}\nH 0 1 {number}\n")
checkpoint = halyard.Checkpoint({}, interval_steps=4)
def work(first):
    for number in range(first, 12):
        step(number); checkpoint.save(number + 1)
        if (number, halyard.incarnation()) == (0, 0) and "KILL" in os.environ:
            checkpoint.wait(); barrier()
            if rank == 1: os.kill(os.getpid(), 9)
            barrier()
checkpoint.run(work)
if file: file.close()
halyard.finalize()
''')


def files(folder):
    return {name: open(f"{folder}/{name}", "rb").read() for name in os.listdir(folder) if name[0] != "."}


shows = False
for case in os.environ.get("CASES", 'xyz').split():
    calm, one = job([sys.executable, program, case])
    ended, other = job([sys.executable, program, case], **({} if CONTROL else {"KILL": "1"}))
    assert calm.returncode == 0 and ended.returncode in (0, 65), calm.stderr + ended.stderr
    right, got = files(one), files(other)
    wrong = {name: (right.get(name), got.get(name)) for name in {*right, *got} if right.get(name) != got.get(name)}
    print(f"{case}: status {ended.returncode};", f"calm and restarted differ: {wrong}" if wrong else "the same bytes")
    shows |= ended.returncode != 0
sys.exit(int(shows))
