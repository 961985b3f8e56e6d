# A healthy group's quiets failed for ever, for a rank of another group

**Found by** a tester of the core.

**How it showed.** Two ranks read a parameter from rank 0, passed a barrier, and then worked in a group of their own. Rank 0 died later. Each of their quiets named it from then on,
and the loop of [the manual](../../docs/api.md#keeping-private-memory) made 741 recoveries in 8 s. That breaks Apart (P48).

**Cause.** A context noted every rank that it had used. Only a quiet that succeeded forgot them, or a recovery of a group that held the failed rank.

**Fix.** A blocking get or fetching atomic leaves no note unless it fails, and a barrier or `halyard_quiet_ranks` clears those of its ranks. A write that nothing has completed still fails the next quiet.
Once a thread has been told of that, the process's next recovery of any group settles it. That holds for this thread, and for those that have yet to make a call: any other may have made the write, and must not be told that it landed.

**Tried.** At first only the thread that recovered was let off. A tester of that fix showed that workers which quiet while the main thread recovers still failed for ever.
A barrier that then failed also cleared its notes, which hung `SlowPeer.DoesNotHoldUpTheBarrierOrTheEndOfABrokenGroup`.

**Tests.** `collective.Outsider.*`. All but the one for a call that failed, which guards what held before, fail without the fix.

**Cost.** A barrier reads one bit for each rank of the job. It was not measured.
