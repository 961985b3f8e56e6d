#!/bin/bash
# Rank 0 broadcasts the step's parameter and then calls step, and the others call step and then take the broadcast
# Exits with 1 if the bug shows, 0 if not, 2 if it could not run. CONTROL=1 leaves the trigger out.
[ "$IN_OWN_NETWORK" ] || IN_OWN_NETWORK=1 exec unshare -n bash "$0" "$@"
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
cat >p.py <<'END'
import os, numpy as np, halyard
halyard.init(resilient=True)
u = np.zeros(1); c = halyard.Checkpoint({"u": u}, interval_steps=5)
def work(first):
    for step in range(first, 20):
        dt = np.zeros(1)
        if halyard.rank() == 0 and os.environ.get("CONTROL") != "1":
            dt[0] = step; halyard.world.broadcast(dt); c.step(step)
        else:
            c.step(step); dt[0] = step * (halyard.rank() == 0); halyard.world.broadcast(dt)
        u[...] += dt
        if (step, halyard.rank(), halyard.incarnation()) == (13, 1, 0): os.kill(os.getpid(), 9)
    print("result", u[0])
c.run(work)
END
run -n 2 --restarts 1 -- $py p.py 2>&1 | tee out | tail -n 8; [ $(grep -c 'result 190' out) = 2 ]
