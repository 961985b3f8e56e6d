"""A host goes, or is out of reach, just when the last of the other hosts or ranks comes."""
import signal
import threading
import time

from scripted.case import OK, scripted_case

SCRIPT = "brittle resilient alloc barrier finalize"


@scripted_case("Set-up", how=["cut", "stop", "reboot"], seconds=[1, 4.5, 8], hubs=[1, 3], victim=[1, 3])
def host_misses_the_beginning(case, how, seconds, hubs, victim):
    case.open(SCRIPT, hosts=5, each=1, restarts=5, absent=range(5), startup_timeout="30s")
    job = case.job
    job.rendezvous = ",".join(f"{machine.address}:7000" for machine in job.machines[:hubs])
    for host in range(4):
        job.launch(host)
    time.sleep(1)
    launcher = job.launchers[victim]
    case.faults[how] += 1
    if how != "stop":
        job.machines[victim].filter("drop", "drop")
    if how != "cut":
        launcher.signal_all(signal.SIGSTOP if how == "stop" else signal.SIGKILL)
    job.launch(4)
    time.sleep(seconds)
    job.machines[victim].filter()
    launcher.signal_all(signal.SIGCONT)
    if how == "reboot":
        job.launch(victim)
    healed = time.time()
    case.returns(case.but(), "barrier", OK, since=healed, within=25)
    case.ends(0)


@scripted_case("Set-up", how=["notice", "drain", "launcher", "host", "cut"], late=[0.05, 0.5, 4], victim=[0, 3])
def host_goes_while_a_rank_is_late(case, how, late, victim):
    """The victim's rank is inside halyard_init, and the last rank comes to it so many seconds after the fault."""
    case.open(SCRIPT, {4: f"hold {SCRIPT}"}, hosts=5, each=1, restarts=5, absent=range(5), startup_timeout="30s")
    job = case.job
    job.rendezvous = ",".join(f"{machine.address}:7000" for machine in job.machines[:3])
    for host in range(5):
        job.launch(host)
    job.launch_spare()
    case.reach("resilient", case.but(4))
    case.reach("hold", [4])
    case.set_script(4, SCRIPT)
    time.sleep(1)
    launcher, began = job.launchers[victim], time.time()
    threading.Timer(late, case.release, [[4]]).start()
    case.faults[how] += 1
    if how in ("host", "cut"):
        job.machines[victim].filter("drop", "drop")
    if how == "drain":
        case.tool("drain", victim, "--pid", launcher.process.pid, host=victim)
    elif how != "cut":
        launcher.process.send_signal(signal.SIGTERM if how == "notice" else signal.SIGKILL)
    case.returns(case.but(), "barrier", OK, since=began, within=25)
    case.ends(0, set(range(5)) - {victim})
