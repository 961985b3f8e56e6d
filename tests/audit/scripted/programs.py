"""The programs that come with the library: the seismic example, which also meets a slow host, and the self-checks."""
import pathlib
import re
import signal
import struct
import subprocess
import time

from harness import Job, send_signal
from scripted.case import scripted_case
from scripted.drills import damage_packets

SHOT = ["--size", "40x36x32", "--steps", 1500, "--noise-sources", 20, "--checkpoint-every", 50, "--log-every", 50]


def seismic(case, *words):
    return [pathlib.Path(case.options.halyard).resolve().with_name("halyard-seismic"), *map(str, words)]


def run_alone(case, *words, prefix=()):
    return subprocess.run([*prefix, *seismic(case, *words)], capture_output=True, text=True, timeout=300)


def outputs(folder, name):
    return ["--image", folder / f"{name}.png", "--traces", folder / f"{name}.sgy"]


def await_a_step(case):
    """Returns False if the shot is over."""
    said = len(case.job.output())
    case.job.await_(lambda: re.search(r"at step \d+", case.job.output()[said:]) or "checksum" in case.job.output(), "a step")
    return "checksum" not in case.job.output()


@scripted_case("Seismic", every=[1, 2], fault=["kill", "stop", "cut", "lose", "drain", "restart"])
def seismic_result(case, every, fault):
    """Its checksum and files are those of one undisturbed rank."""
    hosts, each = case.draws.choice([(4, 1), (4, 2), (5, 1), (6, 1)])
    case.open("", hosts=hosts, each=each, restarts=5, absent=range(hosts), impair="delay=1ms")
    folder = case.job.folder.resolve()
    alone = run_alone(case, *SHOT, *outputs(folder, "alone"))
    case.job.program = seismic(case, *SHOT, *outputs(folder, "job"), "--exchange-every", every,
                               *["--checkpoint-dir", folder / "checkpoints"] * (fault == "restart"))
    for host in range(hosts):
        case.job.launch(host)
    case.job.launch_spare()
    await_a_step(case)
    time.sleep(case.draws.uniform(0.2, 0.8))
    host = case.draws.randrange(hosts)
    case.faults[fault] += "checksum" not in case.job.output()
    if fault in ("kill", "stop"):
        send_signal([case.job.pid_of(host * each)], signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
    if fault == "cut":
        case.job.machines[host].filter("drop", "drop")
    if fault == "drain":
        case.tool("drain", host, "--pid", case.job.launchers[host].process.pid, host=host)
    for name in list(case.job.launchers) if fault == "restart" else [host] * (fault == "lose"):
        case.job.launchers[name].signal_all(signal.SIGKILL)
        case.job.launchers[name].wait()
    for again in range(hosts * (fault == "restart")):
        case.job.launch(again)
    case.ends(0, set(range(hosts)) - {host})
    wanted, found = (set(re.findall(r"checksum.*", text)) for text in (alone.stdout, case.job.output()))
    case.require(wanted and found == wanted, f"it gave {found}, and not {wanted}")
    for suffix in "png", "sgy":
        case.require((folder / f"job.{suffix}").read_bytes() == (folder / f"alone.{suffix}").read_bytes(), f"another {suffix}")


@scripted_case("Slow hosts")
def slow_host(case):
    """Its rank is stopped for four fifths of the time. It must be moved, and no step be made twice."""
    case.open("", hosts=4, each=1, restarts=5, absent=range(4),
              program=seismic(case, "--size", "64x64x64", "--noise-sources", 20, "--steps", 200000, "--log-every", 50))
    case.job.launcher_options = ["--event-log", events := case.job.folder.resolve() / "events"]
    for host in range(4):
        case.job.launch(host)
    case.job.launch_spare()
    await_a_step(case)
    pid, deadline = case.job.pid_of(2), time.time() + 120
    case.faults["slow host"] += 1
    while "holds the job back" not in case.job.output() and time.time() < deadline:
        for number, seconds in (signal.SIGSTOP, 0.08), (signal.SIGCONT, 0.02):
            send_signal([pid], number)
            time.sleep(seconds)
    case.require("host 2 holds the job back" in case.job.output(), f"it was not moved: {case.job.output()[-500:]}")
    case.job.await_(lambda: re.search(r" restored 0 [1-9]", events.read_text()), "a restore")
    steps = re.findall(r" (?:interrupted|restored) 0 ([1-9]\d*)", events.read_text())
    case.require(len(set(steps)) == 1, f"it went back: {steps}")


@scripted_case("Self-checks", command=["check", "bench"])
def self_check_sees_wrong_bytes(case, command):
    case.open("", absent=range(3))
    damage_packets(case, 20, [1000])
    for host in range(3):
        checking = ["--seconds", 5, "--faults", "none", "--records", case.job.folder / f"check{host}"]
        Job.launch(case.job, host, command, *(checking if command == "check" else ["halo"]))
    statuses = [case.job.launchers[host].wait() for host in range(3)]
    case.require(any(statuses) and re.search(r"WRONG|[1-9]\d* violations", case.job.output()), f"it said {case.job.output()}")


def write_model(path, speed):
    path.write_bytes(struct.pack("<f", speed) * 24 ** 3)
    return ["--model", path, "--size", "24x24x24", "--spacing", 10, "--steps", 20]


@scripted_case("Seismic")
def seismic_refusals(case):
    """Another number of ranks is no reason for one."""
    case.open("", hosts=2, each=1, absent=range(2))
    folder = case.job.folder.resolve()
    model, saving = write_model(folder / "0.raw", 2000), ["--checkpoint-dir", folder / "saved", "--checkpoint-every", 5]
    case.require((alone := run_alone(case, *model, *saving)).returncode == 0, "the model was refused")
    for what, words in (("another model's checkpoints", [*write_model(folder / "1.raw", 2100), *saving]),
                        ("another size's checkpoints", ["--size", "24x24x25", "--steps", 20, *saving]),
                        ("speeds in no known unit", write_model(folder / "odd.raw", 90)),
                        ("a model of no known size", model[:2])):
        case.require(run_alone(case, *words).returncode != 0, f"it accepted {what}")
    two = case.tool("run", "-n", 2, "--", *seismic(case, *model, *saving))
    wanted, found = (re.findall(r"checksum.*", run.stdout) for run in (alone, two))
    case.require(two.returncode == 0 and re.search("resumed at step [1-9]", two.stdout) and wanted and found == wanted,
                 f"on two ranks it did not resume and give {wanted}: {two}")
    case.job.program = ["sh", "-c", f'exec "$@" --model {folder}/$HALYARD_RANK.raw', "sh", *seismic(case, *model[2:])]
    for host in range(2):
        case.job.launch(host)
    case.ends(2)


@scripted_case("Seismic")
def seismic_output_files(case):
    case.open("", hosts=1, absent=[0])
    disk = case.disk(1 << 20)
    model, result, notes = write_model(disk / "model.raw", 2000), disk / "result.sgy", disk / "notes.sgy"
    notes.write_text("somebody's notes")
    result.touch()
    for _ in range(2):
        case.require(run_alone(case, *model, "--traces", result).returncode == 0, "it would not replace its own result")
    (disk / "link.sgy").symlink_to(disk / "model.raw")
    before = {path: path.read_bytes() for path in disk.iterdir()}
    for words in ["--traces", notes], ["--image", notes], ["--traces", disk / "link.sgy", "--overwrite"]:
        case.require(run_alone(case, *model, *words).returncode != 0, f"it accepted {words}")
    subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler"], capture_output=True)
    case.require(run_alone(case, *model, "--steps", 30, "--traces", result).returncode != 0, "it wrote to a full disk")
    (disk / "filler").unlink()
    case.require({path: path.read_bytes() for path in disk.iterdir()} == before, "files were changed")
