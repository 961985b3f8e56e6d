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

**Open,** with no attempt yet. The files stay. A life of the simulator ends if it meets this.

| What happens | A possible fix | Expected failure |
|---|---|---|
| The whole job is killed after a drain, while the other disks have no room for a receipt. The next job asks for the drained machine. | A drain waits for the receipts | `known_bug.drain_with_no_receipt` |

**The simulator's own faults:**

| Fault | Change |
|---|---|
| It crashed a keeper before the others knew of the third, or of a lost one's successor | The margin goes by what every host knows |
| It went on when only hosts with notice were left | The life ends |
| The judge forbade one entry to repair a checkpoint onto the disks and commit the next in memory | It allows just that |
| It credited a program with the steps of other arguments | They count apart |
