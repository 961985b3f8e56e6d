# An Open MPI job stood still after a restart behind a rejecting firewall

**Found by** CI, in `pmi.RejectedCalls`. Two of three hosts reject each other's TCP by ICMP. The cut is found and the job restarts, but then nothing is heard until the test gives up after 60 s.
It repeated in 4 of 48 runs, 8 at once on 12 cores. With resets in place of ICMP, none of 48 failed.

**Open.** The cause is not known, and no fix has been tried.

**Test.** `known_bug.pmi.RejectedByIcmp` is that case, unchanged. Since it allows the stall, CI would not notice if it became more frequent.
