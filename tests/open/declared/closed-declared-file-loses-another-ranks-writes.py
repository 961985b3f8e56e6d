#!/usr/bin/python3
"""Rank 0 makes a file with halyard.open_file and closes it. Rank 1 then writes to it. One kill loses rank 1's bytes, with status 0."""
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
file = None
if case != "snapshot":
    if rank == 0: declared("log", "head\n")
    barrier()
    if case == "held" and rank == 1: file = open("log", "a")
def step(number):
    if case == "snapshot":  # one step makes it whole, with several ranks
        if rank == 0: declared(f"f{number}", "head\n..")
        barrier()
        if rank == 1: time.sleep(.1)  # it is the slower
        with open(f"f{number}", "r+") as own: own.seek(5 + rank); own.write("x")
        return
    barrier()
    if rank == 1 and case == "held": file.write(f"part {number}\n")
    if rank == 1 and case == "total":
        time.sleep(.1)
        old = open("log").read()
        with open("log", "w") as own: own.write(f"{old}+{number}")
checkpoint = halyard.Checkpoint({}, interval_steps=4)
def work(first):
    for number in range(first, 12):
        checkpoint.step(number); step(number)
        if (number, halyard.incarnation()) == (6, 0) and "KILL" in os.environ:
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
for case in os.environ.get("CASES", 'snapshot held total').split():
    calm, one = job([sys.executable, program, case])
    ended, other = job([sys.executable, program, case], **({} if CONTROL else {"KILL": "1"}))
    assert calm.returncode == 0 and ended.returncode in (0, 65), calm.stderr + ended.stderr
    right, got = files(one), files(other)
    wrong = {name: (right.get(name), got.get(name)) for name in {*right, *got} if right.get(name) != got.get(name)}
    print(f"{case}: status {ended.returncode};", f"calm and restarted differ: {wrong}" if wrong else "the same bytes")
    shows |= ended.returncode == 0 and bool(wrong)
sys.exit(int(shows))
