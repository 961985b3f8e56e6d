# A get that a failed call had cancelled stopped a healthy group for good

**Found by** a model that read the journal of 3db911ab. It broke Apart.

**Cause.** A quiet or barrier that fails must give its buffers back within the 3 s, so after 100 ms it cancels the `_nbi` gets that living ranks have yet to answer.
Every later quiet that covered such a rank then failed, since it must not claim that the destination had been filled. So did each barrier of a group that had lost nobody.

**Fix.** The context keeps the destinations that were left unfilled. Once the program has fetched into all of them again, from the same rank, quiets succeed again.

Failing only one later quiet was rejected. It might be another thread's, and the get's owner would then read stale bytes after `HALYARD_OK`.

**Test.** `collective.Unreplaced.AFailedFreeDoesNotHideThatAReplyWasLost`, which now goes on to repeat the get a byte at a time. The first version of the fix missed such pieces, and strided gets, as a model tester saw by reading.

**Cost.** One load of a flag in each get.
