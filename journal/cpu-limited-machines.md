# A profile of machines whose processor time is rationed

The ten round trips chosen here have been replaced by [one estimator](one-estimator.md). *Calm* and *lossy weather* are now the loss rate, an *echo* is a probe's acknowledgement,
the *lease* is the hand-off delay, the *depot* is the staging buffer, and the *watch* is the failure detector.

## The problem

On one-core machines with four ranks each, the halo exchange made 0.85x of the floor, and [counting packets](counting-packets.md) had found no cure. Nobody had profiled it there.
Twenty-seven such machines showed the same gap as 360, and their runs varied by about 3% and not 10%.

## What the profile showed

The machines look 40% idle from inside, but their hosts counted 92% of a core for the median one and 98% for the busiest, with the work of carrying its packets. So whatever costs processor time costs steps.
The tunnel and the kernel's worker beside it take most of it, and they charge by the packet. The floor made 72 steps a second with strips of 60 KiB, which need two packets and
draw an acknowledgement, and 101 with strips of 56 KiB, which need one.

Machines stall for 20 to 50 ms, and a round trip is 3 to 10 ms. So every link's 12 ms timer woke its rank in most steps, and each stall drew probes, their echoes, and
acknowledgements that had waited 25 ms for a ride.

## What was tried

Two runs each, so trust the counts more than the rates. They are for one machine, in 300 steps. The variants are only bounds, and the last two come from a second series.

| | Steps a second | A rank's CPU µs a step | Packets | Probes in the job |
|---|---|---|---|---|
| Floor, CUBIC | 68, 67 | 267 | 14,000 | |
| As it was | 54, 53 | 566 | 16,600 | 6,400 |
| A lease of 100 ms, never shortened | 54, 57 | 532 | 16,600 | 7,400 |
| Never lossy weather | 54, 58 | 532 | 16,400 | 4,000 |
| That, with 100 ms for a probe and for an acknowledgement | 60, 61 | 445 | 15,700 | 900 |
| That, with the long lease and no yield before a sleep | 59, 60 | 434 | 15,800 | 1,100 |
| That, with the yield, and a tenth of the heartbeats | 61, 61 | 422 | 15,200 | 1,100 |
| Only the acknowledgement at 100 ms | 55, 54 | 530 | 16,100 | 5,300 |
| Only the probe at 50 ms | 57, 54 | 486 | 16,100 | 1,000 |

Also tried, with no gain beyond that of patience: one path; no probe while TCP has two packets out and so will probe by itself; timers rounded to 4 ms; and counting a
retransmit as a repair only at the next look, since the report of a duplicate comes a round trip after it.

## The choice

In calm weather, the first probe on a far path waits for ten round trips, within 12 and 80 ms, unless a quiet is waiting. An acknowledgement waits 40 ms for a ride.
Steps a second, as the median and range of seven runs in shuffled order. Under loss the floor has CUBIC and the short timeout.

| | Before | After | Floor |
|---|---|---|---|
| 27 one-core machines, no loss | 55 (53 to 57) | 58 (56 to 60) | 65 (62 to 68); with CUBIC, 69 (66 to 70) |
| The same, 0.1% loss | 52 (51 to 56) | 56 (53 to 60) | 66 (64 to 67) |
| 16 two-core machines, no loss | 126 (122 to 137) | 138 (127 to 150) | 146 (142 to 151) |
| The same, 0.1% loss | 119 (112 to 137) | 127 (108 to 143) | 138 (118 to 159) |
| The same, 1% loss | 111 (105 to 114) | 112 (99 to 124) | 116 (104 to 138) |

In the first row a rank's CPU fell from 561 to 480 µs a step, against the floor's 310, and the probes from 6,900 to 1,000.

**The price:** a process looks less often, so its first losses cost more and it learns of lossy weather later. At 1% loss, in runs of 4 s, the p99 of a step went from 32 ms to 48.
Longer runs were not made.

## What is left

Of 52,000 samples of nine machines, our threads have 9,300, where the floor has 5,900 of 53,700 and makes 13% more steps. Half of the difference is user code, and no function has a
large share: a rank is preempted for most packets, and we think that it comes back to cold caches. The watch thread and the background thread have about 360 samples each.

## Wrong guesses

- That setting timers is costly on a virtual machine. `timerfd_settime` has 107 of those samples.
- That the lease had collapsed. In one trace the background thread made a fifth of the reads, but keeping it out altogether gained little.
- That each half of a strip wakes its reader. Most strips are read whole.
- That the depot or the streamed copy had a part. The halo object lends its strips, and neither appears in the profile.
