# Metrics

**The problem.** An operator could learn that a long job had stalled, or had used its last spare, only by logging in and reading its output.

**Where the numbers come from.** Every launcher has the record, so restarts, spares, tasks and the store's checkpoints cost no message. The step is in no record,
and to put it into the hosts' reports would change every report at every call. Ranks run in lock-step, so a launcher reads the status page of its own first rank.
That costs the rank two plain stores a step. The rate comes from a count of steps, and not from the step, which jumps at a resumption and falls at a restart.

Under `--hostfile` the launchers' heartbeats carry the numbers to the command, which serves them. Serving on host 0 would lose them just when they matter.

**The server** is libmicrohttpd, on one thread, because it has a fixed pool of memory for each connection and a limit on their number. No other was tried.
A library with a thread for each client is held up by a few slow ones, and a server in the launcher's loop would let a flood delay a lease.

libmicrohttpd's timeout is for idleness, so clients that trickle could hold every place for good. Hence the oldest is cut off when three quarters of the places are taken.

The option is off by default because its port asks for no secret.

**What failed.** The first version began its window at the first reading with ranks, so the steps before it were lost, and a young job showed a rate of 0.

## Further rules

The numbers are renewed twice a second. A spare lacks the step and the rate, and a checkpoint that is only in the program's own directory. With tasks, the restarts are those since this launcher joined.

The server asks for no secret and has no TLS, so choose an address that only your own network reaches. It answers only `GET` and `HEAD` of `/metrics`, and can change nothing.
It has a thread of its own, for which the launcher never waits. It keeps at most 64 connections, of 16 KiB each. One that is idle for 10 s is closed, and the oldest make way for new ones.
A flood can still keep that thread, and so one core, busy.
