# A transfer's error names a survivor that has just exited

**Found by** [the last check](../last-check.md), at 07322388, in one survivor's error of several hundred. A model that tested 37323776 showed it with `quiet-names-a-survivor` (K87). The job still restarted, and the launcher named the right rank.

**How it showed.** Rank 5 was killed. Rank 0 had its error 3 ms later, and its checkpoint loop ended it. Rank 4 was in a blocking atomic on rank 0, and after 3 ms more was told that rank 0 had failed.

It showed again without restarts, in `no_restarts-shmem-kill`. Rank 3 was killed, and rank 4 had its error 4 ms later and exited. After 8 ms more, `shmemx_failed_pe` gave 4 at rank 7.
Its record ends just before a lock, whose atomics go to single PEs. The other six survivors and every launcher named rank 3.

**Cause,** by [the rules](../../docs/api.md#which-calls-fail). A put, get or atomic involves only its target, so rank 5's death did not fail that call. Rank 0's exit did, and the error names the target. So it is true, but not the first cause.

**Fix.** `MembershipView::check` makes the errors of nearly every call. If the rank that it would name has exited, and another failed before, the message adds that earlier failure. The error's `rank` is still the target.
We first put the earlier rank in its place under `--restarts`. `audit.ShortRun` failed at once: a program uses that field to tell a failed target from a call that something else has cut short. A first verdict that is unconfirmed may be on a healthy rank, and is left out.

**Test.** `FailedPeer.IsNamedByAnAtomicOnASurvivorThatHasExited`, which was an expected failure.

**Cost.** None, since only a call that fails comes that far.
