#!/usr/bin/python3
"""A job starts on two hosts with a spare, and `halyard resize --hosts 3` takes the spare in. Then hosts 0 and 1 cannot reach each other.
"If two hosts cannot reach each other, a third's launcher relays their traffic", so nobody may fail. With CONTROL=1 it starts on three."""
import time
from rig import CONTROL, HERE, Job, build, main, need, read, until


def scenario(folder):
    hosts = 3 if CONTROL else 2
    job = Job(folder, [build(f"{folder}/counter", read(f"{HERE}/counter.c"))], hosts, hosts).start(spares=3 - hosts)
    need(lambda: "stepping" in job.output(), 40, "the job did not start")
    CONTROL or job.command("resize", "--hosts", 3)
    need(lambda: "stepping on 3" in job.output(), 40, "the job was not resized")
    time.sleep(3)

    def joined():
        return sum(read(f"{folder}/m{m}.events").count(" placement ") for m in range(3))

    before = joined()
    job.network.split([0], [1])
    has_restarted = until(lambda: joined() > before or len(job.running()) < 3, 12)
    time.sleep(2), job.show(lines=3)
    return has_restarted, "the cut between two hosts has failed a rank" if has_restarted else "the job went on across the cut"


main(scenario)
