#!/usr/bin/env python3
"""A container sees only its own control group, and its memory limit of 200 MiB is set on the group above, as for an ECS task or a pod.
Version 1 shows that limit inside as hierarchical_memory_limit. The job has 120 MiB of state, so there is no room for a snapshot.

The save should fail with an error that speaks of memory, and no process should be killed for want of it. CONTROL=1 sets the limit on the container's
own group too. Needs version 1 of control groups.
"""
import os
from common import CONTROL, build, main, run, sh
from groups import make_group, remove_group

LIMIT = 200 << 20


def scenario():
    build("stepper.c")
    own = os.environ["GROUP"] + "/container"
    os.mkdir(own)
    sh(f"echo {LIMIT if CONTROL else -1} >{own}/memory.limit_in_bytes && mkdir view && mount --bind {own} view")
    status, text = run("echo $$ >view/cgroup.procs && exec unshare --mount sh -c 'mount --bind view /sys/fs/cgroup/memory && "
                       "exec halyard run -n 2 --restarts 2 -- ./stepper 60 30 5'")
    kills = int(dict(line.split() for line in open("view/memory.oom_control"))["oom_kill"])
    return (kills == 0 and "memory" in text,
            f"status {status}, {kills} processes were killed by the kernel, and " + ("a" if "memory" in text else "no") + " message speaks of memory")


main(scenario, before=lambda: make_group(LIMIT), after=remove_group)
