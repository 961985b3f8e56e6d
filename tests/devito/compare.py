"""usage: compare.py HOSTS CELLS MILLISECONDS REPEATS LINK...

Times Devito's acoustic example with MPI's halos and with Halyard's, alternately, and checks that the bits are equal.
A LINK is `memory` for one host, `fast` for a namespace for each rank, or a cap for each of those, such as `1gbit`.
It needs root, and the variables BINARIES, PYTHON and PYTHONPATH as CMake sets them for devito_test.py.
"""
import os
import re
import sys

from devito_test import HERE, PYTHON, SETTINGS
from harness import Job, Network, enter_private_namespaces

ONLY_TCP = {"UCX_TLS": "tcp,self", "FI_PROVIDER": "tcp", "OMPI_MCA_pml": "ob1", "OMPI_MCA_btl": "self,tcp"}
WAYS = [(carrier, mode) for mode in ("diag2", "overlap2") for carrier in ("mpi", "halyard")]

enter_private_namespaces()
ranks, cells, milliseconds, repeats, *links = sys.argv[1:]
for link in links:
    machines = Network(1 if link == "memory" else int(ranks))
    if link not in ("memory", "fast"):
        for machine in machines:
            machine.throttle(link)
    rates, digests = {way: [] for way in WAYS}, {}
    for carrier, mode in WAYS * int(repeats):
        with Job(len(machines), ranks, machines, environment=SETTINGS | {"DEVITO_MPI": mode} | ({} if link == "memory" else ONLY_TCP)) as job:
            for host in range(job.hosts):
                job.prefix = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[host::job.hosts]))]
                job.launch(host, "run", "--restarts", 1, program=[*PYTHON, HERE / "shot.py", carrier, "acoustic", cells, milliseconds])
            job.await_exit(600)
            [(digest, rate)] = re.findall(r"digest (\w+) .*, (\S+) steps/s", job.output())
        assert digests.setdefault(mode, digest) == digest, f"the bits differ with {mode}"
        rates[carrier, mode].append(rate)
    for (carrier, mode), found in rates.items():
        print(f"{link:8} {carrier:8} {mode:9} steps/s:", *found, flush=True)
