"""Machines made of network namespaces, joined by a bridge on which traffic can be cut, lost and throttled.

The bridge, the namespaces and every process live inside one private set of namespaces. So runs cannot disturb each
other or the real machine, and the kernel clears everything away however a run ends. It all needs root.
"""
import contextlib
import ctypes
import itertools
import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

SKIPPED = 77  # the exit status that CTest is told to count as a skip
# Addresses are from the block that is reserved for testing networks.
BRIDGE_ADDRESS = "198.18.255.254"  # belongs to no machine
_UNSHARE = ["unshare", "--net", "--pid", "--mount", "--fork", "--kill-child", "--mount-proc"]


def skip_without_namespaces():
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    probe = "ip link add probe type bridge && ip link add type veth && nft add table bridge probe"
    if not shutil.which("unshare") or subprocess.run([*_UNSHARE, "sh", "-c", probe], capture_output=True).returncode:
        print("skipped: this needs root, network namespaces, iproute2 and nftables")
        sys.exit(SKIPPED)


def enter_private_namespaces():
    """Starts this program again inside them and makes the bridge, or exits as skipped. Call it first of all."""
    if os.getpid() != 1 or "TEST_ISOLATED" not in os.environ:
        skip_without_namespaces()
        os.execvpe("unshare", [*_UNSHARE, sys.executable, "-B", *sys.argv], os.environ | {"TEST_ISOLATED": "1"})
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
    feed("ip -batch -", "link set lo up", "link add switch type bridge", f"addr add {BRIDGE_ADDRESS}/16 dev switch",
         "link set switch up")


def feed(command, *lines, prefix=()):
    subprocess.run([*prefix, *command.split()], input="".join(f"{line}\n" for line in lines), text=True, check=True)


class Machine:
    """One namespace, whose eth0 is connected to a port of the bridge."""

    _numbers = itertools.count()

    def __init__(self, whole_packets=False, mtu=1500):
        """With `whole_packets` the kernel sends no 64 KiB super-packets, so that a loss is of one real packet."""
        number = next(self._numbers)
        self.address = f"198.18.{number // 250}.{number % 250 + 1}"
        self.port = f"port{number}"
        self._name = f"m{number}"
        self._namespace = f"/run/netns/{self._name}"
        self.enter = ["nsenter", f"--net={self._namespace}"]  # put this before a command to run it here
        feed("ip -batch -", f"netns add {self._name}",
             f"link add {self.port} mtu {mtu} type veth peer name eth0 mtu {mtu} netns {self._name}",
             f"link set {self.port} master switch up")
        self._feed("ip -batch -", "link set lo up", f"addr add {self.address}/16 dev eth0",
                   "link set eth0 up" + " gso_max_segs 1" * whole_packets)

    def remove(self):
        feed("ip -batch -", f"link del {self.port}", f"netns del {self._name}")

    def _feed(self, command, *lines):
        feed(command, *lines, prefix=self.enter)

    def add_second_interface(self):
        """An eth1, in 198.19.0.0/16."""
        feed("ip -batch -", f"link add {self.port}b type veth peer name eth1 netns {self._name}",
             f"link set {self.port}b master switch up")
        self._feed("ip -batch -", f"addr add {self.address.replace('198.18.', '198.19.')}/16 dev eth1", "link set eth1 up")

    def output(self, *command):
        return subprocess.run([*self.enter, *command], capture_output=True, text=True, check=True).stdout

    @contextlib.contextmanager
    def inside(self):
        """The sockets that this thread makes meanwhile are the machine's."""
        setns = ctypes.CDLL(None).setns
        with open("/proc/thread-self/ns/net") as home, open(self._namespace) as there:
            if setns(there.fileno(), 0) != 0:
                raise OSError("cannot enter the machine's namespace")
            try:
                yield
            finally:
                setns(home.fileno(), 0)

    def add_firewall(self, loss=0, loopback_too=False):
        """Prepares for `filter`. The share `loss` of incoming packets is dropped, and of local TCP too if asked."""
        lose = f"numgen random mod 100000 < {round(loss * 100000)} drop"
        self._feed("nft -f -", f"""table ip faults {{
            chain loss {{ type filter hook input priority 0
                          iifname eth0 {lose}; }}
            chain in {{ type filter hook input priority 1; }}
            chain out {{ type filter hook postrouting priority 1; }}
        }}""", *[f"add rule ip faults loss iifname lo ip protocol tcp {lose}"] * loopback_too)

    def filter(self, incoming=None, outgoing=None):
        """Replaces the nftables rules for packets from and to other machines. With neither, the machine is healed."""
        rules = ["flush chain ip faults in", "flush chain ip faults out"]
        rules += [f"add rule ip faults in iifname eth0 {incoming}"] if incoming else []
        rules += [f"add rule ip faults out oifname eth0 {outgoing}"] if outgoing else []
        self._feed("nft -f -", *rules)

    def plug(self, plugged):
        """While unplugged it loses every packet, ARP too, and nobody is told."""
        subprocess.run(f"bridge link set dev {self.port} state {3 if plugged else 0}".split(), check=True)

    def throttle(self, rate, packets=0, burst="128kb", latency="100ms"):
        """Caps the link each way, at a rate such as "30mbit". The queue holds `latency` of traffic, and so has room for
        a small packet. Given `packets` it holds so many, as a switch's often does, and small ones are lost too."""
        def queue(device):
            return [f"qdisc add dev {device} root handle 1: tbf rate {rate} burst {burst} latency {latency}",
                    *[f"qdisc add dev {device} parent 1:1 pfifo limit {packets}"] * bool(packets)]

        feed("tc -batch -", *queue(self.port))
        self._feed("tc -batch -", *queue("eth0"))

    def throttle_large_packets(self, rate: str) -> None:
        """Caps the packets of 1 KiB or more that this machine sends. None is lost, and the others pass them."""
        self._feed("tc -batch -", "qdisc add dev eth0 root handle 1: htb default 1",
                   f"class add dev eth0 parent 1: classid 1:1 htb rate {rate} quantum 1500",
                   "filter add dev eth0 parent 1: protocol ip u32 match u16 0 0xfc00 at 2 flowid 1:0")
        self._feed("ip -batch -", "link set dev eth0 gso_max_segs 1")

    def queue_statistics(self):
        """Those of the throttle on the way to this machine: `packets`, `drops`, `overlimits` and more."""
        return json.loads(subprocess.check_output(f"tc -s -j qdisc show dev {self.port}".split()))[0]

    def unthrottle(self):
        """Lifts the cap, and returns the share of the packets for this machine that the queue lost."""
        queue = self.queue_statistics()
        feed("tc -batch -", f"qdisc del dev {self.port} root")
        self._feed("tc -batch -", "qdisc del dev eth0 root")
        return queue["drops"] / (queue["drops"] + queue["packets"])

    def connections(self):
        """Its TCP connections to other machines, as {(address, port, address, port): bytes sent}."""
        found = {}
        for line in self.output("ss", "-tniHO", "state", "established").splitlines():
            near, far = (end.rsplit(":", 1) for end in line.split()[2:4])
            sent = re.search(r"bytes_sent:(\d+)", line)
            if near[0] != far[0]:
                found[(*near, *far)] = int(sent[1]) if sent else 0
        return found

    def reset_connections(self):
        """Aborts all its TCP connections, so that each peer gets a real RST. Returns how many there were."""
        return len(self.output("ss", "-KtnH", "state", "established").splitlines())

    def namespace_id(self):
        return os.stat(self._namespace).st_ino


class Nftables:
    """nftables through its library. Starting `nft` on a busy machine would blur when a cut began."""

    def __init__(self):
        self._library = ctypes.CDLL("libnftables.so.1")
        self._library.nft_ctx_new.restype = ctypes.c_void_p
        self._context = ctypes.c_void_p(self._library.nft_ctx_new(0))

    def run(self, commands):
        if self._library.nft_run_cmd_from_buffer(self._context, commands.encode()) != 0:
            raise RuntimeError(f"nftables refused: {commands}")


class Network(list):
    """A list of new machines, and the faults of the bridge between them. There may be one in a process."""

    def __init__(self, machines, whole_packets=False, mtu=1500):
        super().__init__(Machine(whole_packets, mtu) for _ in range(machines))
        # Dropping on the bridge is silent. A rule on the sender would make its send() fail.
        self._nftables = Nftables()
        self._nftables.run("add table bridge faults\n"
                           "add chain bridge faults forward { type filter hook forward priority 0; }")

    @staticmethod
    def processes(machines):
        wanted = {machine.namespace_id() for machine in machines}
        found = []
        for folder in Path("/proc").glob("[0-9]*"):
            try:
                if (folder / "ns/net").stat().st_ino in wanted:
                    found.append(int(folder.name))
            except OSError:
                pass  # it has exited
        return sorted(found)

    @staticmethod
    def between(sources, targets):
        """Matches packets from `sources` to `targets`. None stands for every machine but those on the other side."""
        def addresses(machines):
            return "{ " + ", ".join(machine.address for machine in machines) + " }"
        source = addresses(sources) if sources else "!= " + addresses(targets)
        target = addresses(targets) if targets else "!= " + addresses(sources)
        return f"ip saddr {source} ip daddr {target}"

    def drop(self, *matches):
        """Drops the packets that any of the nftables expressions matches, until `heal`."""
        self._nftables.run("\n".join(f"add rule bridge faults forward {match} drop" for match in matches))

    def isolate(self, machines):
        """Cuts them off from all other machines, but not from each other."""
        self.drop(self.between(machines, None), self.between(None, machines))

    def lose(self, percent):
        self.drop(f"ether type ip numgen random mod 10000 < {round(percent * 100)}")

    def black_hole(self, connection):
        """Drops the packets of one of `Machine.connections`."""
        near, near_port, far, far_port = connection
        self.drop(f"ip saddr {near} ip daddr {far} tcp sport {near_port} tcp dport {far_port}",
                  f"ip saddr {far} ip daddr {near} tcp sport {far_port} tcp dport {near_port}")

    def heal(self, *but):
        """Any expressions become the only packets that are dropped, in the same instant."""
        self._nftables.run("\n".join(["flush chain bridge faults forward", *(f"add rule bridge faults forward {match} drop" for match in but)]))
