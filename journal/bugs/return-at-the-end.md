# A host that came back just before the end missed it

**Found by** `spares.Returning`, once, on a loaded machine. It passed 12 runs of 12 when we tried it again.

**How it showed.** A launcher said that it was no longer host 0, then that it was cut off, and looked for a job that had succeeded for 15 minutes.

**Cause.** Any launcher tells a lost host the record, but it takes some more calls, a quarter of a second apart, to find the leader and be a member again. The keepers waited only for members, and so could all exit in between.
We first suspected the sealing of the connections, which was new. The simulator has no connections, and showed it in 35 seeds of 200.

| Option | |
|---|---|
| Keepers always linger after a loss | It adds 2 s to every job that has lost a host for good. |
| The leader waits for lost hosts that it has heard | The host may have heard only from another launcher, and a spare behind the same cut from nobody. |
| The hub passes the ending on | The hub may be on the very host that was cut off, or have gone. |
| **A launcher that has heard any lost host in the last 5 s stays for 2 s after the ending, and calls them all** | It costs nothing unless a cut has just healed. |

**Tests.** `spares.ReturnAtTheEnd` ends the job as soon as the host has heard of its loss. It failed in 4 of 12 loaded runs before, with the same last lines, and in 0 of 24 after. `record_sim returning` has a spare behind the cut too.

**What stays.** A host from which nobody has heard since the cut [misses the ending](endings-behind-a-cut.md).
