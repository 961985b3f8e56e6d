# A cut in stages can cost the healthy end, and with it the majority

**Found by** the developers, who had listed it by `1ca4a8b`.

**Open,** in part. A pair that exchanges data and has been cut for 2.4 s must lose an end. If the rest of the cut comes after that, nothing has yet shown which end is being cut off (K87).
If the healthy end goes and the majority was bare, the job used to end, and sometimes still does. There are never two sides.

**Fixed: the cut is complete before the eviction.** The loser went by itself although the winner had been cut off for up to half a second. That side never heard of it, so neither side had a majority.
The loser now waits until the winner has been heard again, and otherwise evicts it. `OneSide.TheMajorityLosesNobodyIfACutIsCompletedJustBeforeItsEviction` shows it.

**Fixed: the evictions leave a tie,** as the loss of one host of a bare majority does if the hosts are equal. The evicted process's vote now counts for that much: it [names the other end's host](../membership-heartbeat-vector.md#one-side), whose side loses a tie
until the rank's replacement has a vote. `OneSide.ABareMajorityGoesOn*` show it, and `Quorum.IsNeverOnBothSidesOfACut` checks it for every belief of each side.

**Fixed: a host that goes deaf.** It went on being heard, so nothing showed against it until its reports did, 0.9 s later. It now reports at 0.4 s that its observers leave it no majority. `HostThatGoesDeafInStages.*` shows it.

In the simulator, the largest minority was cut off in two stages, 0 to 3 s apart in steps of 50 ms, in seven shapes of 3 to 35 hosts and with three patterns of traffic.
No side went on in 388 of those 1,281 runs before, and in none now. The minority went on in 49, all after evictions had made it the majority of the living.
`tests/faults/run.py cut-in-stages` does the same on real processes. The ranks are idle, so their silence began up to 0.6 s before the first stage.

| Hosts, ranks | The majority did not go on before, at gaps of | Now | It loses ranks from |
|---|---|---|---|
| 3, 5 | 1.5 to 2.1 s | 1.85 to 2.1 s | 1.85 s |
| 3, 6 | not measured | none | 1.9 s |
| 5, 5 | 1.75 to 2.25 s | none | 2.4 s |
| 35, 35 | 1.5 to 2.25 s | the job never ended, in eight runs; which side went on was not recorded | 2 s |

**Cost.** If only the loser needs the pair, its eviction comes about 0.1 s later, and 0.3 s on 1,000 hosts. If the winner is cut off meanwhile, the verdict comes 0.5 s after that, which on 35 simulated hosts was up to 3.0 s after the first stage.
A standing has four more bytes.

**What is left** is evictions that take more than the majority's margin, followed by the rest of the cut before they have been replaced. `known_bug.healthy_end_is_evicted` shows it.

- If the first hosts have heard of the evictions, they are the majority of the living, and go on, though the launchers' majority is elsewhere and nobody is replaced. They cannot tell this from the crash of the others, which they
  [are promised to survive](../../docs/promises.md).
- If the cut comes while that news is on its way, neither side goes on. One side must win if the cut is early and the other if it is late, and no message can be known to have arrived last, so at some moment both must stop.

**An attempt.** Each evicted process's vote was counted in full: against the side with its rival, and for the other. That passed the known bug's test, but `Quorum.IsNeverOnBothSidesOfACut` then found two majorities on three hosts.
The rival's side can learn that the process has stopped and not why, as from a launcher's notice of its exit. It would be safe only if every process were known to have heard of the dispute beforehand, and would still break that promise.

[A healthy host also went on a cold network](witnesses-on-a-cold-network.md), which is fixed. Two seeds are tests. In `7024189` each end evicted the other, and in `7092540` loss made an uncut pair look broken. Both pass only because the timing has changed.

**With restarts it no longer decides anything,** since the keepers' majority restarts the world, whatever the ranks conclude. `cut-in-stages` was run with gaps of 1.85 to 3 s, on three hosts and on five, with relays and without.
The majority went on after one restart in all 32 runs. With relays, a first stage that they span evicts nobody. So what is open is a job without restarts, whose other groups may be stopped.
