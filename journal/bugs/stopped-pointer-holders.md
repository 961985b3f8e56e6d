# Each stopped rank with a pointer put the answer off by 10 ms

**Found by** a model tester of 3db911ab (the core), by reading. About 80 on one host would have passed the 3 s.

**Cause.** A failed writer gets 10 ms to give up its pointers before it is cut off. The heap's owner closed each guard, and waited, before it looked at the next verdict.

**Fix.** It closes the guards of all the verdicts that have come, and their times run together.

**Test.** `SharedSegment.WaitsOnlyOnceForManyWritersThatKeepTheirPointers`. It was not shown on real processes.

**Cost.** None.
