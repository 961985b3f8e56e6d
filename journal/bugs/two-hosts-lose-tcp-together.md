# Two hosts that lose TCP together cost a healthy rank, again and again

**Found by** a tester of the fixes.

**Open.** A job of five hosts with two ranks each, and two spares, ran a plain checkpoint loop. Hosts 1 and 2 lost TCP to all the others but kept it to each other, and heartbeats passed.
In 12 of 34 runs the job did not run within 12 s of the cut (P45, P113). In those that were looked at, only host 0's ranks were evicted, up to three times, and once they were moved to each spare in turn.
The job went on when the cut healed, and no data was lost. It is no regression: an earlier build stood in 10 of 34 runs.

**Cause.** Host 0 has the root of the tree, so it is in two broken pairs, and hosts 1 and 2 are in one each. `PartitionReports::choose` therefore takes host 0.
[The pings to witnesses](host-that-passes-no-data.md) should overrule that, but they count only if all are lost, and each of the two hosts is a witness of the other.

**Test.** `known_bug.two_hosts_lose_tcp_together` shows the first wrong eviction in the simulator, on every run. The simulator has no TCP, so the test stands in for the pings of `src/detector/data_witnesses.cc`.
