# Two hosts that lose TCP together cost a healthy rank, again and again

**Found by** a tester of the fixes.

**Fixed** in most cases; see the end. A job of five hosts with two ranks each, and two spares, ran a plain checkpoint loop. Hosts 1 and 2 lost TCP to all the others but kept it to each other, and heartbeats passed.
In 12 of 34 runs the job did not run within 12 s of the cut (P45, P113). In those that were looked at, only host 0's ranks were evicted, up to three times, and once they were moved to each spare in turn.
The job went on when the cut healed, and no data was lost. It is no regression: an earlier build stood in 10 of 34 runs.

**Cause.** Host 0 has the root of the tree, so it is in two broken pairs, and hosts 1 and 2 are in one each. `PartitionReports::choose` therefore takes host 0.
[The pings to witnesses](host-that-passes-no-data.md) should overrule that, but they count only if all are lost, and each of the two hosts is a witness of the other.

**Test.** `CutOfData.TwoHostsThatLoseTheirDataTogetherAreTheOnesToGo` showed the first wrong eviction in the simulator, on every run. The simulator has no TCP, so the test stands in for the pings of `src/detector/data_witnesses.cc`.

**Two attempts,** both built and run, and neither kept.

1. An end of a stall also counted as having no data route if the hosts that it had lost, as witnesses or in broken pairs, left it no majority. A host that had itself reported having no majority did not count as lost.
2. The same, but that had to hold for 0.25 s more, and a host that had lost a rank did not count as lost either.

Both passed the known bug's test. With the second, the tester's case on real processes ran on in 12 of 12 runs, and just the ranks of hosts 1 and 2 were evicted. The membership and detector tests passed with it too,
but the simulator's seeds do not model these pings, and so say nothing about the new rule. The fault tests were not run.

So each rule was compared with the present one on the same 5,600 simulated cuts of data, with the test's stand-in for the pings. The jobs had 3 to 8, or 12, hosts of two ranks, with data in a star or a chain, and a random set of hosts was cut.
The table counts the runs in which a rank outside that set was evicted. In brackets are those that lost such a rank which the present rule keeps.

| The hosts that are cut | Runs | Present rule | First attempt | Second attempt |
|---|---|---|---|---|
| A minority, which keep each other | 634 | 132 | 78 (0) | 78 (0) |
| A minority, each from everyone, at once or within 1 s | 1,268 | 1 | 0 (0) | 0 (0) |
| A minority, each from about two thirds of the hosts | 634 | 115 | 88 (4) | 92 (4) |
| Half or more, which keep each other | 766 | 655 | 669 (152) | 669 (155) |
| Half or more, each from everyone, at once or within 1 s | 1,532 | 268 | 370 (104) | 269 (1) |
| Half or more, each from about two thirds of the hosts | 766 | 215 | 217 (60) | 208 (15) |

In the fourth row it is mostly right that the others go, since they are the smaller side.

**Why they were not kept.** The first plainly loses more healthy ranks where many hosts are cut. The second is better on the whole, but it too evicts healthy ranks that the present rule keeps, even when only a minority is at fault, and the new rule evicts whole machines.
There was no time left for anyone else to try to break it. It is also only part of a fix: three witnesses can seldom show that a majority is lost in a larger job. In the first row it took the wrong evictions from 51 to none on five and six hosts,
but only from 32 to 29 on seven, and it changed nothing on eight or twelve.

**A third attempt** had each end report *how many* witnesses it had lost, in the report that large networks use for [heartbeats](../spreading-cut.md). Either the present test of a clear lead then chose, or the end with
more broken pairs and lost witnesses together went. The table counts the runs that lost a rank of the majority, of 4,000 other simulated cuts, with data in a star, a chain or a tree.

| The minority's hosts | Runs | Present rule | A clear lead, with 3 witnesses | With 7 | The sum, with 3 | With 7 |
|---|---|---|---|---|---|---|
| Keep each other | 1,156 | 217 | 166 (0) | 190 (25) | 96 (6) | 48 (4) |
| Each lose about two thirds of the hosts | 591 | 124 | 98 (0) | 84 (2) | 63 (0) | 43 (0) |

Of the last column's 48, 41 had twelve hosts, where the observers are not the whole job. It is the best rule so far, and [the patch](../trials/counting-data-witnesses.patch) has it with the comparison: set `NEW=1`, and `W` to the number of witnesses.
It was not kept at first, because one lost witness then decides, and the stand-in's pings are never late or lost by chance. On real processes, two ends whose counts are changing could each evict the other.

**On real processes** that rule, with 7 witnesses, was run against the tester's cut: five hosts of two ranks in a loop of barriers, and several jobs on two cores.
The table counts the runs in which a healthy rank was evicted first, or within 0.5 s of the first.

| Random loss | Present rule | The sum |
|---|---|---|
| None | 10 of 10 | 0 of 10 |
| 3% | 10 of 10 | 0 of 10 |

**Fix.** That rule is now the one for jobs of up to 32 hosts. It passed 19,000 seeds of the simulators, and the tests of full links and short pauses. `faults.two_hosts_lose_data` has the tester's cut.
It decides only which end of a stall goes, and never whether one does. The loser's other ranks go with it, if its host has lost most hosts and the winner's has not.

**Cost.** Each end of a stall pings seven hosts in place of three, ten times a second. It pings none while a link is full.

**What is left.** The witnesses are a rank's observers, which in a job of over eight hosts can be mostly on the side that is cut. `known_bug.hosts_lose_tcp_together` shows such a case. It costs a restart.
