# Full, slow and leased disks ended jobs that could have gone on

**Found by** models, testing 37323776.

| Script | How it showed | Cause | Fix | Cost |
|---|---|---|---|---|
| `disk-that-was-full-refuses-the-next-job` | "Another job has taken it over", with no other job | A first member with no room for its gate removed the old ones, so the run's number went back below another member's gate | An empty file keeps the number. A file system with no room even for that still loses it. | None |
| `restart-beside-a-branch-fails-every-save` | After one restart no save had room | The older checkpoint gives way only to a verified one, and a restart from memory had verified none | The members read the latest when they need that | One read of it, on a full disk |
| `slow-disk-counts-as-dead-while-it-is-searched` | "No answer from its --checkpoint-dir" | The search did not count its files as progress | It does | None |
| `lease-on-a-checkpoint-uses-up-the-restarts` | "Resource temporarily unavailable" at each file | `O_NONBLOCK`, which is there for pipes, also refuses to wait for a lease | That error is followed by an opening that waits | None |
| `inner-loops-keep-a-disk-full-for-good` | After a moment's lack of room no save reached the disk | Ended inner loops go only once the outer one is on the disk, and left it no room | On a disk that has lacked room, their older checkpoints go | They have no fallback there |

**Tests.** `archive.rules.Disks`, and `Saving.GoesOnAfterAJobInWhichOnlyTheFirstMemberHadNoRoomForAGate`.

**Still open.** Each ended inner loop keeps its latest checkpoint until the outer loop has been saved beyond it. So if many end between two outer saves, room for three of each loop is too little: `known_bug.inner_loops_fill_the_disk`.
To remove those first would lose saved work if the outer save then failed. Untried: keep back the room for the outer loop's next save, and let inner saves stay in memory instead.
