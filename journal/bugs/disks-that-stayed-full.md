# Local disks with the documented room filled, and a full one stopped a job

**Found by** model testers of 3db911ab, whose parts were `store` and `tasks`.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `saves-never-reach-the-disks-again` | The files of a save that was partly in memory took the next one's room. | They move to memory. | `History.SavesReachTheDisksAgainOnceOneHasRoom` |
| `killed-save-leaves-no-room-to-resume` | An unfinished save's files stayed during the new layout. | The leader names them, and they go first. | `History.ASaveThatWasCutShortLeavesRoomToResume` |
| `inner-loops-fill-the-disks`, `rtm-keeps-every-finished-shot-on-the-disk` | An object on the disks was never forgotten. | An inner one goes once the outer is saved beyond it. | `History.InnerLoopsGoOnceTheOuterIsSavedBeyondThem` |
| `one-full-disk-stops-a-resumption`, `spare-with-a-full-disk-fails-every-later-task`, `spare-never-uses-its-disk-again` | Having no room for a folder counted, for good, as a disk that cannot be searched. | The launcher takes over an old folder, or makes its own at a later write. | `archive.later.FullDisks` |

**Cost.** A host whose disk has lacked room may hold its share of one more checkpoint in memory during a save.

`killed-save-leaves-no-room-to-resume` could not set up for a while: no save began while two launchers were stopped. Each member [waited for its output](saved-before-its-output-arrived.md) before the vote, and so held up all the others.
It now waits after the vote, and holds back only its own part. That is as safe, since a commit needs every part.
