#!/usr/bin/python3
"""A job starts with -n 3 on three hosts, and `halyard resize -n 21` gives each host seven small ranks. Then a host is lost, with no spare.
The survivors take the lost ranks as guests, "by default, as many as fit", so the job must go on. With CONTROL=1 it starts with -n 21."""
import time
from rig import CONTROL, HERE, Job, build, main, need, read, until, write


def scenario(folder):
    job = Job(folder, [build(f"{folder}/counter", read(f"{HERE}/counter.c"))], 3, 21 if CONTROL else 3, HALYARD_STARTUP_TIMEOUT="15s").start()
    need(lambda: "stepping" in job.output(), 40, "the job did not start")
    CONTROL or job.command("resize", "-n", 21)
    need(lambda: "stepping on 21" in job.output(), 40, "the job was not resized")
    time.sleep(3)
    before = job.output().count("stepping")
    job.lose([2])
    until(lambda: job.output().count("stepping") > before or not job.running(), 60)
    write(f"{folder}/stop")
    statuses = job.wait(20)
    job.show([0], 4)
    return statuses[0] != 0, f"after the loss of one host the statuses are {statuses}"


main(scenario)
