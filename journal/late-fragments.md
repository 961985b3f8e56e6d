# What to do about a late fragment

The timers below have been replaced by [one estimator](one-estimator.md); the three steps remain. *Calm* and *lossy weather* are now the loss rate, *patience* is the probe timeout,
an *echo* is a probe's acknowledgement, a *scout* is a probe on another path, a *repair* is a retransmission, to *dial* is to connect, and the *lease* is the hand-off delay.

## The problem

The job runs in lock-step, so one lost packet stops everyone. A strip is the last thing that its sender says for a while, so TCP
often has no later packet by which to notice the loss, and waits for its timer: 200 ms on most kernels. On sixteen machines, 1% loss
takes bare sockets from about 180 steps a second to 62.

The plan was to send a late fragment again on another path, within a budget. But on those machines the network is the limit, and
most late strips are only queueing. A copy of one makes the queue longer.

## The choice: probe first, copy last

A 64-byte frame on the *same* path is the later packet that TCP lacks. The far kernel acknowledges it selectively, and ours resends
exactly the lost packet, at once. So [loss recovery](../src/link/loss_recovery.h) climbs three steps: ask the kernel (`TCP_INFO`),
probe the path, and probe the other paths. It copies only when another path answers first, which shows that the peer is awake and
that this path is at fault.

Sixteen 2-core machines, 64 ranks, 1% real loss, six runs of 400 steps each, taking turns. The variants are in commit `e4b58fd`; these
runs used a slightly earlier form of it. "Short" is `TCP_RTO_MIN_US` at 5 ms.

| Design | Steps a second: median (range) | Probes | Bytes copied again |
|---|---|---|---|
| Bare sockets, CUBIC | 62 (53 to 68) | | |
| Bare sockets, CUBIC, short | 131 (80 to 148) | | |
| Ours, CUBIC, short | 141 (101 to 149) | 29,900 | 0.27% |
| Ours, BBR, short | 138 (102 to 152) | 28,200 | 0.18% |
| Ours, BBR | 130 (118 to 150) | 25,000 | 0.19% |
| Ours, CUBIC | 122 (78 to 147) | 25,800 | 0.28% |
| The same, probing every path at the first sign | 126 (89 to 138) | 60,700 | 2.65% |
| The same, probing at 0.7 round trips, not 1.25 | 127 (103 to 134) | 88,000 | 0.76% |
| The same, three paths | 129 (100 to 134) | 26,900 | 0.30% |
| The same, one path | 137 (114 to 153) | 25,700 | 0.24% |

Being more eager buys nothing there, and costs ten times the copies. On loopback at MTU 1,500 it did buy about 8% (345 against 317
steps a second), which we gave up.

**How many paths are worth their sockets?** For loss, one: the probes do the work, and a link dials another by itself when all that it
has are stuck for 40 ms. The default stays at two because a black-holed path is then survived without a dial, and a dial is what may
take seconds on a large network.

## Calm and lossy weather

On a network that loses nothing, lateness means a busy peer. A process therefore waits 12 ms before it asks, until one of its paths has
really had to resend something. For the next 5 s it waits only 1.25 round trips. A far path now [waits longer](cpu-limited-machines.md#the-choice) in calm weather.

On 300 1-core machines with no loss, we made two changes together: no probe while the kernel still reports progress, and the short
timeout only on a connection that has lost packets. Steps a second went from 42.9 and 41.9 to 46.6 and 51.9, probes from 140,000 to
78,000, and the slowest step from 1 s to under 0.5 s. Bare sockets did 55.3 and 57.0. We did not separate the two changes.

### Less eager still, across a slow network

A later series on sixteen machines at 1% loss gave only 0.85x of bare sockets with the short timeout, and Halyard was no faster with that option than
without. So the probes were doing the kernel's work over again. The variants are in commit `653f445`. Steps a second, median and range of four or five
runs, in two series on one set of machines, whose speed was falling:

| | First series | Second series |
|---|---|---|
| Bare sockets, short | 120 (111 to 131) | 108 (91 to 118) |
| Probe at 1.25 round trips | 101 (98 to 110) | |
| That, but never while the kernel reports progress | 106 (100 to 115) | |
| That at 1.25, with the short timeout from the start | 105 (93 to 106) | |
| The short timeout from the start; probe at 2 round trips, and 12 ms at least | 108 (106 to 118) | |
| Probe at 2 round trips, and 8 ms at least | 114 (113 to 115) | 97 (85 to 100) |
| **Probe at 2 round trips, and 4 ms at least** | | 104 (98 to 106) |
| Without the short timeout: at 1.25 | 105 (99 to 110) | 99 (87 to 103) |
| Without the short timeout: at 2, and 4 ms | | 96 (90 to 110) |

The two series disagree about 8 ms, so the gain is probably 5 to 10%, and not surely. We kept 4 ms, for paths whose round trip is over 1 ms. That alone
seemed to slow loopback under 1% loss (median 1,570 against 1,800, with ranges that overlap), where a busy peer can stretch a round trip as far. So the path's
quickest round trip must also be over 0.1 ms.

After a third set of machines we went to 8 ms. The variants are in commit `612dd23`; five runs each, in shuffled order. The gain in speed is within the
noise, but the probes are a quarter as many, and the machines send 5% fewer packets. 12 ms was as good, but is over two steps at 200 a second.

| Least wait before a probe | Steps a second | Probes | Packets from a machine |
|---|---|---|---|
| Bare sockets, CUBIC, short | 205 (177 to 215) | | 27,800 |
| 4 ms | 191 (184 to 202) | 17,300 | 34,800 |
| **8 ms** | 188 (151 to 204) | 4,400 | 33,000 |
| 8 ms, short from the start | 195 (188 to 200) | 4,200 | 33,000 |
| 12 ms | 200 (185 to 209) | 1,600 | 32,600 |
| 4 ms, without the short timeout | 191 (176 to 206) | 16,800 | 34,600 |
| 8 ms, without the short timeout | 195 (188 to 204) | 4,500 | 32,900 |

In the series before that one, with no yield in the wait, 4 ms made 199 (184 to 211), and 8 ms with the short timeout from the start 206 (203 to 210).
Staying on CUBIC under loss made 181 (166 to 202), and a long lease 203 (180 to 207).

### The stalls that were left

On loopback at 1% loss we had become 10% slower than our first exchange, and switching off each later change had shown nothing. A histogram of the steps did: a sixth of the time was in steps of
over 4 ms. So we printed the kernel's state for every path whenever a fragment was that late, and found four causes.

- **Each process began in calm weather,** and learnt otherwise by stalling for 12 ms, up to three times. Now it is wary for the first 100 ms after its first strip.
- **TCP's smoothed round trip reached 13 ms,** on a network of 7 µs, since it counts delayed acknowledgements and a peer's time to read. It is now capped by the quickest round trip.
- **A spare path still had the 200 ms timeout** when it was needed, having carried too little to lose anything. The first exchange gave every path the short one, which is probably the 10%. Now one near path's losses tune them all.
- **A lost repair, with no other path answering,** waited 40 ms for a new dial. Now the fifth probe dials.

The variants are in commit `e85754f`. 27 ranks, six runs in turn; each line adds to the one above.

| | Steps/s | A run's slowest step, median, ms |
|---|---|---|
| Bare sockets, short | 703 (627 to 772) | 46 |
| As it was | 1,344 (1,310 to 1,496) | 45 |
| Wary at first | 1,525 (1,351 to 1,727) | 24 |
| The cap | 1,585 (1,477 to 1,749) | 50 |
| A [home core](binding.md#a-home-core-without-pinning) while frames flow too | 1,643 (1,363 to 1,717) | 44 |
| Every path tuned | 1,718 (1,495 to 1,738) | 13 |
| The early dial | 1,689 (1,480 to 1,757) | 13 |

The early dial is for kernels with no short timeout. Without that option it gave 1,413 against 1,259, on a noisy machine where the ranges overlapped. The final form made 1,687 against 1,392, and 1,329 against 1,194 with
uneven, shuffled ranks. At MTU 1,500 nothing changed. The same logs showed that a loss in calm weather cost 24 ms and not 12, because progress since a look long ago passed for progress now. That is mended for near paths.

Not kept: staying on CUBIC (the same here, and 349 against 473 at MTU 1,500); staying awake for 10 ms; a least patience of 50 or 400 µs; no probe while the path moves; and taking the first repair for lossy weather,
which left as many steps late at 0.1% loss and cost a crowded job 7%. Bursts of 4 to 8 ms steps remain, in which a peer does not run at all; we do not know why.

## A loss while everyone computes

At 200 steps a second, with 3 ms of compute and `drop=0.001`, one step in seven loses a strip, and a step has 1 ms to spare. Up to a quarter of the steps
were late. A repair took over 6 ms, for two reasons that fed each other. With every core computing, the background thread waited out the program's
turn. And that wait went into the time of each echo, from which the link set both when to probe and how long to allow for reordering.

The variants are in commit `c31b121`. 27 ranks on 27 cores, three runs of 800 steps; each line adds to the one above.

| | Late steps | p99 of the exchange, ms |
|---|---|---|
| As it was | 20, 10, 76 | 3.7, 3.8, 3.9 |
| Believe an echo at once, unless a copy has lately been needless; the mended lease; no copy in the impairment | 3, 9, 4 | 3.4, 3.5, 3.5 |
| Probe first within 0.7 ms of the quickest echo | 1, 0, 3 | 2.8, 2.8, 2.4 |
| **Ask the kernel for short turns for the background thread** | 0, 0, 7 | 0.9, 0.8, 0.6 |
| With no loss | 0, 0, 0 | 0.7, 0.7, 0.7 |

Three longer runs of the last design had 0, 1 and 0 late steps in 2,000, and three others 0, 3 and 3 in 1,000. With all 32 cores to use there were none.
Under `jitter=2ms` it costs 4% (362 steps a second against 377, medians of three). On a machine whose host was taking its cores away, every variant had
runs with most of their steps late, and a lease of 0.3 ms was worse in every run: there is little time to spare for more wake-ups.

We also designed, and did not build, a marker sent with each strip, so that the receiver would notice the loss and nobody need probe. A lost marker still
needs the timer, so the probes could not have been dropped; and no real network would drop a strip and deliver its marker.

## Congestion control

With no loss CUBIC was ahead of BBR on the sixteen machines (163 against 143 steps a second, medians of five, with ranges that overlap),
and used a quarter less CPU: BBR's pacing splits a strip and sets a timer for the second half. With 1% loss at MTU 1,500 on loopback,
BBR was ahead (474 against 377). So where BBR is the machine's default, a connection starts on CUBIC and goes back to BBR once it
has lost packets, except [behind a full link](overload.md). Any other default is left alone.

## Wrong guesses

- That the second path would be what beats bare sockets under loss. It is the probe.
- That any retransmit by the kernel means loss. With no loss at all, over 95% of them were tail probes that the far end reported as
  duplicates, and they kept every process in lossy weather. Counting only those not so reported, against a high-water mark, took probes
  from about 15,000 in 400 steps to 3,000 in 300.
- That the algorithm can be changed on an open connection. Going from BBR to CUBIC after connecting cut a crowded exchange from 375
  steps a second to 225, probably because the pacing stays on. It must be chosen before `connect`.
- That silence on the data paths means a cut. Under heavy overload a peer's agent can go without a core for seconds while its heartbeats
  flow, and it was evicted. A stall now counts only from when the peer's *kernel* last answered.
- That a path probed only as a scout needs no timer. The simulator found the hang.
