#!/usr/bin/env python3
"""Starts a job with spares on hundreds of network namespaces, loses hosts, and times each recovery. It needs root.

usage: BINARIES=build/bin PYTHONPATH=tests bench/many_hosts.py --hosts 200 --ranks 800 [FAULT...] [-- PROGRAM...]

  host, host0, coordinator   a random host is switched off, or the one that serves the rendezvous, or the first coordinator
  cut                        a share of the hosts is cut off at once, for good
  spreading                  the same cut, which the other machines begin to apply one by one over 5 s
  pause                      that share of the hosts is stopped for 4 s, and comes back
  slow                       one host's ranks are stopped for two thirds of the time, until the launchers move them

The default program is tests/checkpoint/workload.cc, which checks every strip and every restored state. It is paced,
because the hosts share this machine's cores. For the same reason the launchers' own costs are counted, which carry over
to real machines. A rank needs about 0.007 cores at rest and twice that after a fault, or healthy ranks are evicted.
"""
import argparse
import json
import os
import random
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import timeline
from harness import Job, send_signal, test_program
from harness.network import Network, Nftables, enter_private_namespaces, feed

FAULTS = {"host", "host0", "coordinator", "cut", "spreading", "pause", "slow"}
SPREADING_SECONDS = 5
PAUSE_SECONDS = 4
IDLE_SECONDS = 12  # the longest gap between a launcher's pings


class RoutedMachine:
    """A namespace whose link ends at a router. A bridge would copy each ARP request to a thousand ports."""

    def __init__(self, number):
        self.address = f"198.19.{number // 250}.{number % 250 + 1}"
        self._namespace = Path(f"/run/netns/m{number}")
        self.enter = ["nsenter", f"--net={self._namespace}"]
        feed("ip -batch -", f"netns add m{number}", f"link add port{number} type veth peer name eth0 netns m{number}",
             f"link set port{number} up", f"route add {self.address} dev port{number}")
        feed("ip -batch -", "link set lo up", f"addr add {self.address}/32 dev eth0", "link set eth0 up",
             "route add default via 198.18.255.254 dev eth0 onlink", prefix=self.enter)

    def namespace_id(self):
        return self._namespace.stat().st_ino


class Router(list):
    """The machines, and the cuts between them."""

    def __init__(self, count, loss):
        for setting, value in ("ipv4/ip_forward", 1), ("ipv4/conf/all/arp_ignore", 0), ("ipv6/conf/default/disable_ipv6", 1):
            Path("/proc/sys/net", setting).write_text(f"{value}\n")
        first = RoutedMachine(0)  # `ip netns add` prepares its folder on first use
        with ThreadPoolExecutor(16) as pool:
            super().__init__([first, *pool.map(RoutedMachine, range(1, count))])
        self._nftables = Nftables()
        self._nftables.run(f"""table ip faults {{
            set gone {{ type ipv4_addr; }}; set going {{ type ipv4_addr; }}; set aware {{ type ipv4_addr; }}
            chain forward {{ type filter hook forward priority 0
                ip saddr @gone drop; ip daddr @gone drop
                ip saddr @going ip daddr @aware drop; ip saddr @aware ip daddr @going drop
                numgen random mod 100000 < {round(loss * 100000)} drop; }}
        }}""")

    def add(self, name, machines):
        if machines:
            self._nftables.run(f"add element ip faults {name} {{ {', '.join(each.address for each in machines)} }}")

    def cut_slowly(self, victims, others):
        self.add("going", victims)
        began, parts = time.monotonic(), 50
        for part in range(parts):
            time.sleep(max(0, began + SPREADING_SECONDS * part / (parts - 1) - time.monotonic()))
            self.add("aware", others[part::parts])
        self.add("gone", victims)
        self._nftables.run("flush set ip faults going\nflush set ip faults aware")


def processor_seconds(pid):
    return sum(int(file.read_text().split()[0]) for file in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


def machine_seconds():
    """The time, and the processor time that this whole machine has used."""
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:8]))
    return time.monotonic(), (sum(ticks) - ticks[3] - ticks[4]) / os.sysconf("SC_CLK_TCK")


def connections(pid, machine):
    """A launcher's TCP connections to other machines, as {inode: (peer, packets, bytes)}."""
    inodes = {os.readlink(file)[len("socket:["):-1] for file in Path(f"/proc/{pid}/fd").iterdir() if file.exists()}
    found = {}
    for line in subprocess.check_output([*machine.enter, "ss", "-tnieHO", "state", "established"], text=True).splitlines():
        peer, fields = line.split()[3].rpartition(":")[0], dict(re.findall(r"(\w+):(\d+)", line))
        if fields["ino"] in inodes and peer != machine.address:
            found[fields["ino"]] = peer, *(sum(int(fields.get(name, 0)) for name in names)
                                           for names in (("segs_in", "segs_out"), ("bytes_sent", "bytes_received")))
    return found


class Climb:
    def __init__(self, options, folder):
        self.options, self.folder = options, folder
        self.random = random.Random(options.seed)
        self.router = Router(options.hosts + options.spares, options.loss)
        self.job = Job(options.hosts, options.ranks, self.router, folder)
        self.program = options.program or [test_program("checkpoint_workload"), f"stop={folder}/stop", "every=0",
                                           f"step_us={round(1e6 * options.step)}", "bytes=100000", "start_again=1"]
        self.used, self.connections = {}, {}  # by machine, at the last count
        self.counted = machine_seconds()

    def log_of(self, machine):
        return self.folder / f"{machine}.events"

    def launch(self):
        for machine in reversed(range(len(self.router))):
            command = ["run", "--restarts", 1000, "--event-log", self.log_of(machine)]
            if machine < self.options.hosts:
                self.job.launch(machine, *command, program=self.program)
            else:
                self.job.launch_spare(machine, self.router[machine], *command, program=self.program)

    def holders(self):
        """The machine that holds each host index."""
        return {int(host): machine for machine in self.job.launchers
                for host in re.findall(r" holding (\d+)| is no longer host", self.log_of(machine).read_text())[-1:] if host}

    def await_stepping(self, since):
        """Waits until every rank has stepped since the last verdict, and nothing has then happened for a while."""
        while time.time() < since + self.options.timeout:
            time.sleep(3)
            events = timeline.read_events(filter(Path.exists, map(self.log_of, self.job.launchers)))
            last = max([since, *(event.time for event in events if event.kind == "recovering")])
            stepping = {event.words[0] for event in events if event.kind == "stepping" and event.time > last}
            if len(stepping) == self.options.ranks and time.time() > last + timeline.SAME_EPISODE:
                return True
        return False

    def costs(self):
        """What the launchers have used since the last call. Only the busiest few have their packets counted."""
        pids = {machine: each.process.pid for machine, each in self.job.launchers.items() if not each.exited}
        if not pids:
            return {}
        before, self.used = self.used, {machine: processor_seconds(pid) for machine, pid in pids.items()}
        used = {machine: 1e3 * (seconds - before.get(machine, 0)) for machine, seconds in self.used.items()}
        hubs = [machine for machine, pid in pids.items() if len(os.listdir(f"/proc/{pid}/fd")) > self.options.hosts / 2 + 50]
        (began, busy_before), self.counted = self.counted, machine_seconds()
        row = {"seconds": round(self.counted[0] - began, 1), "core_seconds": round(self.counted[1] - busy_before, 1),
               "median_launcher_ms": round(statistics.median(used.values()), 1)}
        for machine in sorted({*hubs, max(used, key=used.get), *{self.options.hosts - 2} & set(pids)}):
            old, new = self.connections.get(machine, {}), connections(pids[machine], self.router[machine])
            self.connections[machine] = new
            packets, size = (sum(new[inode][column] - old.get(inode, (0, 0, 0))[column] for inode in new) for column in (1, 2))
            row[f"machine {machine}"] = {"ms": round(used[machine], 1), "connections": len(new), "packets": packets,
                                         "peers": len({peer for peer, *_ in new.values()}), "kB": size // 1000}
        return row

    def slow_down(self, machine, began):
        ranks = self.job.launchers[machine].descendants()
        while "draining" not in self.log_of(machine).read_text() and time.time() < began + self.options.timeout:
            for number, seconds in (signal.SIGSTOP, 0.06), (signal.SIGCONT, 0.03):
                send_signal(ranks, number)
                time.sleep(seconds)

    def harm(self, fault):
        """Returns when the fault began."""
        holders, hosts = self.holders(), self.options.hosts
        chosen = {"host0": [0], "coordinator": [hosts // 2], "slow": [hosts - 2]}.get(fault) or self.random.sample(
            sorted(holders), 1 if fault == "host" else round(self.options.share * hosts))
        victims = [self.router[holders[host]] for host in chosen]
        others = [machine for machine in self.router if machine not in victims]
        self.random.shuffle(others)
        pids = Network.processes(victims)
        began = time.time()
        if fault == "pause":
            send_signal(pids, signal.SIGSTOP)
            time.sleep(PAUSE_SECONDS)
            send_signal(pids, signal.SIGCONT)
        elif fault == "slow":
            self.slow_down(holders[chosen[0]], began)
        else:
            self.router.cut_slowly(victims, others) if fault == "spreading" else self.router.add("gone", victims)
            send_signal([] if fault in ("cut", "spreading") else pids, signal.SIGKILL)
            for host in chosen:
                del self.job.launchers[holders[host]]
        with open(self.folder / "faults.events", "a") as file:
            print(f"{began:.3f} fault {fault}", *chosen, file=file)
        return began

    def run(self):
        """Returns a row for each episode, and whether the job came through."""
        began = time.time()
        self.launch()
        well = self.await_stepping(began)
        costs = {"start-up": self.costs()}
        time.sleep(IDLE_SECONDS * well)
        costs[f"idle for {IDLE_SECONDS} s"] = self.costs()
        for number, fault in enumerate(self.options.faults):
            if well:
                well = self.await_stepping(self.harm(fault))
                costs[f"{number + 1} {fault}"] = self.costs()
        rows = list(timeline.episodes(timeline.read_events(self.folder.glob("*.events"))))
        return [*rows, {"episode": "the launchers' costs", **costs}], well and "WRONG" not in self.job.output()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("faults", nargs="*", metavar="FAULT")
    parser.add_argument("--hosts", type=int, default=200)
    parser.add_argument("--ranks", type=int, default=800)
    parser.add_argument("--spares", type=int, help="by default 4%% of the hosts")
    parser.add_argument("--share", type=float, default=0.02, help="of the hosts that a cut takes")
    parser.add_argument("--loss", type=float, default=0, help="the share of packets that the router drops")
    parser.add_argument("--step", type=float, default=0.2, help="seconds for each step of the default program")
    parser.add_argument("--timeout", type=float, default=90, help="seconds to wait for each recovery")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--logs", type=Path, help="a new folder in which to keep them")
    parser.add_argument("--json", type=Path, help="a file to append the results to")
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    options = parser.parse_args(sys.argv[1:split])
    options.program = sys.argv[split + 1:]
    options.spares = options.hosts * 4 // 100 if options.spares is None else options.spares
    if unknown := set(options.faults) - FAULTS:
        parser.error(f"no such fault: {unknown.pop()}")

    enter_private_namespaces()
    folder = options.logs or Path(tempfile.mkdtemp(dir="/run"))
    folder.mkdir(exist_ok=not options.logs)
    rows, well = Climb(options, folder).run()
    for row in rows:
        timeline.show(row) if "said" in row or "met" in row else print(*(f"{name}: {value}" for name, value in row.items()), sep="\n")
    if options.json:
        with open(options.json, "a") as file:
            for row in rows:
                size = {"hosts": options.hosts, "ranks": options.ranks, "spares": options.spares, "loss": options.loss}
                print(json.dumps(size | {name: value for name, value in row.items() if name != "said"}), file=file)
    # This is the first process of its namespace, so its exit ends the job.
    sys.exit(0 if well else "the job did not come through")


if __name__ == "__main__":
    main()
