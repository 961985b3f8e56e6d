"""Machines made of network namespaces, on a bridge that reaches nothing else."""
import contextlib
import ctypes
import itertools
import json
import os
import subprocess
import sys
import time

ENCLOSE = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]


def available():
    return subprocess.run(["sh", "-c", " ".join(ENCLOSE) + " nft add table t"], capture_output=True).returncode == 0


def enclose():
    """Runs this script again in namespaces of its own, so that no process or packet outlives it or leaves it."""
    if "AUDIT_ENCLOSED" not in os.environ:
        os.execvpe(ENCLOSE[0], [*ENCLOSE, sys.executable, "-B", *sys.argv], os.environ | {"AUDIT_ENCLOSED": "1"})
    subprocess.run("ip link add bridge0 up type bridge", shell=True, check=True)


class Machine:
    numbers = itertools.count()

    def __init__(self, loss, within=False):
        """If `within` is set, TCP between the machine's own processes loses packets too."""
        number = next(self.numbers)
        self.address = f"198.18.{number // 250}.{number % 250 + 1}"
        self.port = f"port{number}"
        self.holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        while os.readlink(f"/proc/{self.holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.005)
        self.enter = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net"]
        subprocess.run(f"ip link add {self.port} up master bridge0 type veth peer eth0 netns {self.holder.pid}",
                       shell=True, check=True)
        self.feed("ip -batch -", f"link set lo up\nlink set eth0 up\naddress add {self.address}/16 dev eth0\n")
        lose = f"numgen random mod 100000 < {round(loss * 100000)} drop"
        self.feed("nft -f -", f"""table ip audit {{
            chain loss {{ type filter hook input priority 0
                          iifname eth0 {lose}; }}
            chain in {{ type filter hook input priority 1; }}
            chain out {{ type filter hook postrouting priority 1; }}
        }}""")
        if within:
            self.feed("nft -f -", f"add rule ip audit loss iifname lo ip protocol tcp {lose}")

    def feed(self, command, text):
        subprocess.run(self.enter + command.split(), input=text, text=True, check=True)

    @contextlib.contextmanager
    def inside(self):
        """The sockets that this thread makes meanwhile are the machine's."""
        setns = ctypes.CDLL(None).setns
        with open("/proc/thread-self/ns/net") as home, open(f"/proc/{self.holder.pid}/ns/net") as there:
            if setns(there.fileno(), 0) != 0:
                raise OSError("cannot enter the machine's namespace")
            try:
                yield
            finally:
                setns(home.fileno(), 0)

    def throttle(self, rate):
        """Caps the link each way. Its queue is counted in packets, as many a switch's is, so small ones are lost too."""
        def queue(device):
            return (f"qdisc add dev {device} root handle 1: tbf rate {rate} burst 32k latency 50ms\n"
                    f"qdisc add dev {device} parent 1:1 pfifo limit 100\n")

        subprocess.run("tc -batch -".split(), input=queue(self.port), text=True, check=True)
        self.feed("tc -batch -", queue("eth0"))

    def release(self):
        """Lifts the cap, and returns the share of the packets for this machine that its queue lost."""
        queue = json.loads(subprocess.check_output(f"tc -s -j qdisc show dev {self.port}".split()))[0]
        subprocess.run(f"tc qdisc del dev {self.port} root".split(), check=True)
        self.feed("tc -batch -", "qdisc del dev eth0 root\n")
        return queue["drops"] / (queue["drops"] + queue["packets"])

    def plug(self, plugged):
        """Unplugged, it loses every packet, ARP too, and nobody is told."""
        subprocess.run(f"bridge link set dev {self.port} state {3 if plugged else 0}".split(), check=True)

    def filter(self, incoming=None, outgoing=None):
        """Replaces the rules for packets to and from other machines. With neither, the machine is healed."""
        rules = ["flush chain ip audit in", "flush chain ip audit out"]
        rules += [f"add rule ip audit in iifname eth0 {incoming}"] if incoming else []
        rules += [f"add rule ip audit out oifname eth0 {outgoing}"] if outgoing else []
        self.feed("nft -f -", "\n".join(rules))
