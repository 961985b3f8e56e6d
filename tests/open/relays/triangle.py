"""A job on three hosts, of which the first two are cut from each other while the third relays."""
import os
import subprocess
import sys
import tempfile
import time
import traceback

HERE = os.path.dirname(os.path.abspath(__file__))


def sh(command):
    subprocess.run(command, shell=True, check=True)


def wait(condition, seconds):
    end = time.monotonic() + seconds
    while not condition() and time.monotonic() < end:
        time.sleep(0.02)
    return condition()


def text():
    return open("out").read()


def saves(more):
    before = text().count("saved step")
    if not wait(lambda: text().count("saved step") >= before + more, 60):
        raise RuntimeError(text())


def start(spares):
    """Returns the launchers, once the job has saved behind the cut. The control has no cut."""
    sh("mount -t tmpfs none /run && mount -t tmpfs none /var/tmp && ip link set lo up && echo 1 > /proc/sys/net/ipv4/ip_forward")
    launchers, out = [], open("out", "a")
    for m in range(4):
        sh(f"ip netns add m{m} && ip link add port{m} type veth peer name eth0 netns m{m} && ip addr add 10.9.{m}.1/24 dev port{m} && "
           f"ip link set port{m} up && ip -n m{m} link set lo up && ip -n m{m} addr add 10.9.{m}.2/24 dev eth0 && "
           f"ip -n m{m} link set eth0 up && ip -n m{m} route add default via 10.9.{m}.1")
    for m in range(3 + spares):
        launchers.append(subprocess.Popen(
            ["nsenter", f"--net=/run/netns/m{m}", "halyard", "run", "-n", "3", "--hosts", "3", *(["--host-index", str(m)] if m < 3 else ["--spare"]),
             "--rendezvous", "10.9.0.2:7000,10.9.1.2:7000,10.9.2.2:7000", "--restarts", "5", "--", "./program"],
            env={"HALYARD_REJOIN_TIMEOUT": "40s", **os.environ, "HALYARD_SECRET": "a-secret-for-this-script"},
            stdin=subprocess.DEVNULL, stdout=out, stderr=out))
    saves(5)
    if not os.environ.get("CONTROL"):
        sh("ip rule add from 10.9.0.2 to 10.9.1.2 blackhole && ip rule add from 10.9.1.2 to 10.9.0.2 blackhole")
    saves(15)
    if "incarnation 1" in text() or spares and "waits as a spare" not in text():
        raise RuntimeError(text())
    return launchers


def main(scenario):
    """Runs scenario() in new namespaces. It returns the launchers, and a function that says whether the job has gone on."""
    try:
        if not os.environ.get("IN_SANDBOX"):
            with tempfile.TemporaryDirectory() as folder:
                sh(f"cc -O2 '{HERE}/endless.c' $(pkg-config --cflags --libs halyard) -o {folder}/program")
                done = subprocess.run(["unshare", "--net", "--pid", "--mount", "--fork", "--kill-child", "--mount-proc", sys.executable,
                                       os.path.abspath(sys.argv[0])], cwd=folder, env={**os.environ, "IN_SANDBOX": "1"})
            os._exit({10: 0, 11: 1}.get(done.returncode, 2))
        launchers, went_on = scenario()
        wait(lambda: went_on() or all(each.poll() is not None for each in launchers), 70)
        print("\n".join(text().splitlines()[-10:]))
        print("right: the job went on" if went_on() else f"BUG: the job never stepped again; statuses {[each.poll() for each in launchers]}", flush=True)
        os._exit(10 if went_on() else 11)
    except Exception:
        traceback.print_exc()
        os._exit(2)
