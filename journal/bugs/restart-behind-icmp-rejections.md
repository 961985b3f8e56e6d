# An Open MPI job stood still after a restart behind a rejecting firewall

**Found by** CI, in `pmi.RejectedCalls`. Two of three hosts reject each other's TCP by ICMP. The cut is found and the job restarts, but then nothing is heard until the test gives up after 60 s.
It repeated in 4 of 48 runs, 8 at once on 12 cores. With resets in place of ICMP, none of 48 failed.

**Cause.** MPI's call was rejected, which leaves no socket to watch, and Open MPI then waits for ever. The launcher notices the failed call, and tries the other launchers itself until one has rejected it for 4 s.
But a trial whose call had no answer for 4 s was dropped, as if that host were well, and only another failed call would have begun a new one. Linux sends a host about one ICMP rejection a second, and the last incarnation's traffic used those up.
We caught the stall twice in 66 runs. In the one that we read through, no socket of MPI's was left between the two hosts, nor any trial, and the rejecting host had held back 514 messages. Resets have no such limit.

**Fix.** Silence clears nobody. Such a trial goes to the back of the queue, and keeps the rejections that it has counted. Silence still adds nothing to them, so a full link is no cut.
A rejection that came between two looks at a call was also taken for an answer, which we found by reading.

**Test.** `pmi.RejectedCalls` has the case again, unchanged. It stalled in none of 56 runs, eight at once on four cores, which alone would be weak evidence. `RejectionWatch` in `launch` has a port that is silent and then rejects, and fails without the fix.

**Cost.** A launcher that has once seen a failed call goes on calling a silent host every 4 s, until it answers or the incarnation ends.
