# One crash just after a loop ended the job, if each shot had its own grid or group

**Found by** a tester of the core. The fix of [a death at the end of a loop](failure-between-loops.md) had missed it.

**How it showed.** A crash let some members through the loop's last barrier and held others back. The first went on to the next shot. All then got `HALYARD_MISMATCH`: from a `halyard_grid_destroy` that met the others' restore,
from a recovery between different grids, or after 10 s from recoveries of different groups.

**Cause.** A member that was held back learnt that the loop had ended only after it had recovered the group, with its old objects.

**Fix.** It now learns that inside the recovery, and leaves the loop with the group broken, as those that passed the barrier did. Any of three things tells it:

- The members of a recovery compare their loops before their objects. Those that have gone on make the same attempt again when the rest have caught up.
- The agent of a member that has ended a loop says so, when a recovery that has waited for a second asks.
- A replacement that has waited for a second in another loop of the same ranks says so, if it has one thread or no other group of those ranks. That is for a crash of the only member that had passed.

It does not leave as soon as its barrier fails, though it knows by then that every body has ended well. If nobody has passed, the replacement finds no record of the end, and needs the others in this loop.

**It then stayed open** in part. Only the failed member had passed, the next shot has another group, the replacement has made both groups, and there are several threads. The members then wait for each other, and get `HALYARD_MISMATCH` if the whole
job waits (`checkpoint.held_back_with_threads`). No fix is possible: a program that runs the two loops on two threads makes the same calls, and its replacement needs the others in this loop, however late it comes.
Make each group when its shot begins.

**Tests.** `checkpoint.ShotsWithObjects` and `checkpoint.ShotsWithGroups`.

**Cost.** 24 more bytes in a recovery's first all-reduce, 4 KiB, and up to four broadcasts for a loop's recovery that lasts over a second.

**What removed it.** Every rank now starts again from the top, so the members are never in different loops ([the design](../checkpoint-loop.md)). The expected failures that are named above have gone, and its tests are in `checkpoint.ShotsWithGroups`.
