"""What the Python tests share: waiting for conditions, processes, jobs, and hosts made of network namespaces.

Nothing here judges a result. tests/README.md shows how to write a test with it.
"""
import os

from .job import Job, LoopbackJob, program, test_program
from .network import SKIPPED, Machine, Network, enter_private_namespaces, skip_without_namespaces
from .process import Started, send_signal
from .waiting import HANG_SECONDS, Failed, TimedOut, expect, sleep_until, until

# Tests often stand in for an interrupted job by one that has finished, and their programs read no input.
os.environ.setdefault("HALYARD_INPUTS", os.devnull)
