"""Strangers who pass calls on, and other users who lay traps for root. docs/security.md says that each is stopped."""
import contextlib
import json
import pathlib
import socket
import subprocess
import threading
import time

from harness.network import feed
from scripted.case import READY, scripted_case
from scripted.launcher import NOBODY
from scripted.security import CHALLENGE, WORK, connect_from

BRIDGE = "172.17.0.1"  # as Docker gives to every machine
PORTS = [range(9000, 9008), range(9100, 9108)]
# How a machine can come to keep calls to that address for itself.
WAYS_TO_HAVE = {"up": [f"addr add {BRIDGE}/16 dev docker0"],
                "down": [f"addr add {BRIDGE}/16 dev docker0", "link set docker0 down"],
                "secondary": ["addr add 172.17.0.2/16 dev docker0", f"addr add {BRIDGE}/16 dev docker0"],
                "loopback": ["addr add 172.17.0.2/16 dev lo"],
                "route": ["route add local 172.17.0.0/16 dev lo"]}


def give_address(machine, way):
    feed("ip -batch -", "link add docker0 type bridge", "link set docker0 up", *WAYS_TO_HAVE[way], prefix=machine.enter)


def said_to(listeners):
    """How many bytes came on each call."""
    said = []
    for listener in listeners:
        listener.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while True:
                with listener.accept()[0] as call, contextlib.suppress(OSError):
                    said.append(len(call.recv(1 << 16, socket.MSG_DONTWAIT).strip(b"\0")))
    return said


@scripted_case("Relays", way=list(WAYS_TO_HAVE), when=["before", "after"])
def peers_address_on_this_machine(case, way, when):
    """Another user of host 0 listens at host 1's ports. Rank 0 must not begin a handshake with it."""
    case.open(f"{READY} hold send=1,1 quiet hold#2 send=1,1#2 quiet#2 barrier#2 finalize", {1: f"{READY} barrier#2 finalize"},
              hosts=2, each=1, absent=range(2))
    here, there = case.job.machines
    give_address(there, "up")
    with contextlib.ExitStack() as stack:
        with here.inside():
            listeners = [stack.enter_context(socket.create_server(("", port))) for port in PORTS[1]]
        if when == "before":
            give_address(here, way)
        for host, interfaces in enumerate(["eth0", "docker0,eth0"]):
            case.job.environment |= {"HALYARD_PORTS": f"{PORTS[host][0]}-{PORTS[host][-1]}", "HALYARD_INTERFACES": interfaces}
            case.job.launch(host)
        for word in "hold", "hold#2":
            case.reach(word, [0])
            if (when, word) == ("after", "hold"):
                give_address(here, way)
            case.faults["reset"] += here.reset_connections()
            time.sleep(0.5)
            case.release([0])
        case.ends(range(256))
        said = said_to(listeners)
        case.require(not any(said), f"the stranger was sent {said} bytes")
    case.ends_well()


def pass_on(listener, machine, address, passed):
    """Relays every call, and notes how many bytes each brought back."""
    def pump(source, target, counts):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                counts.append(len(data))
                target.sendall(data)
        for end in source, target:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    while True:
        try:
            caller = listener.accept()[0]
        except OSError:
            return
        with contextlib.suppress(OSError):
            hub = connect_from(machine, address)
            passed.append(answers := [])
            for ends in (caller, hub, []), (hub, caller, answers):
                threading.Thread(target=pump, args=ends, daemon=True).start()


@scripted_case("Relays", place=[0, 1])
def relay_between_hubs(case, place):
    """One entry of --rendezvous is the stranger's, who passes its calls on to the other. They must get nowhere."""
    case.open(f"{READY} wait exit=1", absent=range(3), restarts=1)
    job, passed = case.job, []
    entries = [job.rendezvous]
    entries.insert(place, f"{job.spare.address}:7000")
    job.rendezvous = ",".join(entries)
    with job.spare.inside():
        listener = socket.create_server(("", 7000))
    with listener:
        threading.Thread(target=pass_on, args=(listener, job.spare, (job.machines[0].address, 7000), passed), daemon=True).start()
        for host in range(3):
            job.launch(host)
        case.reach("wait")
        case.set_scripts(f"init alloc {WORK}")
        case.inject("kill", 3)
        case.ends(0)
        listener.shutdown(socket.SHUT_RDWR)
    case.faults["relayed call"] += len(passed)
    case.require(passed and max(map(sum, passed)) <= 4 * CHALLENGE, f"the hub answered with {list(map(sum, passed))} bytes")


# It has a copy of a page of the job, but for the secret. It poses as that rank, and keeps changing the page.
FORGER = """if True:
    import fcntl, mmap, os, random, sys, threading, time
    page, draws = sys.stdin.buffer.read(), random.Random(sys.argv[1])
    file = os.memfd_create("halyard-status", os.MFD_ALLOW_SEALING)
    os.write(file, page[:32] + os.getpid().to_bytes(4, "little") + page[36:])
    fcntl.fcntl(file, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_GROW)
    shown = mmap.mmap(file, 0)
    open("/proc/self/comm", "w").write("\\x1b[2J\\x07")
    threading.Thread(target=time.sleep, args=[1000], daemon=True).start()
    print(flush=True)
    while True:
        at = draws.randrange(12, len(page) // 8) * 8
        shown[at:at + 8] = draws.choice([draws.randbytes(8), bytes(8), b"\\xff" * 8, b"\\xff" * 7 + b"\\x7f",
                                         draws.randrange(20).to_bytes(8, "little"), page[at:at + 8]])
"""
SECRET_AT = 56


@scripted_case("Root's tools", hosts=[1, 3])
def forged_page_of_another_user(case, hosts):
    """Root's tools show the true job as it is, and the forged one without crashing or writing to the terminal."""
    case.open(f"{READY} hold {WORK}", hosts=hosts, each=6 // hosts)
    case.reach("hold")
    pids, trace = case.job.pids(case.but()), case.job.folder / "trace.json"
    page = next(bytearray(file.read_bytes()) for file in pathlib.Path(f"/proc/{pids[0]}/fd").iterdir()
                if "halyard-status" in str(file.readlink()))
    page[SECRET_AT:SECRET_AT + 32] = case.draws.randbytes(32)
    with subprocess.Popen([*case.job.machines[0].enter, *NOBODY, "/usr/bin/python3", "-c", FORGER, str(case.draws.random())],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as forger, contextlib.ExitStack() as stack:
        stack.callback(forger.kill)
        forger.stdin.write(page)
        forger.stdin.close()
        case.require(forger.stdout.readline(), "the forger did not start")
        for _ in range(10):
            top = case.tool("top", "--json", "--sort", "rank", "--interval", "10ms", "--pid", pids[0])
            case.require([rank["pid"] for rank in json.loads(top.stdout)["ranks"]] == pids, f"top said {top}")
            for words in ["why", "--all"], ["top", "--count", 1, "--interval", "10ms"], ["trace", trace], ["drain", 0]:
                run = case.tool(*words, *["--timeout", "50ms"] * (words[0] != "drain"), "--pid", forger.pid)
                case.faults["forged job that was shown"] += run.returncode == 0
                is_plain = all(each.isprintable() or each == "\n" for each in run.stdout + run.stderr)
                case.require(run.returncode in range(4) and is_plain, run)
    case.require(case.faults["forged job that was shown"], "no tool looked at the forged page")
    case.release()
    case.ends_well()


# It keeps planting a link and taking it away, until the name has been taken.
PLANTER = """if True:
    import os, sys, time
    print(flush=True)
    while True:
        os.symlink(*sys.argv[1:3])
        time.sleep(1000) if sys.argv[3] == "steady" else os.unlink(sys.argv[2])
"""


@scripted_case("Root's tools", mode=["1777", "1770"], link=["steady", "flickering"])
def planted_link(case, mode, link):
    """Root's job is given a new directory in a scratch folder. The link must not lead it to make anything elsewhere."""
    case.open("", hosts=1, each=2, absent=[0])
    disk = case.disk(1 << 26)
    (scratch := disk / "scratch").mkdir()
    subprocess.run(["chown", ":65534", scratch], check=True)
    scratch.chmod(int(mode, 8))
    (private := disk / "private").mkdir(0o700)
    for rank in case.but():
        case.set_script(rank, "resilient checkpoints=1 restore save=1 saved finalize")
    for turn in range(2 if link == "steady" else 40):
        with subprocess.Popen([*NOBODY, "/usr/bin/python3", "-c", PLANTER, private, str(turn), link], cwd=scratch,
                              stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as planter:
            planter.stdout.readline()
            time.sleep(0.05)
            case.faults["planted link"] += 1
            case.job.environment["AUDIT_DIRECTORY"] = str(scratch / str(turn))
            case.job.launch(0)
            case.ends(range(256))
            planter.kill()
        made = sorted(str(path.relative_to(private)) for path in private.rglob("*"))
        case.require(not made, f"in its turn {turn}, the job made {made} in a folder that only root may use")
        if made:
            break
        subprocess.run(["rm", "-r", "--", scratch / str(turn)], capture_output=True)
