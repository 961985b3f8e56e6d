# A cut that spreads

Older words here: a *watcher* is now an observer, the *watch* the failure detector, a *beat* a heartbeat, an *alarm* an alert, the *roll* the heartbeat vector,
a *dispute* a partial partition, a *claimant* a joiner, its *knock* a join request and its *sponsor* an introducer. To *press* or *nudge* is to probe, and *wary* is congested.

## The problem

On 1,000 machines, a cut of a tenth took over 4 s to reach them all. It cost 84 healthy ranks: 78 were evicted in disputes, and six were called *silent* though they were running.

The simulator shows both when each host stops sending across the cut at a moment of its own. These are 4,000 ranks on 1,000 hosts, with one seed for each row, before the cures.

| The cut spreads over | Healthy ranks evicted | Called silent, by a host among the tenth |
|---|--:|--:|
| 0.3 s | 0 | 0 |
| 1 s | 0 | 0 |
| 2 s | 0 | 163 |
| 5 s | 58 | 65 |

## Two defects

**A question that never got out was taken for one that nobody could answer.** A watcher stops hearing a rank, and soon afterwards goes mute. It still hears the majority, and hears that the
rank's host is alive. But nobody has heard it ask after that rank, so nobody speaks for it.

| Cure | |
|---|---|
| Every rank that misses somebody speaks up for itself, unasked | A cut of a tenth would add some 19 KB to each beat. |
| Leave every verdict on a single rank to its own host | Late, if the host dies just after the rank has stopped. |
| A mark on the question, to show that it has been round | A new field, and a delay before it can be trusted. |
| A host that is heard 1.4 s into the silence, and misses none of its own ranks, vouches for them | Chosen. Its ranks' complaints of each other already travel with the roll. |

On 100 hosts, the same 16 cuts had 67 such verdicts before and 3 after; 24 further cuts had none. In those three, the watcher's newest word of the host was just too old.

**Such verdicts should have died with their authors, but the launchers carried them out.** A launcher relays a verdict to the accused's launcher over TCP, which delivered it when the cut healed.
A relay now names the rank that heard the verdict, and is void where that rank is known to have failed. So the three that are left harm nobody. The `unheard-verdict` test killed a healthy rank before.
Some of the 78 evictions may have come this way too; their logs do not say.

## Evicting the hosts that explain the pairs

A pair that exchanges data and has been cut apart for 2.4 s must lose one of its ends, or the 3 s are broken. The old rule evicted the end that was in more broken pairs, each pair by itself.

`tests/membership/sim/large_losses.cc` reproduces the loss with a halo exchange running: every host stops sending across the cut at its own moment within 5 s, and spares take over.
These are 500 ranks on 125 hosts, of which 12 are cut off, adjacent in twelve runs and scattered in twelve. Each row adds to the one before.

| Rule | Healthy ranks lost in 24 runs | Runs that lost any |
|---|--:|--:|
| The end in more broken pairs | 81 | 14 |
| [Only pairs that exchange data](partial-partitions.md) evict | 42 | 8 |
| A greedy vertex cover of the broken pairs | 24 | 4 |
| Pairs that led to an eviction count for 7.5 s more | 29 | 5 |

The last rule does nothing here, or a little harm. It is for a slower cut, in which one host loses a peer every few seconds. An eviction ends its pair's reports, so each new pair looked alone,
and each lost its healthy end. `SlowlySpreadingCut` in the tests shows that: before, all three healthy hosts went, and now only the first does.

On 1,000 hosts, with one seed, a cut of 20 scattered hosts lost no healthy rank before or after. A cut of 100 adjacent hosts lost 48 under the first rule, 23 with the second, and 25 with all four.
So at that size the gain is all from the second rule, and the loss is halved but not cured.

At first every such pair was remembered, and gossiped. In the cut of 100 hosts that made the simulation much slower, and real heartbeats would have grown as much. Sixteen are now kept.

## What is not cured

Most of the traced losses were a single broken pair whose two ends were in no other, since a pair is reported only 0.9 s after it breaks. Nothing that has happened by the deadline tells the two apart.
The healthy end is then also the one that is dropping the packets. Probing random hosts from both ends would tell, but on a large network a new route is as silent as a cut one.
