# An evicted process that ended with no exit handlers took its shards with it

**Found by** the outside check of the promises. The fix of [a pause of half of the ranks](half-of-the-ranks-pause.md) had missed it.

**How it showed.** A program with no directory had its own recovery loop, left it when `halyard_is_out` said yes, and called `_exit` or `abort`. After a pause of 3.5 s at one of two ranks, two of four or all of them,
every replacement got `HALYARD_NO_CHECKPOINT`, in 23 runs of 24.

**Cause.** The shards were left with the launcher by a thread that polls, an exit handler, the end of `halyard_checkpoint_loop` or the object's destruction. Such a process was gone before any of them.

**Fix.** `halyard_is_out` leaves them before it says yes. The same pauses then lost nothing in 12 runs.

**It then stayed open** in part. A program that calls `_exit` or `abort` at the error itself, as an `assert` on the status does, still counts as a crash, so the checkpoint is lost if more ranks do that than its level survives. That is reported.

Leaving the shards before any call returns `HALYARD_PEER_FAILED` was built and run, and cured it. But with 256 MiB of state the error came 1 s later, and a process that is cut off has used most of its 3 s by then. So every program
with a large state would have been answered late, and it was undone.

**Tests.** `checkpoint.ExitOnceOut`, and `checkpoint.exit_at_an_eviction` for the rest.

**Cost.** In a process that is out, the first `halyard_is_out` takes as long as that copy.

**What removed it.** The hosts keep the checkpoints, so a rank takes nothing with it ([the design](../checkpoint-loop.md)). The expected failures that are named above have gone, and its tests are in `checkpoint.ExitAtTheError`.
