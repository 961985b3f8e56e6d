# A transfer's error names a survivor that has just exited

**Found by** [the last check](../last-check.md), at 07322388, in one survivor's error of several hundred. **Open.** The job still restarts, and the launcher names the right rank.

**How it showed.** Rank 5 was killed. Rank 0 had its error 3 ms later, and its checkpoint loop ended it. Rank 4 was in a blocking atomic on rank 0, and after 3 ms more was told that rank 0 had failed.

It showed again without restarts, in `no_restarts-shmem-kill`. Rank 3 was killed, and rank 4 had its error 4 ms later and exited. After 8 ms more, `shmemx_failed_pe` gave 4 at rank 7.
Its record ends just before a lock, whose atomics go to single PEs. The other six survivors and every launcher named rank 3.

**Cause,** by [the rules](../../docs/api.md#which-calls-fail). A put, get or atomic involves only its target, so rank 5's death did not fail that call. Rank 0's exit did, and the error names the target. So it is true, but not the first cause.

**A fix, not tried.** Under `--restarts`, such an error could name the earliest verdict, as [`halyard_init`'s does](survivor-misses-the-cause.md). Without restarts the target is what a program needs to know,
so there the message could add the earlier failure. Neither would change what the second case's program was given. Both belong in `MembershipView::check`, which makes the errors of nearly every call, and that was too wide a change just before a release.

**Test.** `known_bug.transfer_names_a_survivor`, in a job without restarts. It needs no race: the survivor exits only once the caller knows of the kill, and the error still does not mention that. Its control aims the same atomic at the killed rank.
The last check's `puts` and `no_restarts` cases object to it too.
