#!/usr/bin/python3
"""The set-up lays a file out with halyard.open_file, closes it, and adds it. One kill loses the saved steps, with status 0."""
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
if rank == 0:
    if case == "plain":
        with open("log", "w") as own: own.write("." * 12)
    else: declared("log", "." * 12)
    file = halyard.add_file(open("log", "r+"))
def step(number):
    if file: file.seek(number); file.write("x")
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
for case in os.environ.get("CASES", 'declared').split():
    calm, one = job([sys.executable, program, case])
    ended, other = job([sys.executable, program, case], **({} if CONTROL else {"KILL": "1"}))
    assert calm.returncode == 0 and ended.returncode in (0, 65), calm.stderr + ended.stderr
    right, got = files(one), files(other)
    wrong = {name: (right.get(name), got.get(name)) for name in {*right, *got} if right.get(name) != got.get(name)}
    print(f"{case}: status {ended.returncode};", f"calm and restarted differ: {wrong}" if wrong else "the same bytes")
    shows |= ended.returncode == 0 and bool(wrong)
sys.exit(int(shows))
