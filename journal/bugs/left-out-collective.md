# A member that never makes a collective call stays one call behind

**Found by:** not recorded.

**Removed** by [making a detected mistake final](../final-mistakes.md). `collective.LeftOut.ACallThatIsNeverMadeShiftsNoLaterOne` shows it. A skip among like calls causes no mismatch, and is [a stated limit](../../docs/semantics.md#conditions). The rest of this page tells how it stood before.

If a member's own code skips a collective call, its next one is a mismatch at every member, unless the two are alike. If the program goes on after that error, the member's later broadcasts
return `HALYARD_OK` with the data of the one before. Calls that reach the library and return early [are counted, and shift nothing](refused-collective.md).

**Why no fix is possible.** Member 0 calls a barrier and member 1 a broadcast. Both get `HALYARD_MISMATCH`, and both then call a broadcast. If member 1 had skipped the barrier, that is its second and member 0's
first. If member 0 had made the wrong call, or both are trying again, it is the same one. The calls and their arguments are the same in all three programs, and `group.h` promises the last two that a mismatch changes nothing.
Breaking the group at a mismatch would take that promise back, and would still miss a call that is skipped in a loop of like ones, which causes no mismatch at all.

The argument does not depend on which calls they are, or on how many mismatches there are in a row. Take any run of a program that skips a call. Another program makes just those calls, with the same bytes, and means each
member's nth to meet every other's nth. Its mismatches have changed nothing, and its other calls must succeed. The data cannot tell them apart either, as it does [for a refused exchange](refused-exchange.md): after a mismatch,
members may agree on any new call with any data. Nor can the places that the calls come from, or their times: the other program can be the very same code, written by someone who means its calls to meet as they do. What the library can do is done: the others' last call meets that member's `halyard_finalize`, and fails.

An exchange that a member skips shifts that object's exchanges in the same way. [One that it refuses](refused-exchange.md) is caught, unless its cells stay the same.

**The shift no longer outlives its incarnation.** That last error was not enough: a restart began its calls afresh, from a checkpoint that held the shifted results, and the job ended with 0.
Each save now compares how many collective calls its members have made on its group since their first step call, and fails if they differ. That costs two words in a round that the save had already. `checkpoint.SkippedCall` got a wrong sum with status 0 before.
The count first began with the group, and so failed a right program whose root broadcasts before its step call, and the others after theirs: `step-beside-a-broadcast-is-out-of-step`, by a model tester.
A group that several threads call is not compared, since those keep no step with the loop.

**Open.** Exchanges are not counted, since a member may rightly begin one on either side of its step call. Nor are the calls of other groups. `known_bug.checkpoint.SkippedCallOfAnotherGroup` shows the latter.
