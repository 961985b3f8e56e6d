"""usage: plant-stalls.py BUILD KIND TRIES      Plants stalls of 0.3 s at random, and counts those that `halyard trace` places.

KIND is sleep, spin, stop (SIGSTOP from outside) or blind (the same, while the tool is stopped too, and so cannot see it).
"""
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time

build, kind, tries = os.path.abspath(sys.argv[1]), sys.argv[2], int(sys.argv[3])
RANKS, HOSTS = 6, 3
PROGRAM = """
import os, signal, sys, time, numpy as np, halyard
halyard.init(resilient=True)
def stall(*_):
    global planted
    planted = True
planted = False
signal.signal(signal.SIGUSR2, stall)
grid = halyard.Grid((120, 120), periodic=True)
u = grid.zeros(ghost=1)
grid.add_field(u, ghost=1), grid.commit()
checkpoint = halyard.Checkpoint({"u": u})
def work(first):
    global planted
    os.write(1, f"{halyard.rank()} {os.getpid()}\\n".encode())
    for step in range(1 << 60):
        checkpoint.step(step)
        grid.exchange(u)
        with halyard.span("stencil"):
            u[1:-1, 1:-1] = 0.25 * (u[2:, 1:-1] + u[:-2, 1:-1] + u[1:-1, 2:] + u[1:-1, :-2])
            end, planted = time.monotonic() + 0.3 * planted, False
            while time.monotonic() < end:
                sys.argv[1] == "sleep" and time.sleep(0.01)
checkpoint.run(work)
"""
halyard, port = f"{build}/bin/halyard", random.randrange(10000, 30000)
os.environ.update(HALYARD_SECRET=os.urandom(16).hex(), PYTHONPATH=f"{build}/python", HALYARD_MOVE_SLOW_HOSTS="off")
hosts = [subprocess.Popen([halyard, "run", "-n", str(RANKS), "--hosts", str(HOSTS), "--host-index", str(host), "--restarts", "1", "--rendezvous",
                           f"127.0.0.1:{port}", "--", "/usr/bin/python3", "-c", PROGRAM, kind], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
         for host in range(HOSTS)]
try:
    pids = dict(map(int, host.stdout.readline().split()) for host in hosts for _ in range(RANKS // HOSTS))
    right = 0
    for _ in range(tries):
        rank = random.randrange(RANKS)
        with tempfile.NamedTemporaryFile() as file:
            tool = subprocess.Popen([halyard, "trace", "--slower-than", "200ms", "--pid", str(hosts[0].pid), file.name],
                                    stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
            tool.stderr.readline()
            time.sleep(random.uniform(0.1, 0.5))
            if kind in ("sleep", "spin"):
                os.kill(pids[rank], signal.SIGUSR2)
            else:
                victims = [tool.pid] * (kind == "blind") + [pids[rank]]
                [os.kill(pid, signal.SIGSTOP) for pid in victims]
                time.sleep(0.3)
                [(os.kill(pid, signal.SIGCONT), time.sleep(0.05)) for pid in reversed(victims)]
            said = tool.communicate(timeout=30)[0]
        found = bool(re.search(rf"began at rank {rank}, .* \(host {rank * HOSTS // RANKS}\)", said))
        right += found
        print("right:" if found else f"WRONG, for rank {rank}:", " / ".join(said.splitlines()[:2]))
        time.sleep(0.4)
    print(f"{kind}: {right} of {tries}")
finally:
    for host in hosts:
        host.send_signal(signal.SIGINT)
    for host in hosts:
        host.wait()
