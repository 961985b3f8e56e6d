# Two checkpoint tests took the pace of background saves for granted

**Found by** running the suites with [threads that stall at random](check-dies-of-its-own-signal.md).

**How it showed.** `checkpoint.Losses` said "0 from start, but 20 was saved", which reads as a lost checkpoint. In `checkpoint.Standing` a table was not restored after a move.

**Cause.** The first was the test's fault. Its rank was to die when it saw a count of two saves. Two saves can end between one look and the next, so in 3 runs of 300 with such stalls it saw one and then three, and nobody died.
The second never waited for its table's save, and a move at the first step could overtake it. It had not been reported as saved.

**Fix.** The rank dies when the count reaches or passes two, and 300 runs of 300 then restored from memory. The second test now waits for that save, which changes its workload.
What it had caught is real, and [is still open](move-at-the-first-call.md): a move does not wait for another object's save that is under way.
