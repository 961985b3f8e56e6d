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

## What is not cured

A pair that has been cut apart for 2.4 s must lose one of its ends, or the 3 s are broken. The end that is in more disputes goes. A healthy host that makes the cut early has lost all its neighbours
in the tenth, while each of those has lost only it. Nothing that has happened yet tells this from a half-deaf host, which the contract wants evicted.
