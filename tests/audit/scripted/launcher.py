"""What docs/cluster.md and docs/spares.md say of wrappers, input and output, networks, spares and other launchers."""
import pathlib
import re
import signal
import subprocess
import time

from harness import send_signal
from judge import ANSWER
from scripted.case import NOT_OK, OK, READY, scripted_case
from scripted.drills import open_on
from scripted.exits import SLACK, signal_launcher

NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
WORK = "init frees=1 nans=1 finalize"


def all_work_is_done(case):
    case.passes("nans=1")
    case.returns(case.but(), "finalize", OK)


@scripted_case("Exit status", hosts=[1, 3], how=["exit", "kill"], linger=[0, 1000])
def wrapper_hides_nothing(case, hosts, how, linger):
    open_on(case, hosts, f"{READY} wait", {3: f"{READY} hold exit=7"}, wrapper=["sh", "-c", f'"$@"; sleep {linger}', "sh"], grace="2s")
    case.reach("wait", case.but(3))
    case.reach("hold", [3])
    case.answered(case.but(3), "wait", case.release([3]) if how == "exit" else case.inject(how, 3)[0], named=3)
    case.ends(NOT_OK, saying=r"rank 3\b")


@scripted_case("Signals", hosts=[1, 3], name=["USR1", "USR2"])
def signal_is_passed_on(case, hosts, name):
    number = signal.Signals["SIG" + name]
    open_on(case, hosts, f"{READY} hold finalize")
    case.reach("hold")
    for host in range(hosts):
        signal_launcher(case, host, number)
    case.returns(case.but(), "hold", OK, value=number)
    case.ends(0)


@scripted_case("Output", hosts=[1, 3])
def whole_lines(case, hosts):
    """All print at once, and are then killed."""
    open_on(case, hosts, f"{READY} print={2 ** 21} print=1 hold")
    case.reach("hold")
    case.faults["kill"] += 6
    case.signal(signal.SIGKILL, case.but())
    case.ends(NOT_OK)
    lines = case.job.output().splitlines()
    for letter in "ABCDEF":
        wanted = [letter * 2 ** power for power in (*range(22), 0)]
        case.require([line for line in lines if set(line) == {letter}] == wanted, f"the lines of {letter} were cut or lost")


@scripted_case("Input", source=["file", "pipe"], fault=["kill", "lose"])
def input_is_read_again(case, source, fault):
    """Something has read the first line before the launcher."""
    open_on(case, 3, f"{READY} input wait exit=1", restarts=1, absent=[0])
    (case.job.folder / "input").write_text("1\n22\n333\n")
    reading = 'exec <"$0"; read _; exec "$@"' if source == "file" else 'exec < <(tail -n 2 "$0"); exec "$@"'
    case.job.prefix = ["bash", "-c", reading, case.job.folder / "input"]
    case.job.launch(0)
    case.job.prefix = []
    case.job.launch_spare()
    case.returns([0], "input", OK, value=22)
    case.returns(case.but(0), "input", OK, value=0)
    case.reach("wait")
    time.sleep(1)  # for the spare to find the job
    case.set_scripts("init alloc input#2 input#3 hold")
    case.inject("kill", 0) if fault == "kill" else signal_launcher(case, 0, signal.SIGKILL)
    case.returns([0], "input#2", OK, value=22)
    case.returns([0], "input#3", OK, value=333)


@scripted_case("Spares")
def spare_with_no_job(case):
    open_on(case, 3, "init", absent=range(3), restarts=1, startup_timeout="2s")
    began = time.time()
    case.job.launch_spare()
    case.ends(1, ["spare"], began, 2, 2 + 2 * SLACK)


@scripted_case("Spares", host=[0, 1])
def host_lost_before_its_first_heartbeat(case, host):
    """Its ranks have the others' addresses, but nobody has heard them."""
    open_on(case, 3, "brittle resilient barrier finalize", restarts=5, absent=range(3), startup_timeout="20s")
    case.job.rendezvous = ",".join(f"{machine.address}:7000" for machine in case.job.machines)
    case.job.launcher_options = ["--event-log", events := case.job.folder.resolve() / "events"]
    case.job.machines[host].filter(outgoing="meta l4proto udp drop")
    case.job.launch_spare()
    for each in range(3):
        case.job.launch(each)
    case.job.await_(lambda: events.exists() and events.read_text().count(" endpoints") >= 3, "the addresses")
    case.inject("cut", 2 * host)
    case.job.launchers[host].signal_all(signal.SIGKILL)
    case.ends(0, {0, 1, 2} - {host})


@scripted_case("Spares")
def members_agree_on_a_guests_host(case):
    open_on(case, 3, f"{READY} wait exit=1", restarts=1)
    case.reach("wait")
    case.set_scripts("init alloc host_of=4 host_of=5 hold")
    signal_launcher(case, 2, signal.SIGKILL)
    for word in "host_of=4", "host_of=5":
        case.reach(word, kind="called")
        case.returns(case.but(), word, OK, value=case.event("called", 0, word)["value"])
        case.returns([0], word, OK, value=[0, 1])


@scripted_case("Spares")
def host_that_cannot_start_ranks_yields(case):
    """Once the file exists, its ranks fail before they join."""
    sick = pathlib.Path(case.options.records).with_suffix(".sick")
    open_on(case, 3, f"{READY} wait exit=1", restarts=5, absent=[1],
            wrapper=["sh", "-c", '[ ! -e "$SICK" ] && exec "$@"', "sh"])
    case.job.launch_spare()
    case.job.prefix = ["env", f"SICK={sick}"]
    case.job.launch(1)
    case.reach("wait")
    sick.touch()
    case.set_scripts("brittle init alloc barrier#2 finalize")
    case.inject("kill", 2)
    case.job.await_(lambda: case.job.launchers["spare"].pids_of(2) or case.job.launchers["spare"].exited, "a move")
    case.require("host 1" in case.job.launchers["spare"].out, f"the spare said {case.job.launchers['spare'].out}")


@scripted_case("Networks", kind=["ipv6", "interfaces", "ports"])
def network(case, kind):
    """A firewall drops all that the job has not been told to use."""
    settings = {"interfaces": {"interfaces": "eth1"}, "ports": {"ports": "9000-9015"}}.get(kind, {})
    case.open(WORK, absent=range(3), **settings)
    for number, machine in enumerate(case.job.machines, 1):
        if kind == "ipv6":
            machine.output("ip", "addr", "add", f"fd00:{case.job.machines[0].port[4:]}::{number}/64", "dev", "eth0", "nodad")
            machine.filter("drop", "drop")  # only IPv4
        if kind == "interfaces":
            machine.add_second_interface()
            machine.output("sysctl", "net.ipv4.conf.all.arp_ignore=1")
            machine.filter("meta l4proto udp drop")
        if kind == "ports":
            machine.filter("th dport != { 7000, 9000-9015 } th sport != { 7000, 9000-9015 } drop")
    if kind == "ipv6":
        case.job.rendezvous = f"[fd00:{case.job.machines[0].port[4:]}::1]:7000"
    for host in range(3):
        case.job.launch(host)
    all_work_is_done(case)
    case.ends(0)


@scripted_case("Other launchers", launcher=["mpirun.openmpi", "mpiexec.mpich"])
def other_launcher(case, launcher):
    open_on(case, 1, WORK, absent=[0])
    options = ["--allow-run-as-root", "--oversubscribe", "--bind-to", "none"] * ("openmpi" in launcher)
    numbered = ["sh", "-c", 'HALYARD_RANK=${PMIX_RANK:-$PMI_RANK} exec "$@"', "sh"]  # for the client's record
    run = subprocess.run([*case.job.machines[0].enter, launcher, *options, "-n", "6", *numbered, *map(str, case.job.program)],
                         capture_output=True, text=True, timeout=100, stdin=subprocess.DEVNULL)
    case.require(run.returncode == 0, f"it exited with {run.returncode}: {run.stderr}")
    all_work_is_done(case)


@scripted_case("No privileges")
def no_privileges(case):
    """Another user runs it, with no /dev/shm."""
    open_on(case, 3, WORK, absent=range(3))
    case.job.folder.chmod(0o777)
    case.job.prefix = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o ro none /dev/shm && exec "$@"', "sh"]
    for host, machine in enumerate(case.job.machines):
        machine.enter = [*machine.enter, *NOBODY]
        case.job.launch(host)
        del machine.enter[-len(NOBODY):]
    all_work_is_done(case)
    case.ends(0)


@scripted_case("No privileges")
def valgrind_reports_nothing(case):
    case.open("resilient checkpoints=0 restore save=1 saved words=1 wrong_edges=1 finalize", hosts=2, each=2,
              wrapper=["valgrind", "-q", "--error-exitcode=9"], failure_timeout="off", heap_size="256MiB")
    case.ends(0)


@scripted_case("Other users")
def another_user_gets_nothing(case):
    open_on(case, 3, f"{READY} wait", restarts=1)
    case.job.launch_spare()
    case.reach("wait")
    pids, secret = [case.job.launchers[0].process.pid, *case.job.pids([0, 1])], case.job.environment["HALYARD_SECRET"]
    for pid in pids:
        for words in ["why"], ["top", "--count", 1], ["drain", 0]:
            case.require(case.tool(*words, "--pid", pid, prefix=NOBODY).returncode != 0, f"another user ran {words}")
        taken = subprocess.run([*NOBODY, "sh", "-c", f"cd /proc/{pid}; timeout 5 head -qc 99999 cmdline environ fd/* map_files/*"],
                               capture_output=True).stdout
        case.require(taken.rstrip(b"\0") == pathlib.Path(f"/proc/{pid}/cmdline").read_bytes().rstrip(b"\0")
                     and secret.encode() not in taken, f"another user read {taken[:200]}")
        named = re.findall(r" rw.s .* (/(?!memfd:)\S+)$", pathlib.Path(f"/proc/{pid}/maps").read_text(), re.M)
        case.require(not named, f"its shared memory has the names {named}")
    case.require(not any(case.event("called", rank, "wait") for rank in case.but()), "the job was disturbed")


@scripted_case("Tools")
def tools_see_a_stopped_rank_and_a_silent_host(case):
    open_on(case, 3, f"{READY} barrier#2 hold", {3: f"{READY} hold barrier#2 hold#2"}, failure_timeout="off")
    case.reach("hold", [3])
    case.reach("barrier#2", case.but(3))
    time.sleep(0.5)
    job = "--pid", case.job.pids([0])[0]
    for how, pattern in (None, r"^rank 3 is running"), ("stop", r"^rank 3 has been stopped"), ("cut", "cannot be seen from here"):
        if how:
            case.inject(how, 3)
        for words in ["top", "--count", 1], ["trace", case.job.folder / "trace.json"], ["why"]:
            began, run = time.time(), case.tool(*words, *job)
            case.require(run.returncode == 0 and time.time() < began + 2 * ANSWER, f"after {time.time() - began:.1f} s: {run}")
        case.require(re.search(pattern, run.stdout, re.M), f"why said {run.stdout}")
    for how in "stop", "cut":
        case.heal(how, 3)
    case.release([3])
    case.returns(case.but(), "barrier#2", OK)


@scripted_case("Tools")
def why_finds_a_certain_deadlock(case):
    case.open("init alloc halo barrier#2", {0: "init alloc halo halo_start halo_wait"}, failure_timeout="off")
    case.reach("halo_wait", [0])
    case.reach("barrier#2", case.but(0))
    time.sleep(0.5)
    run = case.tool("why", "--pid", case.job.pids([0])[0])
    case.require(run.returncode == 3 and "deadlock" in run.stdout, f"{run}")


@scripted_case("Debuggers")
def gdb_in_a_suspended_job(case):
    open_on(case, 1, f"{READY} hold barrier#2 frees=1 finalize")
    case.reach("hold")
    launcher = case.job.launchers[0].process.pid
    signal_launcher(case, 0, signal.SIGTSTP)
    time.sleep(0.5)
    run = subprocess.run(["gdb", "-batch", "-nx", "-p", str(case.job.pids([2])[0]), "-ex", "thread apply all bt", "-ex",
                          "shell sleep 4"], capture_output=True, text=True, stdin=subprocess.DEVNULL)
    case.require("main" in run.stdout, f"gdb said {run}")
    send_signal([launcher], signal.SIGCONT)
    case.release()
    case.ends_well()


@scripted_case("Debuggers", name=["frees", "threads", "save"], paths=["shm,tcp", "tcp"], restarts=[0, 1])
def ctrl_z_under_load(case, name, paths, restarts):
    """It comes in the middle of long puts, collective calls and saves."""
    words = [f"{name}={number}" for number in range(1, 25)]
    open_on(case, 1, f"resilient checkpoints=0 restore {' '.join(words)} saved hold finalize", paths=paths, restarts=restarts)
    for word in words[0], words[8], words[16]:
        case.reach(word)
        time.sleep(case.draws.uniform(0, 0.02))
        signal_launcher(case, 0, signal.SIGTSTP)
        time.sleep(case.draws.choice([1, 2.1, 3.3]))
        send_signal([case.job.launchers[0].process.pid], signal.SIGCONT)
    case.reach("hold")
    case.release()
    case.ends_well()
