"""Someone outside the job sends to its ports."""

import time

import host_faults
import stranger as attacks
from check_job import CheckJob, NetworkJob
from harness import Network, expect
from scenarios.common import PACED, expect_answers, scenario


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
    report = expect_answers(job.finish())
    expect(report["counters"]["rejected"] > 0, "the stranger never reached a rank")
    return report
