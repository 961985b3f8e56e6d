# Messages of abandoned recoveries stayed in the mailbox

**Found by** the developers, who had listed it by `1ca4a8b`.

**How it showed.** K49, by reading: about 150 bytes for each child and failure, until at 64 MiB no message was taken.

**Cause.** A parent never learnt the tag of an attempt that only its child had made.

**Fix.** Each attempt begins with the children's lists of earlier tags. Those messages are discarded, as are all from replaced incarnations.

**Test.** `Recovery.LeavesNoMessageOfAnEarlierAttemptBehind`, in `tests/collective/unit`.

**Cost.** Two more messages up each edge of the tree, in each recovery. [Destroyed groups still leave records](destroyed-groups-leave-records.md).
