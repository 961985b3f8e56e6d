#!/usr/bin/python3
"""One rank removes a declared file that another has closed. After a kill it is there again, with status 0."""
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
def step(number):
    if case == "parts": declared(f"p{number}.{rank}", f"{number} {rank}\n")
    elif rank == 0: declared(f"f{number}", str(number))
    barrier()
    if case == "parts" and rank == 0:
        time.sleep(.1)
        declared(f"all{number}", "".join(open(f"p{number}.{each}").read() for each in (0, 1)))
        for each in 0, 1: os.remove(f"p{number}.{each}")
    if case == "ring" and rank == 1 and number >= 2:
        time.sleep(.1)
        with open(f"g{number}", "w") as own: own.write(open(f"f{number - 2}").read())
        os.remove(f"f{number - 2}")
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
for case in os.environ.get("CASES", 'ring parts').split():
    calm, one = job([sys.executable, program, case])
    ended, other = job([sys.executable, program, case], **({} if CONTROL else {"KILL": "1"}))
    assert calm.returncode == 0 and ended.returncode in (0, 65), calm.stderr + ended.stderr
    right, got = files(one), files(other)
    wrong = {name: (right.get(name), got.get(name)) for name in {*right, *got} if right.get(name) != got.get(name)}
    print(f"{case}: status {ended.returncode};", f"calm and restarted differ: {wrong}" if wrong else "the same bytes")
    shows |= ended.returncode == 0 and bool(wrong)
sys.exit(int(shows))
