"""campaign.py SEED CHANGES [disks]: resizes a job again and again, with a random fault at a random moment of each change.

It needs root, and BINARIES and PYTHONPATH as CTest sets them. The grid is large enough for a fault to fall inside a recut.
"""
import os
import random
import signal
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from harness import Failed, Network, enter_private_namespaces, expect, until
from resizing import Climb

MACHINES = 7


def strike(job: Climb, dice: random.Random) -> str:
    fault, machine = dice.choice(["kill", "kill", "loss", "cut", "pause"]), dice.randrange(MACHINES)
    if fault == "kill":
        try:
            os.kill(job.pid_of(dice.randrange(3)), signal.SIGKILL)
        except (Failed, ProcessLookupError):
            return "none"
    elif fault == "loss":
        job.power_off(machine)
        time.sleep(dice.uniform(0, 6))
        job.power_on(machine)
        start(job, machine, True)
    elif fault == "cut":
        job.network[machine].plug(False)
        time.sleep(dice.uniform(1, 6))
        job.network[machine].plug(True)
    else:
        job.signal(signal.SIGSTOP, machine)
        time.sleep(dice.uniform(1, 5))
        job.signal(signal.SIGCONT, machine)
    return fault


def start(job: Climb, machine: int, is_spare: bool) -> None:
    job.options = ["run", "--restarts", 3, *(["--checkpoint-dir", job.folder / f"disk{machine}"] if "disks" in sys.argv else [])]
    job.start_spare(machine) if is_spare else job.start_host(machine)


def main() -> None:
    dice, tally = random.Random(int(sys.argv[1])), Counter[str]()
    with tempfile.TemporaryDirectory() as folder, \
            Climb(Network(MACHINES), Path(folder), ["cells=160", "every=40"], hosts=4, ranks=4) as job:
        for machine in range(MACHINES):
            start(job, machine, machine >= 4)
        job.await_spares().await_steps(4)
        for _ in range(int(sys.argv[2])):
            saved = max(job.steps()) // 40 * 40 - 80
            restarts, lines = job.everything_said().count("restarting"), {each: len(each.out) for each in job.history}
            shares = [dice.randint(1, 2) for _ in range(dice.randint(4, MACHINES - 1))]
            with job.begin_resize("--shares", ",".join(map(str, shares))) as command:
                until(lambda: job.everything_said().count("restarting") > restarts or command.poll() is not None, str(job),
                      interval=0.005)
                time.sleep(dice.uniform(0, 0.5))
                fault = strike(job, dice)
                said = command.communicate(timeout=100)[0]
            expect(command.returncode == 0, f"{fault}: {said}{job}")
            job.await_steps(sum(shares), 100)
            restored = [int(line.split()[2]) for each in job.history for line in each.out[lines.get(each, 0):].splitlines()
                        if line.startswith("0 restored")]
            expect(min(restored, default=saved) >= saved, f"it went back to {restored} from {saved}: {job}")
            tally[fault] += 1
            time.sleep(3)  # for a machine that was cut off to be a spare again
        job.end(sum(shares))
    print(f"seed {sys.argv[1]}: right after {dict(tally)}")


if __name__ == "__main__":
    enter_private_namespaces()
    main()
