"""Processes are killed and paused, by `halyard check` itself."""

import os
import subprocess
import time

from check_job import CheckJob, expect_clean, report_of
from harness import Network, expect
from scenarios.common import PACED, expect_answers, scenario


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
    records, log = setting.records / "records", setting.folder / "log"
    options = {"ranks": ranks, "seconds": seconds, "seed": setting.seed, "rate": rate, "groups": groups,
               "load": load, "records": records, **({"faults": faults} if faults else {})}
    command = [*_without_privilege(setting.halyard), "check", "--json", *(f"--{k}={v}" for k, v in options.items())]
    environment = {**os.environ, "HALYARD_PATHS": paths, "HALYARD_IMPAIR": impair, "HALYARD_COMPRESS": "on"}
    with open(log, "w") as output, subprocess.Popen(command, env=environment, stdout=output, stderr=output) as check:
        if puts:
            _stop_after(puts, check, records)
    report = expect_clean(report_of(log.read_text()))
    expect(check.returncode == 0, f"it ended with status {check.returncode}:\n{log.read_text()[-2000:]}")
    expect("is left out" not in log.read_text(), "a fault was left out")
    expect(report["faults"] > 0 or faults == "none", "no fault was injected")
    expect(report["counters"]["retransmits"] > 0 or "drop" not in impair, "nothing was dropped")
    expect(report["puts"] >= puts and report["strips"] >= puts // 100, f"too few puts: {report}")
    return expect_answers(report)


@scenario(isolated=False)
def doctored(setting):
    """The records of a real run pass, and fail once one bit or one line of them is changed."""
    one_host(setting, ranks=4, groups=1, seconds=3, faults="kill")
    records = setting.records / "records"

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
        expect("is left out" not in launcher.out, f"{launcher.log} has left a fault out")
        expect(report_of(launcher.out)["faults"] == report["faults"], f"{launcher.log} does not count every fault")
    return expect_answers(report)
