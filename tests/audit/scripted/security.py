""""Defended" in docs/security.md. Where a case looks for something, it first shows that it could find it."""
import contextlib
import pathlib
import re
import socket
import subprocess
import time

from judge import ANSWER
from scripted.case import NOT_OK, OK, READY, scripted_case
from scripted.tap import Tap, command_lines_with, listeners, sockets_from

CHALLENGE = 32  # all that a rank says to a caller who has proved nothing
UNPROVEN_SECONDS, DESCRIPTORS = 10, 1024
WORK = "barrier#2 send=5,1 quiet barrier#3 finalize"


def open_overheard(case, script, parts=None, **options):
    case.open(script, parts, absent=range(3), **options)
    taps = [Tap(machine) for machine in case.job.machines]
    for host in range(3):
        case.job.launch(host)
    return taps


def connect_from(machine, address):
    with machine.inside():
        caller = socket.socket(socket.AF_UNIX if isinstance(address, str) else socket.AF_INET)
    caller.settimeout(UNPROVEN_SECONDS + 2)
    caller.connect(address)
    return caller


def hear_out(caller):
    """Whether it was hung up on, how many bytes came first, and whether any descriptor did."""
    heard, handed = 0, False
    with caller, contextlib.suppress(ConnectionError):
        try:
            while (message := socket.recv_fds(caller, 1 << 16, 8))[0]:
                heard, handed = heard + len(message[0]), handed or bool(message[1])
        except TimeoutError:
            return False, heard, handed
    return True, heard, handed


def be_refused(case, calls, ranks):
    """Makes each call, of a machine, an address and what to say. `ranks` is the addresses that belong to ranks."""
    callers = [connect_from(machine, address) for machine, address, _ in calls]
    for caller, (_, _, data) in zip(callers, calls):
        with contextlib.suppress(ConnectionError):
            caller.sendall(data)
    for caller, (_, address, data) in zip(callers, calls):
        case.faults["stranger's call"] += 1
        refused, heard, handed = hear_out(caller)
        case.require(refused and not handed and heard <= (CHALLENGE if address in ranks else 4 * CHALLENGE),
                      f"{address!r} answered {len(data)} bytes with {heard}; hung up: {refused}; descriptors: {handed}")


def ports(case):
    return [(machine, listener) for machine in case.job.machines for listener in listeners(machine)]


@scripted_case("Security", paths=["shm,tcp", "tcp"], hosts=[1, 3])
def what_a_neighbour_sees(case, paths, hosts):
    """A job on one machine listens on loopback only, and one on several shows that this would be seen."""
    case.open(f"{READY} hold finalize", hosts=hosts, each=6 // hosts, paths=paths)
    case.reach("hold")
    addresses = {each.address[0] for _, each in ports(case) if each.kind in ("tcp", "udp")}
    exposed = {address for address in addresses if not address.startswith(("127.", "[::1]"))}
    case.require(addresses and bool(exposed) == (hosts > 1), f"it listens on {addresses}")
    for pid in case.job.pids(case.but()):
        shared = {line.split(maxsplit=5)[5] for line in open(f"/proc/{pid}/maps") if line.split()[1][3] == "s"}
        case.require(shared and all(name.endswith("(deleted)\n") for name in shared), f"it shares {shared}")
    secret = re.search(r"\0HALYARD_SECRET=([^\0]+)", "\0" + pathlib.Path(f"/proc/{pid}/environ").read_text())[1]
    case.require(len(secret) >= 16 and not command_lines_with(secret), "the secret is short, or on a command line")
    with subprocess.Popen(["sh", "-c", "echo; read _", secret], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as leak:
        leak.stdout.readline()
        case.require(command_lines_with(secret), "the audit missed a secret on a command line")
    case.release()
    case.ends_well()


@scripted_case("Security")
def secret_is_never_sent(case):
    """Nor to a replacement, nor by a tool."""
    taps = open_overheard(case, f"{READY} wait exit=1", restarts=1)
    case.reach("wait")
    job, secret = case.job, case.job.environment["HALYARD_SECRET"]
    why = subprocess.run(job.machines[1].enter + [case.options.halyard, "why", "--timeout", "10s", "--pid",
                                                  str(job.pids([2])[0])], env=job.environment,
                         capture_output=True, text=True)
    case.require(why.stdout and "cannot be seen" not in why.stdout, f"halyard why said {why}")
    case.set_scripts(f"init alloc {WORK}")
    case.inject("kill", 3)
    case.ends(0)
    forms = secret[:12].encode(), secret[-12:].encode(), bytes.fromhex(secret)[:8]

    def leaks():
        return [each for tap in taps for each in tap.packets() if any(form in each.payload for form in forms)]

    case.require(not leaks() and all(tap.calls() for tap in taps), f"the secret was in {leaks()}")
    with job.spare.inside(), socket.socket(type=socket.SOCK_DGRAM) as leak:
        leak.sendto(secret.encode(), (job.machines[0].address, 9))
        time.sleep(0.2)
    case.require(leaks(), "the audit missed a secret in a packet")


@scripted_case("Security", host=[0, 2])
def wrong_secret(case, host):
    """A launcher with the wrong secret comes first, even as the rendezvous. No rank starts until the right one comes."""
    case.open(f"{READY} {WORK}", absent=[host])
    right = case.job.environment
    case.job.environment = right | {"HALYARD_SECRET": right["HALYARD_SECRET"][:-1] + "x",
                                     "HALYARD_STARTUP_TIMEOUT": "2s"}
    case.job.launch(host)
    case.faults["wrong secret"] += 1
    case.ends(NOT_OK, [host])
    case.require(not case.job.tail.newest(joined=False), "a rank was started")
    case.job.environment = right
    for other, launcher in list(case.job.launchers.items()):
        if other == host or (host == 0 and launcher.exited):  # those that met a false rendezvous may give up
            case.job.launch(other)
    case.ends_well()


@scripted_case("Security")
def wrong_secret_cannot_replace_a_host(case):
    case.open(f"{READY} hold {WORK}", restarts=1)
    case.reach("hold")
    job, pids = case.job, case.job.pids(case.but())
    launcher, job.machines[2], job.spare = job.launchers[2], job.spare, job.machines[2]
    job.environment |= {"HALYARD_SECRET": "0" * 32, "HALYARD_STARTUP_TIMEOUT": "2s"}
    job.launch(2)
    case.faults["wrong secret"] += 1
    case.ends(NOT_OK, [2])
    case.require(job.pids(case.but()) == pids, "a rank was started")
    job.launchers[2] = launcher
    case.release()
    case.ends_well()


@scripted_case("Security")
def stranger(case):
    """Noise to every socket, and each overheard connection again, whole and with a byte changed. Nothing may land."""
    taps = open_overheard(case, f"{READY} send=5,0 quiet#1 barrier#1 hold barrier#2 read=0 finalize")
    case.reach("hold")
    job, draws, found = case.job, case.draws, ports(case)
    pids = job.pids(case.but())
    doors = [(machine, each.address) if each.address[0] == "127.0.0.1" else (job.spare, (machine.address, each.address[1]))
             for machine, each in found if each.kind == "tcp"]
    doors += [(machine, each.address) for machine, each in found if each.kind == "u_str"]
    calls = [(*door, data) for door in doors for data in (draws.randbytes(48), draws.randbytes(4096), bytes(4096))]
    overheard = {call for tap in taps for call in tap.calls()}
    case.require(len(overheard) > 3, "the audit overheard too little")
    for address, data in overheard:
        at = draws.randrange(min(len(data), 64))
        calls += [(job.spare, address, data), (job.spare, address, data[:at] + bytes([data[at] ^ 1]) + data[at + 1:])]
    be_refused(case, calls, {each.address for _, each in found if each.pid in pids})
    case.release()
    case.returns([5], "read=0", OK, value=6)
    case.ends_well()


@scripted_case("Security")
def forged_datagrams(case):
    """Overheard and altered ones, from the right machine, neither fail the living nor keep the stopped alive."""
    taps = open_overheard(case, f"{READY} wait exit=1")
    case.reach("wait")
    time.sleep(1)
    machine = case.job.machines[1]
    datagrams = [each for each in taps[1].packets() if not each.tcp and each.source[0] == machine.address]
    with machine.inside():
        forger = socket.socket(type=socket.SOCK_DGRAM)

    def forge(seconds):
        for _ in range(int(seconds * 500)):
            original = case.draws.choice(datagrams)
            altered = bytearray(original.payload)
            altered[case.draws.randrange(8, len(altered))] ^= 1 << case.draws.randrange(8)
            for payload in original.payload, altered:
                forger.sendto(payload, original.target)
            time.sleep(0.002)

    case.faults["spell of forged datagrams"] += 1
    forge(ANSWER)
    at, _ = case.inject("stop", 2)
    case.inject("stop", 3)
    forge(ANSWER)
    case.answered(case.but(2, 3), "wait", at, named=[2, 3])


@scripted_case("Security", hello=["none", "begun"])
def silent_callers(case, hello):
    """They hold an eighth of a rank's descriptors at most, for 10 s, and do not keep a peer from its first contact."""
    case.open("init alloc hold finalize", {5: "init alloc hold get=3 finalize"}, hosts=8, each=1,
               wrapper=["prlimit", f"--nofile={DESCRIPTORS}"])
    case.reach("hold")
    [pid] = case.job.pids([3])
    [address] = [each.address for each in listeners(case.job.machines[3]) if each.pid == pid and each.kind == "tcp"]

    case.faults["flood of silent calls"] += 1
    callers = [connect_from(case.job.spare, address) for _ in range(3000)]
    for caller in callers[::20] * (hello == "begun"):
        caller.send(b"\0")
    case.job.await_(lambda: sockets_from(case.job.spare, pid), "a call to be accepted")
    contact, accepted, most, longest = case.release([5]), {}, 0, 0
    while longest < 2 * UNPROVEN_SECONDS and (held := sockets_from(case.job.spare, pid)):
        now = time.time()
        most, longest = max(most, len(held)), max([longest] + [now - accepted.setdefault(each, now) for each in held])
        time.sleep(0.1)
    case.require(most <= DESCRIPTORS // 8 + 1 and longest <= UNPROVEN_SECONDS + 1,
                  f"they held {most} descriptors, for up to {longest:.1f} s")  # one more between an accept and a close
    case.returns([5], "get=3", OK, contact, within=ANSWER)
    case.release(case.but(5))
    case.ends_well()
