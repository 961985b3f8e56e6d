"""The library lives in other people's programs."""
import os
import pathlib
import re
import signal
import subprocess
import time

from scripted.case import READY, scripted_case

IDLE_SECONDS, MOST_OF_A_CORE = 3, 0.1


def cpu_seconds(pid):
    fields = pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@scripted_case("Manners")
def unobtrusive(case):
    """It handles no signal, exports only its C names, and sleeps in a long wait."""
    case.open(f"{READY} wait")
    case.reach("wait")
    pids = case.job.pids(case.but())
    before = list(map(cpu_seconds, pids))
    time.sleep(IDLE_SECONDS)
    for pid, start in zip(pids, before):
        spent = cpu_seconds(pid) - start
        case.require(spent < MOST_OF_A_CORE * IDLE_SECONDS, f"a wait of {IDLE_SECONDS} s cost {spent:.2f} s")
        caught = int(re.search(r"SigCgt:\s*(\w+)", pathlib.Path(f"/proc/{pid}/status").read_text())[1], 16)
        handled = [number for number in signal.valid_signals() if caught >> number - 1 & 1]
        case.require(not handled, f"it handles {handled}")
    library = re.search(r"/\S+/libhalyard\.so\S*", pathlib.Path(f"/proc/{pids[0]}/maps").read_text())[0]
    names = subprocess.check_output(["nm", "-D", "--defined-only", "-j", library], text=True).split()
    foreign = [name for name in names if not name.lower().startswith("halyard_")]
    case.require(names and not foreign, f"it exports {foreign}")
