# A new job refused a whole checkpoint, though it had the right disks

**Found by** 55,000 new seeds of the store's simulator, and 55,000 more between the fixes. No seed removed a file that was still wanted.

| Cause | Fix | Test in `History` |
|---|---|---|
| Until a rank had asked, each host numbered its receipts by its own clock and disk. A host that had left could outrank the copies that it had handed on. | The record has one number for them, above all that was found | `ADiskThatHasLeft...` |
| A receipt that found the disk full was written again only at the next change of the record | It is tried every 2 s | `AReceiptThatFoundNoRoom...` |
| A disk that had made room for the next checkpoint counted as absent, if no disk had a receipt for that one | A file of the next one shows that the disk is the same | `ADiskThatHasOnlyTheNext...` |
| A crashed host kept a copy, with its receipt, of a checkpoint that had no receipt of its own. The other copies had gone. | The receipts of the checkpoint before still give the quorum | `AStrayCopy...` |
| Hosts that were cut off from a new job were awaited for only 5 s, and it then went back a step. This was first taken for the simulator's fault; a review of the tests disagreed. | They are awaited for half of `HALYARD_STARTUP_TIMEOUT`, which a real loss now costs too | `ANewJobWaitsForHosts...` |
| A spare was let go before it had searched its disk | It stays until then | `ASpareThatLeavesAtOnce...` |
| A drained host left while the other disks had no room for their new receipts. If the job was killed then, the next asked for the drained machine. | A drain waits until every holder says that it has them, which costs a round trip. It fails after `HALYARD_STARTUP_TIMEOUT`, and says to keep the machine. | `ADrainWaitsForTheReceipts...`, `ADrainIsRefusedIf...` |

**What has no fix.** A host that crashes or has notice cannot wait. If the others can write nothing from then until the job is killed, their disks are what a job leaves in which *they* were lost, and that host went on.
The next job may then ask for that machine, and the files stay: `known_bug.host_leaves_beside_full_disks`. A life of the simulator ends if it meets this.

**The simulator's own faults:**

| Fault | Change |
|---|---|
| It crashed a keeper before the others knew of the third, or of a lost one's successor | The margin goes by what every host knows |
| It went on when only hosts with notice were left | The life ends |
| The judge forbade one entry to repair a checkpoint onto the disks and commit the next in memory | It allows just that |
| It credited a program with the steps of other arguments | They count apart |

**Seed 9103055** was the one failure in 53,500 more at e094c787. A repair raised the losses survived from one to two, and the job was killed when only one disk had the new receipt. That disk and another were then lost.
The rest had the older receipts, by which they were too few. The same could follow any change of holders, since a commit is reported before its receipts are written.

Each holder now writes an *intent* when it hears of a layout, before it takes any piece under it. That names the new holders, promises no file, and only lets a whole checkpoint count its disks by them. The receipt then replaces it.

| Option | Why not |
|---|---|
| Report the new level only once the receipts are confirmed | A round trip more in the first save after each loss, and a new kind of entry in the record |
| Count spares that vote and hold nothing | It mends that seed, and no other case |
| Put the holders into each shard's trailer | A holder that keeps its files writes none |

It costs one synced file for each object and layout. The tests are `AbsentDisks.TheLevelThatARepairHasRaised...` and `SoDoesThatOfASave...`.
