"""What is tested. Each scenario takes the Setting and options of its own, and returns a report or raises Failed."""

import contextlib
import os
import re
import signal
import subprocess
import sys
import time

import host_faults
import spare_faults
import stranger as attacks
from check_job import CheckJob, NetworkJob, expect_clean, report_of
from harness import Network, expect, send_signal, until
from harness.job import RENDEZVOUS_PORT
from moving_job import MovingJob
from disk import Disk

SCENARIOS = {}

START_SECONDS = 70  # longer than the start-up deadline, so that the library gives up first
# Light enough that a dozen jobs can run side by side.
PACED = {"rate": 40, "bytes": "2MiB"}
# It drops beats along with data.
FULL_QUEUE = {"megabits": 30, "packets": 100}


def scenario(isolated=True):
    def register(function):
        function.isolated = isolated
        SCENARIOS[function.__name__.replace("_", "-")] = function
        return function
    return register


def _expect_answers(report):
    """The judge has held the answers to the 3 s. This makes sure that the faults were what their names say."""
    for answer in report["answers"]:
        name = answer["fault"]
        if answer["phase"] in ("takeover", "restore"):
            continue  # halyard_checkpoint_loop absorbs a failure that comes while it recovers
        expect(answer["answered"] > 0 or "1.5s" in name or name == "brief-cut", f"nobody had to answer {answer}")
        expect("recover" in answer["calls"] or "in-recovery" not in name, f"it missed the recovery: {answer}")
        if name == "quick-restart":
            expect(answer["replaced_s"] < answer["running_again_s"], f"the restart was not quick: {answer}")
    return report


def _without_privilege(halyard):
    """Root, with no capabilities, can do no more to a process than any user can."""
    command = ["setpriv", "--bounding-set=-all", "--inh-caps=-all", halyard]
    usable = os.getuid() == 0 and subprocess.run([*command, "--version"], capture_output=True).returncode == 0
    return command if usable else [halyard]


def _stop_after(puts, process, records):
    bytes_for_each_put = 6.6  # a little more than the records take
    while process.poll() is None:
        if sum(path.stat().st_size for path in records.glob("*.traffic")) > puts * bytes_for_each_put:
            return (records / "stop").touch()
        time.sleep(1)


@scenario(isolated=False)
def one_host(setting, ranks=8, seconds=42, faults="", paths="shm,tcp", impair="", rate=40, groups=2, puts=0,
             load="puts"):
    """`halyard check` by itself, with the kills and pauses that need no privilege. It can stop at so many puts."""
    records, log = setting.folder / "records", setting.folder / "log"
    options = {"ranks": ranks, "seconds": seconds, "seed": setting.seed, "rate": rate, "groups": groups,
               "load": load, "records": records, **({"faults": faults} if faults else {})}
    command = [*_without_privilege(setting.halyard), "check", "--json", *(f"--{k}={v}" for k, v in options.items())]
    environment = {**os.environ, "HALYARD_PATHS": paths, "HALYARD_IMPAIR": impair, "HALYARD_COMPRESS": "on"}
    with open(log, "w") as output, subprocess.Popen(command, env=environment, stdout=output, stderr=output) as check:
        if puts:
            _stop_after(puts, check, records)
    report = expect_clean(report_of(log.read_text()))
    expect(check.returncode == 0, f"it ended with status {check.returncode}:\n{log.read_text()[-2000:]}")
    expect(report["faults"] > 0 or faults == "none", "no fault was injected")
    expect(report["counters"]["retransmits"] > 0 or "drop" not in impair, "nothing was dropped")
    expect(report["puts"] >= puts and report["strips"] >= puts // 100, f"too few puts: {report}")
    return _expect_answers(report)


@scenario(isolated=False)
def doctored(setting):
    """The records of a real run pass, and fail once one bit or one line of them is changed."""
    one_host(setting, ranks=4, groups=1, seconds=3, faults="kill")
    records = setting.folder / "records"

    def status_with(path, content):
        sound = path.read_bytes()
        path.write_bytes(content(sound))
        status = subprocess.run([setting.halyard, "check", "--judge", records], capture_output=True).returncode
        path.write_bytes(sound)
        return status

    def flip_digests(entries):
        size, digest = 88, 32
        return bytes(byte ^ (at % size == digest) for at, byte in enumerate(entries))

    traffic = max(records.glob("*.traffic"), key=lambda path: path.stat().st_size)
    expect(status_with(traffic, lambda entries: entries + b"torn") == 0, "a torn last entry was held against the run")
    expect(status_with(traffic, flip_digests) == 1, "wrong digests passed")
    expect(status_with(next(records.glob("*.faults")), lambda _: b"") == 1, "failures without faults passed")
    return {}


@scenario()
def own_faults(setting, hosts=4, ranks=12, seconds=42, faults="", groups=2):
    """The command's own faults across hosts, each of which must also pass judgement by itself."""
    options = {**PACED, "seconds": seconds, "groups": groups, "faults": faults}
    job = CheckJob(setting, Network(hosts), hosts, ranks, options)
    if not faults:
        del job.options["faults"]
    report = job.start_all().finish(stop=False)
    for launcher in job.launchers.values():
        expect(report_of(launcher.out)["faults"] == report["faults"], f"{launcher.log} does not count every fault")
    return _expect_answers(report)


@scenario()
def hosts(setting, kinds=",".join(host_faults.KINDS), rounds=1, hosts=8, ranks=16, groups=1, rate=40,
          bytes="2MiB", impair=""):
    """Cuts, lost hosts and paused hosts, with the job coming back after each."""
    options = {"rate": rate, "bytes": bytes, "groups": groups}
    job = CheckJob(setting, Network(hosts + 1), hosts, ranks, options, {"HALYARD_IMPAIR": impair}).start_all()
    deck = kinds.split(",") * rounds
    setting.rng.shuffle(deck)
    for kind in deck:
        time.sleep(setting.rng.uniform(0.3, 0.8))
        host_faults.KINDS[kind](job, setting.rng)
        job.await_running()
    time.sleep(1)
    return _expect_answers(job.finish())


@scenario()
def spares(setting, kinds=",".join(spare_faults.KINDS), rounds=1, hosts=7, spares=3, ranks=14, groups=1, rate=40,
           state="2MiB", every=40, megabits=400, compress="on", loss=0.0, impair=""):
    """Hosts are lost, paused, cut off and drained while the stencil load runs, and spares take their ranks."""
    network = Network(hosts + spares)
    for machine in network:  # so that a save, a restore and a rebuild each last long enough to be hit
        machine.throttle(f"{megabits}mbit")
        machine.add_firewall(loss)
    options = {"groups": groups, "rate": rate, "strip-bytes": "16K", "state-bytes": state, "checkpoint-every": every}
    # A move that no fault explains would be a false failure, and on a shared machine any host can seem slow.
    settings = {"HALYARD_COMPRESS": compress, "HALYARD_MOVE_SLOW_HOSTS": "off", "HALYARD_IMPAIR": impair}
    job = MovingJob(setting, network, hosts, ranks, options, settings).start_all()
    deck = kinds.split(",") * rounds
    setting.rng.shuffle(deck)
    for kind in deck:
        began = time.time()
        for rank in range(ranks):  # losses count together until the redundancy has been rebuilt
            job.await_event("saved", began, lambda process: process.rank == rank)
        time.sleep(setting.rng.uniform(0, 1))
        print(f"{time.time():.2f} {kind}", file=sys.stderr, flush=True)
        spare_faults.KINDS[kind](job, setting.rng)
    report = job.finish()
    counters = report["counters"]
    expect(compress != "on" or counters["compressed_bytes"] < counters["compressible_bytes"], "nothing was compressed")
    expect((counters["strips_refetched"] > 0) == ("history" in impair), f"{counters['strips_refetched']} strips were refetched")
    return report


@scenario()
def groups_apart(setting, harm="lost", kills=2):
    """The last of four groups stays broken: a host of it is `lost`, `paused`, or `cut` from its other host. Or two groups'
    hosts are `unrelated` and cut. The first group must recover from kills meanwhile, and the first three must finish."""
    network = Network(9)
    options = {"groups": 4, "rate": 40, "strip-bytes": "16K", "checkpoint-every": 20, "max-guests": 0}
    job = MovingJob(setting, network, 8, 16, options, {"HALYARD_MOVE_SLOW_HOSTS": "off"})
    for host in range(8):
        job.boot(host, host)
    job.await_running()
    for rank in range(job.ranks):
        job.await_event("saved", 0, lambda process: process.rank == rank)

    at, other = time.time(), 1 if harm == "unrelated" else 6
    if harm == "lost":
        job.power_off([7])
    elif harm == "paused":
        job.signal(signal.SIGSTOP, [7])
    else:
        network.drop(network.between([network[7]], [network[other]]), network.between([network[other]], [network[7]]))
    for _ in range(kills):
        time.sleep(setting.rng.uniform(3.5, 5))  # so that the judge has a whole window of steps between the kills
        victim = job.members()[setting.rng.randrange(4)]
        killed = time.time()
        send_signal(job.launchers[victim.machine].pids_of(victim.rank), signal.SIGKILL)
        job.record_fault("kill", "kill", killed, process=victim.identity())
        job.await_event("resumed", killed, lambda process: process.rank == victim.rank)
    job.stop()
    for rank in range(12):
        job.await_event("completed", at, lambda process: process.rank == rank)

    if harm == "lost":
        job.record_fault("host-lost-for-long", "kill", at, machines=[7])
        job.boot(8)
    elif harm == "paused":
        job.signal(signal.SIGCONT, [7])
        job.record_fault("host-paused-for-long", "pause", at, machines=[7])
    else:
        network.heal()
        job.record_fault(f"long-{harm}-pair", "cut", at, hosts=[7], others=[other])
    report = job.finish()
    expect(report["apart_checks"] >= kills + 3, f"the judge had too little to judge: {report}")
    return report


@scenario()
def power_loss(setting, rounds=3, hosts=3, ranks=6):
    """The whole job and its disk lose power while a checkpoint is written. The next job must resume, whole, from one
    that is no older than any that was reported saved."""
    network, disk = Network(hosts), Disk(setting.folder)
    options = {"groups": 1, "rate": 100, "strip-bytes": "4K", "checkpoint-every": 10, "checkpoint-dir": disk.path / "saved"}
    saved, answers = 0, []
    for last in [False] * rounds + [True]:
        job = MovingJob(setting, network, hosts, ranks, options).start_all()
        resumed = {process.steps["restored"] for process in job.members().values()}
        expect(min(resumed) >= saved, f"step {saved} was reported saved, but the next job resumed from {resumed}")
        if last:
            return {**job.finish(), "answers": answers}
        job.await_event("saved", time.time())
        job.await_event("saving", time.time())
        time.sleep(setting.rng.uniform(0, 0.03))
        at = time.time()
        job.signal(signal.SIGSTOP, range(hosts))
        disk.lose_power()
        job.signal(signal.SIGKILL, range(hosts))
        job.record_fault("power-loss", "kill", at, machines=range(hosts))
        until(lambda: not network.processes(network), "the job's processes to go")
        job.close()
        disk.restart()
        answers += expect_clean(job.judge())["answers"]
        saved = max(process.steps.get("saved", 0) for process in job.read_records())


@scenario()
def even_split(setting, rounds=1, hosts=8, ranks=16):
    """Neither half has a majority, so every rank must be told, and every host must end with an error."""
    network = Network(hosts)
    answers = []
    for _ in range(rounds):
        job = CheckJob(setting, network, hosts, ranks, {**PACED, "groups": 1, "restarts": 0}).start_all()
        time.sleep(setting.rng.uniform(0.3, 0.8))
        host_faults.even_split(job, setting.rng)
        report = job.finish(success=False)
        expect(report["answers"][0]["answered"] == ranks, f"not every rank was told: {report['answers']}")
        answers.append(report)
    return {"puts": sum(report["puts"] for report in answers), "answers": [report["answers"][0] for report in answers]}


def _repeat(seconds, gap, action):
    deadline = time.time() + seconds
    while time.time() < deadline:
        action()
        time.sleep(gap)


def _busiest_path(network, machine):
    before = network[machine].connections()
    time.sleep(0.2)
    sent = {path: count - before.get(path, 0) for path, count in network[machine].connections().items()
            if str(RENDEZVOUS_PORT) not in path}
    return max(sent, key=sent.get)


def _spin_on_each(cores, each):
    return [subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"])
            for core in cores for _ in range(each)]


@contextlib.contextmanager
def _saturated(network, machine, megabits=100, packets=0):
    """By eight TCP streams each way."""
    sink = ("import socket, threading\n"
            "def drain(c):\n    while c.recv(1 << 20): pass\n"
            "s = socket.create_server(('', 6000))\n"
            "while True: threading.Thread(target=drain, args=s.accept()[:1]).start()")
    network[machine].throttle(f"{megabits}mbit", packets)
    pairs = [(machine, machine ^ 1), (machine ^ 1, machine)]
    processes = [subprocess.Popen([*network[target].enter, sys.executable, "-c", sink]) for _, target in pairs]
    until(lambda: all(network[target].output("ss", "-Hltn", "sport = 6000") for _, target in pairs), "the sinks to listen")
    for source, target in pairs * 8:
        flood = f"exec cat /dev/zero >/dev/tcp/{network[target].address}/6000"
        processes.append(subprocess.Popen([*network[source].enter, "bash", "-c", flood]))
    yield
    expect(all(process.poll() is None for process in processes), "a stream broke off")
    expect(network[machine].queue_statistics()["overlimits"] > 0, "the link was never full")
    send_signal([process.pid for process in reversed(processes)], signal.SIGKILL)


@scenario()
def calm(setting, cause="loss", seconds=30, hosts=8, ranks=64, cores=4, rate=10):
    """Trouble that is no failure. The judge is told of no fault but short pauses, so any verdict is a false one."""
    network = Network(hosts, whole_packets=cause == "loss")
    options = {"rate": rate, "bytes": "2MiB", "groups": 1}
    if cause in ("pause-1.5s", "compute-60s"):
        # Long rounds keep the others writing to a rank that computes, and to each other.
        options |= {"faults": cause, "seconds": seconds, "round": 0.5 if cause == "pause-1.5s" else seconds}
    job = CheckJob(setting, network, hosts, ranks, options)
    crowded = setting.rng.sample(sorted(os.sched_getaffinity(0)), min(cores, len(os.sched_getaffinity(0))))
    if cause == "busy-cores":
        job.prefix = ["taskset", "-c", ",".join(map(str, crowded))]
    job.start_all()

    def any_host():
        return setting.rng.randrange(hosts)

    if cause == "host-pause-1.5s":
        _repeat(seconds, 1, lambda: host_faults.pause_hosts(job, cause, [any_host()], 1.5))
    elif cause == "loss":
        network.lose(5)
        time.sleep(seconds)
    elif cause == "dead-path":
        _repeat(seconds, 2, lambda: network.black_hole(_busiest_path(network, any_host())))
    elif cause == "saturated-link":
        with _saturated(network, any_host()):
            time.sleep(seconds)
    elif cause == "full-queue":
        with _saturated(network, any_host(), **FULL_QUEUE):
            time.sleep(seconds)
    elif cause == "busy-cores":
        spinners = _spin_on_each(crowded, 8)
        time.sleep(seconds)
        send_signal([spinner.pid for spinner in spinners], signal.SIGKILL)
    else:
        expect("faults" in options, f"{cause} is not a cause")

    report = job.finish(stop="faults" not in options)
    expect(report["processes"] == ranks, f"ranks were replaced: {report}")
    if cause == "compute-60s":
        expect(any('"computed"' in path.read_text() for path in job.folder.rglob("*.events")), "nobody computed")
    return {**report, "calm_seconds": seconds}


def _start_ping_pong(setting, network, host, other):
    """Starts ping_pong.c with four ranks on each host, and returns a reader of the times at which they said a word."""
    job = NetworkJob(setting, network, len(network), 4 * len(network))
    for each in range(job.hosts):
        job.launch(each, "run", program=[setting.halyard.parents[1] / "tests/bin/faults_ping_pong", 8, host, other])
    return job, lambda word: list(map(float, job.await_matches(rf"{word} \d+ ([\d.]+)", job.ranks, START_SECONDS)))


@scenario()
def cut_pair(setting, cut="all", full=1, rounds=1):
    """One of 8 hosts, whose link is full, is cut from one other: for `all` packets, for `data`, or for `large` ones."""
    match = {"all": "", "data": "ip protocol tcp", "large": "ip length > 1400"}[cut]
    network = Network(8)
    host = setting.rng.randrange(len(network))
    other = host ^ 2  # the streams that fill the link run to host ^ 1
    answers = []
    with _saturated(network, host, **FULL_QUEUE) if full else contextlib.nullcontext():
        for _ in range(rounds):
            job, await_all = _start_ping_pong(setting, network, host, other)
            await_all("started")
            time.sleep(setting.rng.uniform(2, 3))
            at = time.time()
            network.drop(*(f"{network.between([network[one]], [network[two]])} {match}" for one, two in ((host, other), (other, host))))
            delays = [told - at for told in await_all("told")]
            expect(0 < min(delays) and max(delays) <= 3, f"the answers took {min(delays):.3f} to {max(delays):.3f} s")
            network.heal()
            job.await_exit(30, success=False)
            named = re.findall(r"between rank \d+ on host (\d+) and rank \d+ on host (\d+)", job.output())
            expect({frozenset(map(int, pair)) for pair in named} == {frozenset((host, other))},
                   f"the launchers do not name just the two hosts:\n{job.output()[-2000:]}")
            answers.append({"fault": f"cut-pair-{cut}", "answered": len(delays), "slowest_s": round(max(delays), 3),
                            "running_again_s": None})
    return {"answers": answers}


def _start_first_contact(setting, network, ranks, bytes, gap_ms):
    """Starts first_contact.c, and returns a function that lets it go on, and expects it to end well."""
    job = NetworkJob(setting, network, len(network), ranks)
    for host in range(job.hosts):
        job.launch(host, "run", program=[setting.halyard.parents[1] / "tests/bin/faults_first_contact", bytes, gap_ms])
    pids = job.await_matches(r"started (\d+)", job.ranks, START_SECONDS)

    def finish():
        send_signal(map(int, pids), signal.SIGUSR1)
        job.await_exit(240)
    return finish


@scenario()
def first_contact(setting, hosts=8, ranks=32, bytes=16384, gap_ms=50):
    """Every rank puts to every other for the first time, while one host's link is full. Nobody may fail."""
    network = Network(hosts)
    finish = _start_first_contact(setting, network, ranks, bytes, gap_ms)
    with _saturated(network, setting.rng.randrange(hosts), **FULL_QUEUE):
        began = time.time()
        finish()
    return {"seconds": round(time.time() - began, 1)}


@scenario()
def lost_arp(setting, hosts=4):
    """Hosts that exchange only beats lose every ARP packet for a while, as behind a full link. Nobody may fail."""
    network = Network(hosts)
    for host in range(hosts):  # so that the kernel forgets a neighbour in seconds
        timers = "base_reachable 1000 delay_probe 1000 retrans 100"
        network[host].output(*f"ip ntable change name arp_cache dev eth0 {timers}".split())
    finish = _start_first_contact(setting, network, hosts, 8, 0)
    network.drop("ether type arp")
    time.sleep(8)
    network.heal()
    finish()
    return {}


@scenario()
def unheard_verdict(setting):
    """A host evicts another just after it has gone mute, so the job never hears. That must not count after the heal."""
    accuser, accused = 1, 4
    network = Network(5)
    job = NetworkJob(setting, network, 5, 5, {"HALYARD_FAILURE_TIMEOUT": "4s"})
    client = setting.halyard.parents[1] / "tests/bin/faults_first_contact"
    # The two connect, since a cut between hosts that exchange no data evicts nobody. A replacement only sleeps.
    script = f"mkdir {job.folder}/ran-$HALYARD_RANK && exec {client} 8 0 {accuser} {accused}; exec sleep 60"
    for host in range(job.hosts):
        job.launch(host, "run", "--restarts", 1, program=["sh", "-c", script])
    job.await_matches(r"started (\d+)", job.ranks, START_SECONDS)
    network.drop(network.between([network[accused]], [network[accuser]]) + " meta l4proto udp")
    time.sleep(3.6)
    network.drop(network.between([network[accuser]], None))
    time.sleep(6)
    network.heal()
    time.sleep(8)  # for TCP, which has backed off
    expect(f"so rank {accused} is evicted" in job.launchers[accuser].out, f"no verdict:\n{job.output()}")
    expect(re.findall(r"mkdir: .*/ran-(\d+)", job.output()) == [str(accuser)], job.output())  # who started again
    return {}


@scenario()
def apart(setting, one=4, other=7, hosts=8, ranks=16, groups=4):
    """Two hosts stay cut from each other. A group elsewhere loses a rank and must step again, and all must finish."""
    network = Network(hosts)
    job = NetworkJob(setting, network, hosts, ranks)
    client = setting.halyard.parents[1] / "tests/bin/faults_shots"
    job.launch_all("run", "--restarts", 20, program=[client, groups, job.folder / "stop"])
    pids = dict(job.await_matches(r"rank (\d+) incarnation 0 steps as (\d+)", ranks, START_SECONDS))
    network.drop(network.between([network[one]], [network[other]]), network.between([network[other]], [network[one]]))
    time.sleep(4)  # past the verdicts that the cut could bring
    killed = time.monotonic()
    os.kill(int(pids["1"]), signal.SIGKILL)
    job.await_matches(r"rank 1 incarnation 1 steps", 1, 30)
    seconds = time.monotonic() - killed
    expect(seconds < 5, f"the group stepped again after {seconds:.1f} s")
    (job.folder / "stop").touch()
    job.await_matches(r"rank \d+ finalized", ranks, 30)
    job.await_exit(30)
    return {"seconds_to_step_again": seconds, "ranks_replaced": job.output().count("replacing it")}


@scenario()
def deaf_after_a_fault(setting, gap=1.0, hosts=6, ranks=12):
    """A host is lost, and another stops receiving before the verdict. The 3 s count from the first fault."""
    lost, deaf = 1, 2
    network = Network(hosts)
    job = NetworkJob(setting, network, hosts, ranks)
    job.launch_all("run", program=[setting.halyard.parents[1] / "tests/bin/faults_shots", 1, job.folder / "stop"])
    job.await_matches(r"incarnation 0 steps", ranks, START_SECONDS)
    network.isolate([network[lost]])
    began = time.monotonic()
    time.sleep(gap)
    network.drop(network.between(None, [network[deaf]]))
    until(lambda: len(re.findall(r"(?m)^rank \d+: ", job.launchers[deaf].out)) == ranks // hosts,
          lambda: f"the deaf host's answers: {job}", 10, interval=0.01)
    seconds = time.monotonic() - began
    expect(seconds < 3, f"the deaf host was answered {seconds:.2f} s after the first fault")
    return {"answer_seconds": seconds}


@scenario()
def lossy(setting, percent=1.0, seconds=30, hosts=8, ranks=64, rate=50):
    """Real packet loss and real connection resets."""
    network = Network(hosts, whole_packets=True)
    job = CheckJob(setting, network, hosts, ranks, {"rate": rate, "groups": 1}).start_all()
    network.lose(percent)
    resets = []
    _repeat(seconds, 0.3, lambda: resets.append(network[setting.rng.randrange(hosts)].reset_connections()))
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
    network.black_hole(_busiest_path(network, setting.rng.randrange(hosts)))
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
        lines = network[0].output("ss", "-tniHO", "state", "established").splitlines()
        return [line for line in lines if f":{RENDEZVOUS_PORT} " not in line and "bytes_sent" in line]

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
    for connection in network[0].connections().keys() - busy():
        if str(RENDEZVOUS_PORT) not in connection:
            network.black_hole(connection)
    job.await_exit(120)
    report = report_of(job.launchers[0].out)
    expect(report["wrong"] == 0 and not report["failures"], f"bytes were wrong, or a rank was given up: {report}")
    return report


@scenario()
def halved_strips(setting, hosts=4):
    """Where packets are large, and a queue makes host 0 far, both paths to a peer carry strips, and outlive resets."""
    network = Network(hosts, mtu=60000)
    job = NetworkJob(setting, network, hosts, hosts)

    def busy_paths():
        paths = network[0].connections().items()
        return sum(far == network[3].address and sent > 200_000 for (_, _, far, _), sent in paths)

    with _saturated(network, 0, megabits=200):
        for host in range(hosts):
            job.launch(host, "bench", "halo", "--json", "--grid", f"{hosts}x1x1", "--warmup", 1, "--seconds", 10)
        until(lambda: busy_paths() >= 2, lambda: f"two paths to carry strips: {network[0].connections()}", 10, interval=0.1)
        _repeat(3, 0.5, network[3].reset_connections)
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


def _overhear_another_job(setting, network, hosts, ranks, environment):
    """It has the same secret, the same ports, and real verdicts."""
    heard = attacks.Eavesdropper(network[1])
    options = {**PACED, "rate": 5, "groups": 1, "faults": "kill", "seconds": 3.5}
    CheckJob(setting, network, hosts, ranks, options, environment).start_all().finish(stop=False)
    heard.stop()
    return heard


@scenario()
def stranger(setting, crowd=2000, hosts=4, ranks=8):
    """Garbage, replays, another job and a silent crowd, at the ranks' ports and at the rendezvous."""
    network = Network(hosts + 1)
    environment = {"HALYARD_SECRET": "used for two jobs", "HALYARD_PORTS": "9000-9015"}
    other_job = _overhear_another_job(setting, network, hosts, ranks, environment)

    this_job = attacks.Eavesdropper(network[1])
    job = CheckJob(setting, network, hosts, ranks, {**PACED, "groups": 1}, environment)
    job.prefix = ["prlimit", "--nofile=1024:1024"]
    job.start_all()
    time.sleep(0.5)
    this_job.stop()

    impostor = NetworkJob(setting, network, hosts, ranks, {"HALYARD_STARTUP_TIMEOUT": "3s"})
    impostor.machines[2] = network[hosts]
    impostor.launch(2, "check")

    streams, datagram_ports = (attacks.open_ports(network[:hosts], option) for option in ("-t", "-u"))
    attacks.send_garbage(streams, datagram_ports, this_job, setting.rng)
    for heard in (this_job, other_job):
        attacks.replay_streams(heard, streams)
        attacks.replay_datagrams(heard, datagram_ports)
    impostor.await_exit(30, success=False)

    # The crowd must not keep out a new host either, which needs the rendezvous and new paths to those ranks.
    with attacks.silent_crowd([port for port in streams if port[0] == network[0].address], crowd):
        time.sleep(3)
        host_faults.host_gone(job, setting.rng)
        job.await_running()
    time.sleep(1)
    report = _expect_answers(job.finish())
    expect(report["counters"]["rejected"] > 0, "the stranger never reached a rank")
    return report
