# A rank that could not be killed held everything up

**Found by** model testers of 3db911ab, whose parts were the launcher and the tasks.

**How it showed.** `hung-disk-on-one-host-burns-every-restart` and `stuck-process-of-a-failed-task-hangs-another-task`: with one process stuck in a hung mount, every restart timed out, and the next task never got its slot.

**Cause.** The launcher waited to reap the process, with no limit.

**Fix.** After a quarter of `HALYARD_STARTUP_TIMEOUT` the launcher names the process, and counts it as ended. With `SIGKILL` pending it runs no further instruction of its own. Waiting without using restarts was the other choice, and would let one mount stop a job for ever.

**Test.** `sick.StuckProcesses`.

**Cost.** The one call that it is in can still take effect later, as a lost host's last write can. It keeps its memory until then.

**A bug of the fix.** A model tester showed with `abandoned-rank-keeps-its-port` that it keeps its port too, so under a tight `HALYARD_PORTS` every restart failed at once. Such a host now gets no ranks until the process has gone:
they move, or wait for room, and no restart is used. That is the second test of `sick.StuckProcesses`.
