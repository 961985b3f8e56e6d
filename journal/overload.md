# Offering a full link less

To *give way* is now to throttle, *wary* is the detector's congestion mode, *beats* are heartbeats, *pings* are reachability probes, and to *dial* is to connect.

## The problem

[Three](full-link.md) [rounds](full-link-starved.md) of [work](machine-pause.md) had taught the detector to bear a link that loses nine packets in ten. Healthy ranks were still lost
there, just after the link filled, and most of all if a machine paused then. The loss was the library's own doing.

All runs here are of the audit's load with 0.2% random loss: 64 ranks on 8 hosts and on 4 cores, with one host behind 30 Mbit/s and a queue of 100 packets.
Loss is that of a separate stream of small datagrams, which fare as beats and pings do.

## Who offers the bytes

| Mbit/s offered by that host | First 0.5 s | Second 2 to 3 | Seconds 12 to 20 |
|---|--:|--:|--:|
| Data | 2,238 | 481 | 153 |
| Pings and dials | 1 | 8 | 5 |
| Datagrams | 0.3 | 8 | 6 |

There are two causes. Any path that has lost packets [goes over to BBR](late-fragments.md#congestion-control), which does not slow down for loss. And when the
machine's own queue drops a burst, TCP keeps it as unsent, and offers all of it again at every write to that socket, however small.

## Options

Each was switched on from the start, for two runs.

| Lost on the way out, in % | Second 0 to 1 | 1 to 2 | 5 to 8 |
|---|---|---|---|
| As it was, in 24 runs | 85 to 97 | 76 to 93 | 66 to 80 |
| The kernel's long retransmit timeout | 85, 88 | 72, 73 | 70, 73 |
| No redials | 94, 97 | 77, 87 | 74, 78 |
| No probes after the third | 85, 86 | 78, 85 | 64, 65 |
| No redials, late probes or copies on a second path | 84, 89 | 81, 85 | 69, 75 |
| Never BBR | 73, 78 | 60, 70 | 32, 41 |
| No write to a socket that holds unsent bytes | 74, 76 | 61, 69 | 49, 54 |
| **The last two together** | 44, 65 | 34, 38 | 29, 34 |

A cap on the pacing rate added little to those two, and its delays cannot be called back. Both cost a sound network speed, so they need a trigger:

| Trigger | |
|---|---|
| The pings find the link full | Too late: 64 to 70% were still lost in the second second. A machine that stalls sets it off too. |
| A connection is stuck | Any slow peer sets it off. |
| Three are stuck, each with a long round trip and a gap in what has arrived | It took the full host 0.8 to 1.4 s, since so little of what it sends gets out. |
| The same, or with a burst that its own machine has dropped | Chosen. It takes 0.1 to 0.3 s, and makes the job [wary](full-link.md#a-full-link) too. |

A connection gives way only while it is stuck, so a false alarm ends with the stall that caused it.

## Numbers

| | Before | After |
|---|---|---|
| Lost on the way out: in the first second, the second, and from 5 to 8 s | about 90, 83 and 75% | 76, 50 and 38% |
| The same on the way in | about 47, 57 and 38% | 52, 41 and 28% |
| Longest run of 5 ms ticks with a loss one way or the other: median, and most | 70 and 185 | 41 and 98 |
| Fills that cost a rank | 2 of 24, of 12 s | 0 of 42, of 8 s |
| Pauses of a machine, 0.3 to 2 s after the fill, that cost ranks | 4 of 26 | 0 of 48 |
| Cuts of data between two hosts whose first answer took 3 s or more | 7 of 21, up to 4.4 s | 2 of 21, up to 4.0 s |
| Steps a second of a halo exchange across that link | 0.60 to 0.65 | 0.59 to 0.69 |

The pauses prove little by themselves. All four losses came in one batch of eight, and three of those pauses overran to 1.63 to 1.76 s.
`tests/audit/overload.py` is the test. With 24 ranks it lost 72 to 75% of its datagrams before, and loses 36 to 42%.

A halo exchange with 0 to 5% loss, in 12 runs with machines stalling for up to 1 s and 8 without, never set it off; at worst two connections overflowed at once.
With every link capped and queueing, and 1% loss, it was set off and the speed was the same. Forced on, with stalls and 1% loss, it made 45 to 86 steps a second
against 53 to 82, and sent 0.9 to 1.2% again, against 0.8 to 1.1%. The campaign's parts `faults`, `calm` and `black-hole` passed twice, each with 1,310 faults. The slowest answer took 2.72 s.

## What remains

- **The first second** still loses three quarters on the way out, and later a third is lost. Over a thousand sockets share the link, and TCP cannot go much slower.
- **No threshold of the detector could go,** since other programs can fill a link too, and they do not give way.
- **A cut of data is still answered late when the cores are overloaded too.** With 16 busy ranks on each core, a process sends each peer 15 to 50 pings a second, and needs 160.
  `tests/audit/full_link.py`, cut down to its cuts of a pair, failed there in all of 6 runs, with answers of up to 4.8 s. The old code failed there too,
  and twice gave no answer before the cut healed. With the new, one rank that was cut off recorded no answer, which was not traced. Cuts of everything were answered within 2.9 s.

## Wrong guesses

- That the library's own repairs were the load: the short timeout, the copies and the redials. Without them the link lost as much.
- That leaving BBR would be enough once the link had filled. The windows are large by then, and a burst that never leaves the machine draws no acknowledgement to shrink them.
- That late answers to cuts came from the loss. They come from pings that a starved process has no time to send.
