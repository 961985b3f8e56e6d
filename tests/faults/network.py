"""Hosts made of network namespaces, joined by a bridge on which traffic can be cut, lost and throttled.

The bridge, the namespaces and every process live inside one private set of namespaces. So runs cannot disturb each
other or the machine, and the kernel clears everything away however a run ends.
"""

import ctypes
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

SKIPPED = 77
# Addresses are from the block that is set aside for testing networks.
OUTSIDER = "198.18.255.254"  # the bridge's own, which belongs to no host


def enter_private_namespaces():
    """Starts this program again inside them, or exits as skipped."""
    if os.getpid() == 1 and os.environ.get("FAULTS_ISOLATED"):
        subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
        return
    unshare = ["unshare", "--net", "--pid", "--mount", "--fork", "--kill-child", "--mount-proc"]
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    probe = "ip link add probe type bridge && ip link add type veth && nft add table bridge probe"
    if not shutil.which("unshare") or subprocess.run([*unshare, "sh", "-c", probe], capture_output=True).returncode:
        print("skipped: this needs root, network namespaces, iproute2 and nftables")
        sys.exit(SKIPPED)
    os.environ["FAULTS_ISOLATED"] = "1"
    os.execvp("unshare", [*unshare, sys.executable, "-B", *sys.argv])


def _batch(commands, *prefix):
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Firewall:
    """nftables through its library. Starting `nft` on a busy machine would blur when a cut began."""

    def __init__(self):
        self._library = ctypes.CDLL("libnftables.so.1")
        self._library.nft_ctx_new.restype = ctypes.c_void_p
        self._context = ctypes.c_void_p(self._library.nft_ctx_new(0))

    def run(self, commands):
        if self._library.nft_run_cmd_from_buffer(self._context, commands.encode()) != 0:
            raise RuntimeError(f"nftables refused: {commands}")


class Network:
    def __init__(self, machines, whole_packets=False, mtu=1500):
        """With `whole_packets` the kernel sends no 64 KiB super-packets, so that a loss is of one real packet."""
        self.machines = machines
        _batch(["link set lo up", "link add switch type bridge", f"addr add {OUTSIDER}/16 dev switch",
                "link set switch up"])
        segments = " gso_max_segs 1" if whole_packets else ""
        for machine in range(machines):
            _batch([f"netns add m{machine}",
                    f"link add port{machine} mtu {mtu} type veth peer name eth0 mtu {mtu} netns m{machine}",
                    f"link set port{machine} master switch up"])
            _batch(["link set lo up", f"addr add {self.address(machine)}/16 dev eth0", f"link set eth0 up{segments}"],
                   *self.enter(machine))
        # Dropping on the bridge is silent. A rule on the sender would make its send() fail.
        self._firewall = Firewall()
        self._firewall.run("add table bridge faults\n"
                           "add chain bridge faults forward { type filter hook forward priority 0; }")

    def add_second_interfaces(self):
        """Gives each machine an eth1, in 198.19.0.0/16."""
        for machine in range(self.machines):
            _batch([f"link add spare{machine} type veth peer name eth1 netns m{machine}",
                    f"link set spare{machine} master switch up"])
            address = self.address(machine).replace("198.18.", "198.19.")
            _batch([f"addr add {address}/16 dev eth1", "link set eth1 up"], *self.enter(machine))

    @staticmethod
    def address(machine):
        return f"198.18.{machine // 250}.{machine % 250 + 1}"

    @staticmethod
    def enter(machine):
        """What to put before a command, to run it on that machine."""
        return ["nsenter", f"--net=/run/netns/m{machine}"]

    def output(self, machine, *command):
        return subprocess.run([*self.enter(machine), *command], capture_output=True, text=True, check=True).stdout

    @staticmethod
    def processes(machines):
        wanted = {os.stat(f"/run/netns/m{machine}").st_ino for machine in machines}
        found = []
        for folder in Path("/proc").glob("[0-9]*"):
            try:
                if (folder / "ns/net").stat().st_ino in wanted:
                    found.append(int(folder.name))
            except OSError:
                pass  # it has exited
        return sorted(found)

    def between(self, sources, targets):
        """Matches packets from `sources` to `targets`. None stands for every machine but those on the other side."""
        def addresses(machines):
            return "{ " + ", ".join(map(self.address, machines)) + " }"
        source = addresses(sources) if sources else "!= " + addresses(targets)
        target = addresses(targets) if targets else "!= " + addresses(sources)
        return f"ip saddr {source} ip daddr {target}"

    def drop(self, *matches):
        self._firewall.run("\n".join(f"add rule bridge faults forward {match} drop" for match in matches))

    def lose(self, percent):
        self.drop(f"ether type ip numgen random mod 10000 < {round(percent * 100)}")

    def heal(self):
        self._firewall.run("flush chain bridge faults forward")

    def throttle(self, machine, megabits, packets=0):
        """Both ways, behind a queue that holds 100 ms, and so has room for a small packet; or else so many packets."""
        for prefix, device in (([], f"port{machine}"), (self.enter(machine), "eth0")):
            add = [*prefix, "tc", "qdisc", "add", "dev", device]
            subprocess.run(add + f"root handle 1: tbf rate {megabits}mbit burst 128kb latency 100ms".split(), check=True)
            if packets:
                subprocess.run(add + f"parent 1:1 pfifo limit {packets}".split(), check=True)

    def packets_over_limit(self, machine):
        """How often the throttle on the way to this machine has held a packet back."""
        statistics = subprocess.check_output(["tc", "-s", "qdisc", "show", "dev", f"port{machine}"], text=True)
        return int(re.search(r"overlimits (\d+)", statistics)[1])

    def connections(self, machine):
        """Its TCP connections to other machines, as {(address, port, address, port): bytes sent}."""
        found = {}
        for line in self.output(machine, "ss", "-tniHO", "state", "established").splitlines():
            near, far = (end.rsplit(":", 1) for end in line.split()[2:4])
            sent = re.search(r"bytes_sent:(\d+)", line)
            if near[0] != far[0]:
                found[(*near, *far)] = int(sent[1]) if sent else 0
        return found

    def black_hole(self, connection):
        near, near_port, far, far_port = connection
        self.drop(f"ip saddr {near} ip daddr {far} tcp sport {near_port} tcp dport {far_port}",
                  f"ip saddr {far} ip daddr {near} tcp sport {far_port} tcp dport {near_port}")

    def reset_connections(self, machine):
        """Aborts all its TCP connections, so that each peer gets a real RST. Returns how many there were."""
        return len(self.output(machine, "ss", "-KtnH", "state", "established").splitlines())
