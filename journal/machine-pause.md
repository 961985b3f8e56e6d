# A machine that pauses behind a full link

Older words here: a *watcher* is now an observer, the *watch* the failure detector, a *beat* a heartbeat, an *alarm* an alert, the *roll* the heartbeat vector,
a *dispute* a partial partition, a *claimant* a joiner, its *knock* a join request and its *sponsor* an introducer. To *press* or *nudge* is to probe, and *wary* is congested.

## The problem

A pause of 1.5 s is no failure, and neither is a full link. [Together they cost healthy ranks](full-link-starved.md#a-machine-that-pauses), if the pause
was of a whole machine, so that its kernel answered no pings. `tests/audit/paused.py` shows it: 8 hosts, one behind 30 Mbit/s and a queue of 100 packets. About half
of the pauses are of that host. Each verdict was made to print its grounds.

| What happened | Cure |
|---|---|
| A few pings had been lost, as is usual there, and the pause lost the rest. The verdict came during the pause, or just as it ended. Most were of this kind. | The agent says from when enough pings were lost. The peer must have been heard, by anyone, all through that spell. |
| The same with the probes that press a rank. | It must have been heard through 0.9 s of pressing. |
| Nobody had heard a rank for 0.8 s before its pause. | Its watchers nudge it as soon as one beat is lost. |
| The paused machine woke, and condemned a rank that it had missed before. Its question had never got out. | Its own absence is not counted as another host's silence. |

All four apply only while the job is [wary](full-link.md#a-full-link). Otherwise nothing is sent or awaited that was not before, but each datagram is 8 bytes longer.

## Options

| | |
|---|---|
| Ping at the full rate from the start, so that the evidence is fresh | The hundreds of short series would fill the link. A beat's nudges are far fewer: only fixed edges have them. |
| Never count what a pause loses | A cut and a pause would then be answered late on a sound network too. |
| Wait another 2.5 s after the pause | Later than need be, and time is no evidence: the count of lost pings would still include the pause's. |
| Count only what was lost while the peer was awake, when a link is full | Chosen. A late answer to three troubles at once is better than a false verdict from two. |

## Numbers

| Pauses that cost ranks | Before | After |
|---|---|---|
| 3 ranks on each host, on 4 cores | 13 of 60 | 0 of 60, and 0 of 70 on drafts |
| 8 ranks on each host, on 4 or 5 cores | 10 of 10 | 0 of 40, and 0 of 82 on drafts |
| The same on 2 cores | | 0 of 40 |
| 3 or 8 ranks, with the pause 0.5 to 2 s after the link fills | | **4 of 24** |

In two of those four the accuser was not yet wary. In the others it was by the time of the verdict, and a rank had gone unheard for 0.8 s or more before the pause.
Being wary at the first lost packet might cure them, but healthy large jobs lose packets too. It was [done later](overload.md), on better evidence.

| Slowest answer behind a full link | Before | After |
|---|---|---|
| 25 cuts of everything between two hosts | 2.51 s | 2.48 s |
| 25 cuts of data alone | 2.70 s | 2.70 s |
| `tests/audit/full_link.py`, 13 faults each with 12 and 24 ranks | | 2.60 s |
| The same with 64 ranks | | **3.48 s**, for one cut of data |
| Ten more such cuts with 64 ranks | 2.32 s | 2.50 s |

The late one was the [known case](../docs/semantics.md#conditions) of a sender that is cut from eight ranks and cannot send its pings in time. Waiting for word of the peer
added at most 0.02 to 0.18 s to its verdicts. The judge found nothing else in those runs, except in the last: **one healthy rank was lost** with no cut and no pause, a few seconds after
the link had filled, to a whole run of lost pings. The rule from before would have given that verdict too, but nudges add to the load. So the link was filled for 7 s, 28 times,
with 64 ranks and no fault. Neither the old code nor the new lost a rank, and with both the queue dropped 62% on the way in.

A cut together with a pause was timed only in the simulator, whose test allows 2 s from the pause's end.

The campaign's parts `faults`, `calm` and `black-hole` passed, with 1,314 faults and a slowest answer of 2.70 s. So did 16,000 seeds of the simulator, and 3,000 on a draft that was always wary.

## Wrong guesses

- That only the neighbours of whoever finds the link full need be wary. In the simulator an accuser missed the few datagrams that said so, and in a large job most accusers
  are nobody's neighbour there. So the whole job is told.
- That a rank whose frames still come needs no nudge. The roll tells only of datagrams, so the others still took it for silent.
- That each pressed edge could have a timer of its own. A deaf host would then wake its watch tens of thousands of times a second. It was taken out before it was measured.
