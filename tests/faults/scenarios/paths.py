"""Paths lose packets, slow down, are reset or go dead, and the data must still arrive."""

import re
import time

from check_job import CheckJob, NetworkJob, report_of
from harness import Network, expect, until
from scenarios.common import START_SECONDS, busiest_path, repeat, saturated, scenario


@scenario()
def lossy(setting, percent=1.0, seconds=30, hosts=8, ranks=64, rate=50):
    """Real packet loss and real connection resets."""
    network = Network(hosts, whole_packets=True)
    job = CheckJob(setting, network, hosts, ranks, {"rate": rate, "groups": 1}).start_all()
    network.lose(percent)
    resets = []
    repeat(seconds, 0.3, lambda: resets.append(network[setting.rng.randrange(hosts)].reset_connections()))
    report = job.finish()
    expect(sum(resets) > 0 and report["counters"]["paths_closed"] > 0, "no connection was reset")
    return {**report, "resets": sum(resets)}


@scenario()
def black_hole(setting, seconds=10, hosts=4, ranks=8):
    """While the benchmark runs, its busiest TCP path goes dead. No step may take over 100 ms."""
    network = Network(hosts)
    job = NetworkJob(setting, network, hosts, ranks)
    for host in range(hosts):
        job.launch(host, "bench", "halo", "--json", "--rate", 200, "--steps", 200 * seconds)
    time.sleep(seconds / 2)
    network.black_hole(busiest_path(network, setting.rng.randrange(hosts)))
    job.await_exit(seconds + 60)
    report = report_of(job.launchers[0].out)
    expect(report["wrong"] == 0 and report["retransmits"] > 0, f"bytes were wrong, or the path was idle: {report}")
    expect(report["max_us"] <= 100_000, f"a step took over 100 ms: {report}")
    return report


@scenario()
def rate_limited(setting, hosts=3):
    """A link that is slow but loses nothing draws almost no probes, whatever the size of its packets."""
    network = Network(hosts, whole_packets=True, mtu=60000)
    for machine in network:
        machine.throttle("500mbit", latency="1s")
    reports = {}
    for mtu in 1500, 9000, 60000:
        for machine in network:
            machine.output("ip", "link", "set", "eth0", "mtu", str(mtu))
        job = NetworkJob(setting, network, hosts, hosts)
        for host in range(hosts):
            job.launch(host, "bench", "halo", "--json", "--grid", f"{hosts}x1x1", "--steps", 600)
        job.await_exit(120)
        reports[mtu] = report = report_of(job.launchers[0].out)
        expect(report["wrong"] == 0 and report["probes"] < 0.05 * 600 * 2 * hosts, f"at an MTU of {mtu}: {report}")
    return reports


@scenario()
def loss_comes_and_goes(setting, hosts=3):
    """Loss that begins in a running job has its sockets tuned for it, and when it ends they are replaced by plain ones."""
    network = Network(hosts, whole_packets=True)
    if not re.search(r"under loss +bbr$", network[0].output(setting.halyard, "info"), re.MULTILINE):
        return {"skipped": "this kernel refuses BBR, by which a tuned socket is recognised"}
    job = NetworkJob(setting, network, hosts, hosts)
    for host in range(hosts):
        job.launch(host, "bench", "halo", "--grid", f"{hosts}x1x1", "--rate", 100, "--seconds", 200)

    def paths():
        """The rank's sockets. Those of the launcher keep the machine's default, which may be BBR."""
        lines = network[0].output("ss", "-tnipHO", "state", "established").splitlines()
        return [line for line in lines if "bytes_sent" in line and f"pid={job.launchers[0].process.pid}," not in line]

    def carrying_strips():
        return any(int(re.search(r"bytes_sent:(\d+)", line)[1]) > 10_000_000 for line in paths())

    def tuned():
        return any(" bbr " in line for line in paths())

    until(carrying_strips, "strips to flow", START_SECONDS, interval=0.1)
    expect(not tuned(), f"a socket was tuned for loss before there was any: {paths()}")
    began = time.time()
    network.lose(2)
    until(tuned, "a socket to be tuned for loss", 10, interval=0.05)
    noticed = time.time()
    network.heal()
    until(lambda: carrying_strips() and not tuned(), lambda: f"plain sockets to carry the strips: {paths()}", 30, interval=0.1)
    return {"noticed_s": round(noticed - began, 2), "forgotten_s": round(time.time() - noticed, 2)}


@scenario()
def no_new_connections_after_loss(setting, paths=2, hosts=3):
    """Heavy loss ends, but from then on a firewall passes only the connections that carry strips. Those sockets were
    tuned for the loss and cannot be replaced, so the job must go on with them."""
    network = Network(hosts, whole_packets=True)
    job = NetworkJob(setting, network, hosts, hosts, {"HALYARD_TCP_PATHS": str(paths)})
    for host in range(hosts):
        job.launch(host, "bench", "halo", "--json", "--grid", f"{hosts}x1x1", "--rate", 100, "--steps", 1700)
    until(lambda: max(network[0].connections().values(), default=0) > 1_000_000, "strips to flow", START_SECONDS, interval=0.1)
    network.lose(2)
    time.sleep(2)
    network.heal()
    network.drop("tcp flags syn")
    before = network[0].connections()

    def busy():
        return {each for each, sent in network[0].connections().items() if sent - before.get(each, 0) > 10_000_000}

    until(lambda: len({far for _, _, far, _ in busy()}) == hosts - 1, "strips to flow to each peer", 30, interval=0.1)
    launcher_ports = job.launcher_ports()
    for connection in network[0].connections().keys() - busy():
        if launcher_ports.isdisjoint(connection):
            network.black_hole(connection)
    job.await_exit(120)
    report = report_of(job.launchers[0].out)
    expect(report["wrong"] == 0 and not report["failures"], f"bytes were wrong, or a rank was given up: {report}")
    return report


@scenario()
def strips_of_full_packets(setting, hosts=3, steps=600):
    """A strip that fills its last packet looks unfinished, so its read is delayed. The delay must end by itself, and not
    only when a probe comes."""
    network = Network(hosts, whole_packets=True, mtu=9000)
    job = NetworkJob(setting, network, hosts, hosts, {"HALYARD_IMPAIR": "delay=100us"})  # which makes each peer far
    strip = 2 * (9000 - 52) - 64 - 24  # two packets, less their headers, the frame's and the seal
    for host in range(hosts):
        job.launch(host, "bench", "halo", "--json", "--stamp", "--grid", f"{hosts}x1x1", "--bytes", strip, "--steps", steps)
    job.await_exit(120)
    report = report_of(job.launchers[0].out)
    expect(report["wrong"] == 0 and report["probes"] < steps / 4, f"bytes were wrong, or many steps drew a probe: {report}")
    return report


@scenario()
def halved_strips(setting, hosts=4):
    """Where packets are large, and a queue makes host 0 far, both paths to a peer carry strips, and outlive resets."""
    network = Network(hosts, mtu=60000)
    job = NetworkJob(setting, network, hosts, hosts)

    def busy_paths():
        paths = network[0].connections().items()
        return sum(far == network[3].address and sent > 200_000 for (_, _, far, _), sent in paths)

    with saturated(network, 0, megabits=200):
        for host in range(hosts):
            job.launch(host, "bench", "halo", "--json", "--grid", f"{hosts}x1x1", "--warmup", 1, "--seconds", 10)
        until(lambda: busy_paths() >= 2, lambda: f"two paths to carry strips: {network[0].connections()}", 10, interval=0.1)
        repeat(3, 0.5, network[3].reset_connections)
        job.await_exit(120)
    report = report_of(job.launchers[0].out)
    expect(report["wrong"] == 0 and not report["failures"], f"bytes were wrong, or a rank was given up: {report}")
    return report


@scenario()
def two_interfaces(setting, hosts=4, ranks=8):
    """Traffic spreads over two networks, and goes on with no verdict while first one and then the other is dead."""
    network = Network(hosts)
    for machine in network:
        machine.add_second_interface()
    job = NetworkJob(setting, network, hosts, ranks, {"HALYARD_INTERFACES": "eth0,198.19.0.0/16"})
    for host in range(hosts):
        job.launch(host, "bench", "halo", "--json", "--rate", 50, "--seconds", 16)

    def bytes_sent(prefix):
        return sum(sent for host in range(hosts) for (_, _, far, _), sent in network[host].connections().items()
                   if far.startswith(prefix))

    prefixes = ("198.18.", "198.19.")
    until(lambda: min(map(bytes_sent, prefixes)) >= 10_000_000, "both networks to carry traffic", 20, interval=0.2)
    for prefix in prefixes:
        network.drop(f"ip daddr {prefix}0.0/16")
        time.sleep(4)
        network.heal()
        time.sleep(1)
    expect(not any(launcher.exited for launcher in job.launchers.values()), "the job ended before the faults did")
    job.await_exit(60)
    report = report_of(job.launchers[0].out)
    expect(report["wrong"] == 0 and not report["failures"], f"bytes were wrong, or a rank was given up: {report}")
    return report


@scenario()
def mtu_black_hole(setting, hosts: int = 3) -> dict:
    """The hosts have an MTU of 9000, and their switch one of 1500. The job must end soon, and name the cause."""
    network = Network(hosts, whole_packets=True)
    for machine in network:
        machine.output("ip", "link", "set", "eth0", "mtu", "9000")
    job = NetworkJob(setting, network, hosts, 4)
    job.launch_all("run", "--restarts", 100, "--max-guests", 0,
                   program=[setting.halyard.parents[1] / "tests/bin/faults_ping_pong", 2, -1, -1])
    job.await_exit(40, success=False)
    expect(all("MTU" in launcher.out.splitlines()[-1] for launcher in job.launchers.values()), f"the cause is not named:{job}")
    return {"restarts": job.launchers[0].out.count("restarting")}
