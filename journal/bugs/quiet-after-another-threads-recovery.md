# A quiet passes over a lost put once another thread has recovered

**Found by** a tester of the core, by reading.

**How it shows.** Thread A puts to a rank, which dies before the put has landed. Thread B recovers a group that holds the rank. A then quiets for the first time, and gets `HALYARD_OK`.
A quiet that was already waiting does fail, and so does one that has lost a reply.

**Cause.** A recovery clears the rank from every context, for every thread (`Completion::forget_failure`).

**Why there is no cure.** Two programs make the same calls, from the same threads, in the same order: A puts, the rank dies, B recovers, A quiets.

- In the usual one, B has stopped its workers with a mutex or an OpenMP barrier, and has rolled them back. A's quiet belongs to the new attempt, and must succeed: if it failed, the program would end, or recover again once for each worker.
- In the other, A knows nothing, and its quiet should fail.

They differ only in what the threads tell each other through their own memory, which the library cannot see. So any rule gives both one answer. Each of these was considered, and fails the first program:

| The quiet fails if | But in the usual program |
|---|---|
| its thread has not been told, as for lost replies | a worker that was computing is told by B, not by a call |
| another group of that rank is still broken | the world stays broken for good, where each shot recovers by itself |
| the context is not the default one, or B has never used it | each worker has a context of its own |

A lost reply is different, since it leaves a wrong value in the survivor's memory. A lost put leaves what one that had landed would have left: both die with the rank.

**To avoid it.** Stop or tell the other threads before a recovery. A thread that works in a group of its own can trust a quiet once a later call on that group, such as `halyard_sync`, has succeeded, because that group stays broken.
The same goes for its gets, which reach the replacement.

**Test.** `known_bug.quiet_after_another_threads_recovery`.

**Removed** by [deleting recovery in place](../deleting-recovery-in-place.md). No error is ever cleared. `collective.LostPut.FailsEveryQuiet` is the test.
