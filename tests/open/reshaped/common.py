"""What the scripts of this folder share. Each is a shell script, which runs after HEAD in a folder of its own."""
import subprocess
import sys

HEAD = r'''
ip link set lo up || exit 2
top=$(mktemp -d) && cd "$top" || exit 2
trap 'kill -9 $(jobs -p) 2>/dev/null; wait; rm -rf "$top"' EXIT
exec </dev/null
export PYTHONPATH=$(echo "$(pkg-config --variable=libdir halyard)"/python3*/*-packages) OPENBLAS_NUM_THREADS=1 PYTHONDONTWRITEBYTECODE=1
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 HALYARD_SECRET=$(head -c 24 /dev/urandom | base64)
py=/usr/bin/python3
run() { timeout 100 halyard run "$@"; }
control() { [ "$CONTROL" = 1 ]; }
await() { for _ in $(seq 600); do eval "$1" 2>/dev/null && return; sleep 0.1; done; echo "in vain: $1"; tail -n 20 log*; exit 2; }
host() { local i=$1; shift; halyard run --host-index $i --rendezvous 127.0.0.1:7000 "$@" >>log$i 2>&1 <${INPUT:-/dev/null} & pid[$i]=$!; }
spare() { local i=$1; shift; halyard run --spare --rendezvous 127.0.0.1:7000 "$@" >>log$i 2>&1 <${INPUT:-/dev/null} & pid[$i]=$!; }
finish() { await "! kill -0 ${pid[$1]}"; wait ${pid[$1]}; }
'''

RIGID_PROGRAM = r'''
cat >p.py <<'END'
import os, sys, time, numpy as np, halyard
E = os.environ.get
halyard.init(resilient=True)
r, n = halyard.rank(), halyard.world.size
gain = np.zeros(1)
if r == 0: gain[0] = len(sys.stdin.read())
halyard.world.broadcast(gain)
if E("REFUSE") == str(n): halyard.abort(3)
grid = halyard.Grid((36, 30))
u = halyard.Levels(grid.zeros(ghost=1), grid.zeros(ghost=1)); f = grid.add_field(u, ghost=1); grid.commit()
u[0][f.owned] = np.random.default_rng(1).random((36, 30))[grid.block.slices]
own = np.zeros(1)
c = halyard.Checkpoint({"u": u, **({"own": own} if E("RIGID") else {})}, interval_steps=20, **({"directory": "saved"} if E("DIR") else {}))
if E("OWNFILE"): mine = halyard.open_file(f"rank-{r}.txt", "w")
if r == 0: report = halyard.open_file("report", "w")
print("set-up", n, flush=True)
while E("HOLD") and halyard.incarnation() == 0 and not os.path.exists("go"): time.sleep(.05); halyard.world.allreduce(0) if 0 else 0
def work(first):
    for step in range(first, last := int(E("STEPS", 400))):
        c.step(step); grid.exchange(now := u[step]); time.sleep(.025)
        u[step + 1][f.owned] = (now[2:, 1:-1] + now[:-2, 1:-1] + now[1:-1, 2:] + now[1:-1, :-2]) / 4 + gain[0]
        if r == 0: print(step, file=report)
        if E("OWNFILE"): print(step, file=mine)
        if r == 0 and step % 10 == 0: print("step", step, "of", n, flush=True)
    whole = f.gather(u[last])
    if r == 0: print("result", whole.sum().hex(), flush=True)
c.run(work)
END
'''


def judge(script: str, bug: str) -> None:
    """Exits with the script's status: 1 if the bug shows, 0 if it does not, and 2 if it could not run."""
    status = subprocess.run(["unshare", "-n", "bash", "-c", HEAD + script, *sys.argv]).returncode
    if status == 1:
        print("BUG:", bug)
    sys.exit(status if status in (0, 1) else 2)
