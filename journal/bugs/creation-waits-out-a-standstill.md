# Creations with different lists waited for 60 s though nothing could happen

**Found by** the developers, who had listed it as a known defect.

**How it showed.** Members that gave `halyard_group_create` different lists, orders or tags got `HALYARD_TIMED_OUT` only after `HALYARD_STARTUP_TIMEOUT`.

**Cause.** A member with another list looks like a late one. And a creation has a deadline, so it kept a [standstill](longer-deadlocks.md) from being found.

**Fix.** A creation now counts as waiting. If every thread of the job waits, nothing can happen before the earliest deadline, so that creation times out at once, and no other call ends. The token carries the least time left.
Each process measures that when it hears that the first lap has ended, so no clocks are compared. Deadlines within about half a second of each other may be taken in either order.

**Attempt that failed, on paper.** Ending every creation in the standstill would fail a member that began late, and whose partner joins it after its own timeout.

**What remains.** While any thread runs or polls, it may yet bring the missing member, so the creation waits for its deadline. So it does in a job of over 150 ranks, where the token takes longer than that.

**Tests.** `collective.NewGroup.*OnceTheWholeJobWaits`.

**Cost.** A creation that has waited for 10 s sends the token off, as other collective calls do.
