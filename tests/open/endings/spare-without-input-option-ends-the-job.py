#!/usr/bin/env python3
"""A job on three hosts has `--input model`, and keeps its checkpoints in memory. A spare is started with the same command, but for that option. Host
1 is drained.

The spare must be refused when it calls, or take the job's inputs. Either way the healthy job must finish. CONTROL=1 gives the spare the option too.
"""
import os
import time
from common import CONTROL, Job, compile_c, read, run, sandbox, until, verdict, write
HERE = os.path.dirname(os.path.abspath(__file__))
sandbox()
program = compile_c("printer", read(HERE + "/printer.c"))
write("model", "1500"), time.sleep(0.2)


def launch(*more):
    return Job("halyard", "run", "-n", 3, "--hosts", 3, "--rendezvous", "127.0.0.1:7000", "--restarts", 3, *more, "--", program,
               HALYARD_SECRET="a secret that is long enough", STEPS=200, PAUSE=40000)


hosts = [launch("--host-index", index, "--input", "model") for index in range(3)]
spare = launch("--spare", *["--input", "model"] * CONTROL)
if not until(lambda: "step 45" in hosts[0].output, 30):
    verdict(2, "the job did not get going: " + hosts[0].output)
run("halyard", "drain", 1, "--pid", hosts[0].process.pid)
status = hosts[0].wait(90)
print("".join(line for line in hosts[0].output.splitlines(True) if not line.startswith("step")), spare.output)
verdict(int(status != 0), f"the job ends with {status}")
