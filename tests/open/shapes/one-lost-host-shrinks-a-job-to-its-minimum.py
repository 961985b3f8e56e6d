#!/usr/bin/python3
"""A job has 5 hosts of 17 ranks, and a range of 2 to 6 hosts. One host is lost. The job must go on with the 4 that are left, or nearly so:
the range is to leave only "a few machines as spares". With CONTROL=1 each host has 16 ranks."""
import time
from rig import CONTROL, HERE, Job, build, main, need, read, until
import re


def scenario(folder):
    each = 16 if CONTROL else 17
    job = Job(folder, [build(f"{folder}/counter", read(f"{HERE}/counter.c"))], 5, 5 * each, options=["--min-hosts", "2", "--max-hosts", "6"],
              PACE_US=50000).start()

    def sizes():
        return [int(size) for size in re.findall(r"stepping on (\d+)", job.output())]

    need(sizes, 60, "the job did not start")
    time.sleep(1)
    job.lose([4])
    need(lambda: len(sizes()) > 1, 60, "the job did not go on")
    job.launch(5), job.launch(6)
    has_grown = until(lambda: sizes()[-1] >= 4 * each, 20)
    job.show([0])
    return not has_grown, f"the job had {sizes()} ranks in turn; at the end it has 6 machines, and uses {sizes()[-1] // each}"


main(scenario)
