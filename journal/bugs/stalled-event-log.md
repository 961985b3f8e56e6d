# A launcher replaced no rank while the disk of its event log stalled

**Found by** a developer, who stalled each folder that a job uses in turn.

**How it showed.** With the event logs of three hosts in a FUSE folder whose server was stopped for 15 s, every answer came in time, but no rank was replaced until the stall had ended.
One that outlasted `HALYARD_STARTUP_TIMEOUT` would have failed the recovery.

**Cause.** The launcher wrote each line on its loop.

**Fix.** A thread writes the lines, in order, and the launcher waits for it only as it exits. The file's descriptor has a high number, so that a new rank gets no copy, whose closing could wait for the same server.

**Test.** `launch.StalledEventLog`, which was an expected failure. On a stopped FUSE folder, 55 of 60 ranks were killed at once: all ran again during the stall, and before the fix none did.

A tester of the operator's tools found that a log at `ulimit -f` killed the launcher with SIGXFSZ. The thread takes no signals, so that line is now merely lost: `test_an_event_log_that_may_not_grow_stops_nothing`.

**Cost.** One more thread, with `--event-log`. A launcher that is killed loses the lines that it has yet to write, and of over a million such lines the oldest are dropped.
