#!/usr/bin/python3
"""Python: some standard wrappers around halyard.open_file are neither flushed nor named."""
import os
import sys
from common import CONTROL
from programs import job, put

program = put("p.py", r'''
import codecs, io, os, sys, tarfile, halyard
case = sys.argv[1]
halyard.init(resilient=True)
if case == "detach": out = io.TextIOWrapper(halyard.open_file("out").detach(), "latin1")
else: file = halyard.open_file("out", "wb")
if case == "dup": out = os.fdopen(os.dup(file.fileno()), "w")
if case == "codecs": out = codecs.getwriter("utf-16")(file)
if case == "tar": out = tarfile.open(fileobj=file, mode="w|bz2")
checkpoint = halyard.Checkpoint({}, interval_steps=4)
def work(first):
    for step in range(first, 12):
        checkpoint.step(step)
        out.addfile(tarfile.TarInfo(f"step-{step}")) if case == "tar" else out.write(f"step {step}\n")
        if (step, halyard.incarnation()) == (6, 0) and "KILL" in os.environ: checkpoint.wait(); os.kill(os.getpid(), 9)
checkpoint.run(work)
out.close()
if case != "detach": file.close()
halyard.finalize()
''')
shows = False
for case in os.environ.get("CASES", "tar detach dup codecs").split():
    calm, one = job([sys.executable, program, case], 1)
    ended, other = job([sys.executable, program, case], 1, **({} if CONTROL else {"KILL": "1"}))
    assert calm.returncode == 0 and ended.returncode in (0, 65), calm.stderr + ended.stderr
    right, got = (open(each + "/out", "rb").read() for each in (one, other))
    print(f"{case}: status {ended.returncode}, {len(got)} bytes for {len(right)}, {'the same' if got == right else 'DIFFERENT'}")
    shows |= ended.returncode == 0 and got != right
sys.exit(int(shows))
