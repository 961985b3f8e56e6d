# An evicted member's collective call succeeded

**Found by** a review of the code.

**How it showed.** In a review of the lease. A member was stopped in a barrier whose result then landed, and was continued after its verdict. The barrier returned `HALYARD_OK`.

**Cause.** After a failure a member waits 100 ms more for the result, and that wait had no check at all. So it swallowed this process's own eviction too.

**Fix.** That wait checks that this process is still in the job.

**Test.** `Lease.ACollectiveCallFailsAfterTheVerdictThoughItsResultHasCome`, in `agent.lease`.

**Cost.** None.
