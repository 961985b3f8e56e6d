# A reduction whose buffers overlapped in part was wrong

**Found by** a tester of the clients, as a lead.

**How it showed.** `allreduce(a[:-1], out=a[1:])` gave a wrong sum in silence, for long arrays. So did C.

**Cause.** The result is written piece by piece, and landed on the first element of the next piece before that was read.

**Fix.** An input that overlaps the result, and is not the same buffer, is copied first.

**Test.** `Allreduce.IsRightIfItsBuffersOverlapInPart`. The like test of `halyard_allgather` passed already.

**Cost.** That copy.
