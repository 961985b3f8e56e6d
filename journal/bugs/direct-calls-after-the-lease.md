# A process that woke after its verdict could still get, and quiet

**Found by:** not recorded.

Until its failure detector had run, its gets, atomics and puts on itself, or on a local peer that had been paused with it, returned OK. So did a quiet, and a test that found nothing.
The data could be older than a recovery that the rest of the job had already made.

**Cause.** Only a wait that succeeded [looked at the lease](write-after-replacement.md). A direct access relied on the writer guard, which stays open when its owner does not run either.
A blocking get over a socket looked, but had no check to throw the error with.

**Fix.** Each of these calls confirms the lease after its last access. If that is in question, the call waits for the detector's next turn, which renews the lease or excludes the process.
So a job that was suspended as a whole goes on, and with `HALYARD_FAILURE_TIMEOUT=off` there is no lease.

**Test.** `Lease.NoDirectCallSucceedsAfterItHasRunOut` stops only the detectors' threads. All eight of its calls succeeded before, one of them begun while the lease held.

**Cost.** One read of the clock for each direct operation, quiet and test.
