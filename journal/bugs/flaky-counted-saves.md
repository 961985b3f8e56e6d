# Two checkpoint tests took the pace of background saves for granted

**Found by** running the suites with [threads that stall at random](check-dies-of-its-own-signal.md).

**How it showed.** `checkpoint.Losses` said "0 from start, but 20 was saved", which reads as a lost checkpoint. In `checkpoint.Standing` a table was not restored after a move.

**Cause.** The first was the test's fault. Its rank was to die when it saw a count of two saves. Two saves can end between one look and the next, so in 3 runs of 300 with such stalls it saw one and then three, and nobody died.
The second never waited for its table's save, and a move at the first step could overtake it. It had not been reported as saved.

**Fix.** The rank dies when the count reaches or passes two, and 300 runs of 300 then restored from memory. We first made the second test wait for its save, but what it had caught was real, so it is as it was.
A thread that stands still now says so only once its other objects' saves have ended. `test_the_move_waits_for_that_objects_save` shows that with a large table.
