# A new job refused a whole checkpoint, though it had the right disks

**Found by** 55,000 new seeds of the store's simulator, and 55,000 more between the fixes. No seed removed a file that was still wanted.

| Cause | Fix | Test in `History` |
|---|---|---|
| Until a rank had asked, each host numbered its receipts by its own clock and disk. A host that had left could outrank the copies that it had handed on. | The record has one number for them, above all that was found | `ADiskThatHasLeft...` |
| A receipt that found the disk full was written again only at the next change of the record | It is tried every 2 s | `AReceiptThatFoundNoRoom...` |
| A disk that had made room for the next checkpoint counted as absent, if no disk had a receipt for that one | A file of the next one shows that the disk is the same | `ADiskThatHasOnlyTheNext...` |
| A crashed host kept a copy, with its receipt, of a checkpoint that had no receipt of its own. The other copies had gone. | The receipts of the checkpoint before still give the quorum | `AStrayCopy...` |
| A spare was let go before it had searched its disk | It stays until then | `ASpareThatLeavesAtOnce...` |

**What stays.** If the whole job is killed after a drain, while the other disks still have no room for a receipt, the next job asks for the drained machine.

**The simulator's own faults** were 59 of the first 68 failures:

| Fault | Change |
|---|---|
| It cut hosts off from a new job that had yet to spread its checkpoint, beyond the level. The job went back a step, with its warning. | No such cut |
| It crashed a keeper before the others knew of the third | The margin goes by what every host knows |
| It went on when only hosts with notice were left | The life ends |
| The judge forbade one entry to repair a checkpoint onto the disks and commit the next in memory | It allows just that |
| It credited a program with the steps of other arguments | They count apart |
