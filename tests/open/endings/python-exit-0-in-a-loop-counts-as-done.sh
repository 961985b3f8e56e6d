#!/bin/bash
# A Python task has the common handler `signal(SIGTERM, lambda *_: sys.exit(0))`, and only the ranks get the signal, at step 6 of 12
# Exits with 1 if the bug shows, 0 if not, 2 if it could not run. CONTROL=1 leaves the trigger out.
top=$(mktemp -d) && cd "$top" || exit 2
trap 'rm -rf "$top"' EXIT
exec </dev/null
export PYTHONPATH=$(echo "$(pkg-config --variable=libdir halyard)"/python3*/*-packages) OPENBLAS_NUM_THREADS=1 PYTHONDONTWRITEBYTECODE=1
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
unset PYTHONUNBUFFERED
py=/usr/bin/python3
run() { timeout 100 halyard run "$@"; }
control() { [ "$CONTROL" = 1 ]; }
cat >term.py <<'END'
import os, signal, sys, time, numpy as np, halyard
leave = os._exit if os.environ.get("CONTROL") == "1" else sys.exit
signal.signal(signal.SIGTERM, lambda *_: leave(0))
halyard.init(resilient=True)
checkpoint = halyard.Checkpoint({"x": np.zeros(1)}, interval_steps=4)
def work(first):
    for step in range(first, 12):
        checkpoint.step(step)
        if step == 6 and halyard.incarnation() == 0:
            open("signalled", "w").close()
            os.kill(os.getpid(), signal.SIGTERM)
            time.sleep(60)
checkpoint.run(work)
open("result", "w").close()
END
run -n 1 --tasks 1 --ranks-per-task 1 --restarts 2 --checkpoint-dir saved -- $py term.py
status=$?; [ -e signalled ] || exit 2
echo "status $status; result: $(ls result)"; [ $status != 0 ] || [ -e result ]
