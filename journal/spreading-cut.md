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

## A second design: witnesses

Most of the traced losses were a single broken pair whose two ends were in no other. A host has a dozen peers, a pair is reported 0.9 s after it breaks, and the report takes time to travel.
So the cover sees about 1.2 s of a 5 s cut, and one faulty host in 25 loses no second peer in that time. No rule can tell the two ends apart without more evidence.

But by then the faulty host has lost a third of the *job*, and the healthy one at most the 2% that are faulty.

| Option | |
|---|---|
| Report pairs after 0.44 s | On paper only. It leaves one faulty host in 125 alone with its first pair. |
| Keep routes to a few dozen more hosts warm all the time | On paper only. The evidence would be clean, but every healthy job would open four times the routes. |
| Probe 32 other hosts from each end, and count each that is missed as one more broken pair | One of 4,000 simulator seeds evicted a healthy rank. Its routes took 4 s to open, and that noise outweighed two real pairs. |
| **The same, but only to settle a close call, and only by a clear margin** | Chosen. If one end leads by two pairs, the cover decides as before. |

### Late answers that nobody had looked for

The simulator had counted only lost ranks. Once it timed each faulty host from its first broken pair, most runs were late too, by up to 1.8 s. An eviction needed the peer to be *alive* while it was probed,
and a silent verdict needs 2.3 s of *nobody* hearing it. A host that lost one peer, and everyone a second later, fell between the two. Now a stall of 2.5 s is enough by itself unless a link is congested,
since no short pause explains it. The end that has gone silent loses, and an end that hears no majority excludes itself.

### Numbers

`membership_sim losses spread=5000 spares=0`, with four ranks on each host. A run is *late* if any healthy rank hears of a faulty host more than 3 s after that host's first broken pair.

| Hosts, and cut off | Who drops packets, each from its own moment | Cover alone: seeds, runs that lost a healthy rank, late runs | Slowest, s | Now | Slowest, s |
|---|---|--:|--:|--:|--:|
| 128, 3 | the faulty hosts, both ways | 100, 0, 15 | 4.79 | 100, 0, 0 | 2.56 |
| | every host, outgoing | 100, 1, 31 | 3.78 | 100, 0, 0 | 2.61 |
| | every host, incoming | 100, 1, 2 | 3.96 | 100, 0, 0 | 2.55 |
| | every host, both ways | 100, 0, 45 | 4.34 | 100, 0, 0 | 2.61 |
| 125, 12 | every host, outgoing | 50, 7, 45 | 5.56 | 50, 0, 0 | 2.61 |
| 1,000, 20 | the faulty hosts, both ways | not run | | 100, 0, 0 | 2.59 |
| | every host, outgoing | 56, 2, 53 | 4.31 | 100, 0, 0 | 2.69 |
| | every host, incoming | not run | | 25, 0, 0 | 2.54 |
| | every host, both ways | not run | | 26, 0, 0 | 2.66 |

The faulty hosts themselves now learn that they are out within 2.8 s of their own moment; it was up to 4.8 s. The last two columns have both changes, and we did not measure either alone at these sizes.
With routes that take up to 3 s to open, 100 runs with 3 of 128 lost nobody. With 12 of 125, two of 25 runs lost a healthy host each, and were late.

## What is not cured

- A cut of 100 adjacent hosts in 1,000 was not measured again, because its one run did not finish in a quarter of an hour.
- A host that loses one peer and then goes mute can tell its own ranks that the peer was evicted. We tried having it read its own silence from other hosts' vectors, and evict itself. That cured the case, but
  one of 100,000 seeds (47076) then lost a healthy rank, probably because the faulty host was that rank's only remote observer. So it was not kept.
- Witnesses are probed over UDP and over new routes. A cut of TCP alone, or a network that takes over a second to open a route, leaves only the cover.
- A process that only waits has no stall. If its peer is cut from it and then from everyone, it is answered 2.3 s after the second cut. In the simulator every pair always has data in flight, so its runs do not show this.

## Wrong guesses

- That probing random hosts could not work, because a new route is as silent as a cut one. It is as silent at both ends, and [a thousand new pairs of real machines](cold-start.md) had answered within 0.1 s.
- That 4,000 seeds were enough. Four of 100,000 then evicted the wrong end. In three, one host was a majority by itself, so every other host seemed to have gone silent while a majority was heard.
  In the fourth, a job of twelve hosts had so few witnesses that slow routes decided it. Jobs of up to 32 hosts now have none.
