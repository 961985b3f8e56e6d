# One estimate of round trip and loss

[Later work](packets-in-a-step.md) traced the misses below, lengthened the timeout for short fragments, and stopped counting a dead path as loss. [The latest results](lossy-networks.md) replace those here. Under light loss, strips now [wait for the next step](slowest-repair.md) before a probe.

## The problem

On sixteen machines at 1% loss the exchange made 0.82x to 0.88x the rate of bare sockets, with twice their p99. After 2,000 steps of warm-up most of that
gap was gone, so the fault was in noticing loss and not in repairing it.

- Each process waited ten round trips before a probe until it had seen three retransmissions, and it looked for them only when a fragment was already late.
- Each socket divided its retransmissions by all the packets of its life, so after a clean hour it needed minutes to shorten its timeout. It never undid that.
- A retransmission counted as loss until its duplicate was reported. On a clean link of 1 Gbit/s that drew up to 14 probes for each strip.
- Five formulas gave the probe timeout. `HALYARD_IMPAIR` had one of its own, and the simulator had no TCP, so no quick test could show any of this.
- The change from BBR to CUBIC was refused without root, and nobody was told.

[The three steps](late-fragments.md) of asking the kernel, probing and hedging were sound, and remain. [The protocol](#the-timers-in-version-02) has the design as it is now.

All figures are steps a second of `halyard bench halo`: 64 ranks on sixteen 2-core virtual machines, as the median of three to five runs in shuffled order, unless
they say otherwise. The machines differ between tables, and runs vary by 10% or more. Every run is in [bench/results/loss.jsonl](../bench/results/loss.jsonl).

## Which round trip

| Source | |
|---|---|
| TCP's smoothed time | It includes delayed acknowledgements: 5 ms on a path of 2 ms, and 13 ms on loopback. Three of the old formulas existed to cap it. |
| The time for a probe's answer | Exact, but there are samples only when something is late, so it is stale on a clean network and biased on a lossy one. Not built. |
| **Every acknowledgement, less the time that it was held** | As in RFC 9002. It costs two bytes of the header. It follows queues, so a slow link needs no rule of its own. |

The first version had no ceiling, and a test whose peer answered only when probed drove the estimate past a minute: each sample was the previous timeout and a little more.
Samples are now capped at the timeout in force, and the estimate at 200 ms above twice the path's minimum.

## Sharing what is learnt

A process sends about 500 strips a second, so alone it sees one loss in two seconds at 0.1%, and pays the long timeout for each that it has forgotten.

| Option | |
|---|---|
| Each socket alone | What we had. |
| Each process alone | With 27 ranks paced at 200 steps a second and 0.1% of frames dropped, 598 of 600 steps were late, against 88 with sharing (one run each). Flat out at 1% loss on loopback: 1,837 against 2,181. |
| Shared memory on each host | It needs the launcher's help, so jobs under MPI would lack it, and it does nothing with one rank on a host. Not built. |
| **Report the rate in every frame** | One byte. A process believes half of a report, so a warning fades with each hop and cannot keep itself alive. |

## When to probe under loss

Waiting a time *T* costs each strip about *T* times the loss rate, and the chance of a needless probe falls roughly as 1/*T*. So we first built the
timeout that minimises the sum: RFC 9002's, scaled by the inverse square root of the loss rate (`8a2a41a`). Sweeping the scale at 1% loss, with 32 KiB strips in one packet each:

| The timeout above the minimum round trip, as a share of RFC 9002's | 0.22 | 0.5 | 0.77 | 1.0 | 1.1 | 2.0 |
|---|---|---|---|---|---|---|
| First series; the old code made 189, with a p99 of 56 ms | 202 | 262 | | 261 | | 217 |
| Second series | | 263 | **275** | | 234 | |
| Probes for each strip | 0.69 | 0.27 | 0.14 | 0.08 | 0.09 | 0.03 |

The best scale at 1% made the timeout 2.5 times RFC 9002's at 0.1%. The paced job above then had 88 late steps, the old code 3, and a scale of 1.0 had 1. That job has a
deadline, which the sum ignores. So the best scale hardly depends on the loss rate, and the law gave way to a fixed number of deviations.

| Deviations above the smoothed round trip, at 1% loss | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| MTU 60,000, 32 KiB strips | 170 | 180 | **186** | |
| MTU 60,000, 64 KiB strips | | 102 | | 108 |
| MTU 1,500, 64 KiB strips; the old code made 58 | **67** | | 45 | |
| MTU 1,500, 32 KiB strips | **95** | | 86 | |

With small packets, a fifth to a third of the strips meet a loss, so the estimate is full of retransmission delays, and a probe is one packet beside 46. So the three deviations fall to one
as that share rises to a fifth (`89ee711`). That rule gives the best column of each row, but was not itself run on sixteen machines.

Two smaller choices:

- **The timeout runs from the newest fragment,** not the oldest, since on TCP the next strip does a probe's work. From the oldest: 180 against 262, with half as many probes again. On loopback they were equal.
- **A dead path counts as light loss.** Without loss the first probe waits 40 ms, where it used to wait 12. The two ends of a dead path could each pay that in turn, and the simulator
  showed a step of 110 ms. Now the first end's report shortens the other's timer. With real sockets the slowest step was 52 to 65 ms.

**The price:** the first loss after a quiet spell costs about 40 ms if no later strip exposes it, or 8 ms if a quiet is waiting.

## Congestion control, and the ordinary user

Any user may choose Reno. Without loss it made 188, CUBIC 202 and BBR 188, with ranges that all overlap; at an MTU of 1,500 and 0.1% loss, Reno made 83 and CUBIC 84. So where BBR is the default,
everyone now starts on Reno, and root's figures are an ordinary user's too.

| MTU 1,500 | Reno | BBR |
|---|---|---|
| 0.1% loss | **83**, p99 36 ms | 76, p99 73 ms |
| 1% loss | 29 | **66** |
| 1% loss, 32 KiB strips, no short retransmit timeout | 69 | **92** |

Hence the threshold of 0.4% for heavy loss. At an MTU of 60,000 the two were equal. A socket that has run BBR goes on pacing, so forgetting loss means replacing the socket.

For users who may not have BBR we tried sending half of each strip on each path, which doubles the window. On one machine, with a round trip of 2 ms, that took Reno from 50 and 55 to 58 and 56,
and BBR from 59 and 72 to 62 and 62, for twice the probes. It was not kept.

## Results

64 KiB strips, with every byte written and checked. The bare sockets stamp their strips, and have the best of the settings that we ran. The p99 is in brackets, in ms.
The rows for 1,500 and 9,000, and the one without the short timeout, were run as an ordinary user, but for the first figure of the last row.

| MTU | Loss | Bare sockets | Halyard | Ratio | Target |
|---|---|---|---|---|---|
| 60,000 | none | 199 (23); 137 (26) | 188 (25); 122 (30) | 0.94; 0.89 | |
| 60,000 | 1% | 169 (25); 117 (34) | 153 (29); 102 to 108 (34 to 38) | 0.91; 0.87 to 0.92 | 1: **missed**. The p99 is within 1.2. |
| 60,000 | 1%, no short timeout | 117 (34) | 105 (35) | 0.90 | 0.9 |
| 60,000 | none, 500 Mbit/s | 59 (29) | 59 (30), with 0.0007 probes for each strip | 1.0 | under 0.05 probes |
| 9,000 | none | 131 (35) | 104 (50) | 0.79 | 1: **missed** |
| 9,000 | 0.1% | 132 (34) | 107 (39) | 0.81 | 1: **missed** |
| 9,000 | 1% | 84 (87) | 91 (37); with neither BBR nor the short timeout, 87 (49) | 1.08 | 1 |
| 1,500 | none | 97 (30) | 97 (31) | 1.0 | 1.0 |
| 1,500 | 0.1% | 62 (40) | 76 (34) | 1.23 | 1.07 |
| 1,500 | 1% | 62 (83); 44 (75) | 66 (57); 67 (51) with one deviation | 1.06; 1.5 | 1.2: too noisy to say |

With 32 KiB strips, which is what compression leaves, 1% loss gave 1.6 times the bare sockets' rate at an MTU of 60,000, 1.9 times at 9,000, and 1.7 to 2.2 times at 1,500.

**The misses are mostly there without loss.** At 60,000 we built and measured strips both whole and halved, and each is about 0.9. At 9,000 one clean run with only 11 probes was as slow as the others,
so it is not loss recovery. A rank there spends 560 µs of CPU on a step against 365, part of it on writing and checking every byte. We did not trace the rest, and tried no second design for that MTU.

**Loss that comes and goes.** With 32 KiB strips the job made about 185 steps a second. When 1% loss began, it was at its steady 165 within a second or so, with one half-second at 120, and it was back within a second of the loss's end.
The clean spell before was 13 s. After five clean minutes on one machine with an emulated delay, there was no slow start either; that machine was busy, and the old code showed none there. Tuned sockets are gone after 7 to 9 s.

**On one machine,** as medians of four runs taken in turn with the code from before this rewrite, which also lacks the unrelated changes made meanwhile:

| | Bare sockets | Before | After |
|---|---|---|---|
| 27 ranks | 2,218 | 3,226 | 3,121 |
| 216 ranks; Open MPI's ob1 made 134 | 198 | 204 | 206 |
| 1% loss | 699 | 2,058 | 1,924 |
| 1% loss, MTU 1,500 | 358 | 454 | 440 |
| A quiet in each step | | 2,291 | 2,160 |
| CPU µs a step, paced | 345 | 402 | 391 |
| Late steps of 600, paced, with compute and 0.1% dropped | | 0, 0, 0, 0 | 2, 0, 5, 0 |

So 3 to 6% was lost in four of these. We did not find out whether to this change or to another.

## Wrong guesses

- That the probe timeout should follow the square root of the loss rate.
- That halving a strip should stop under loss, since it makes every loss a tail loss. With the new timers the two are equal: 153 against 145, and 102 against 108.
- That the short retransmit timeout matters most. Without it the exchange lost 0 to 13%; without hedging it lost 22% between machines and 59% on loopback.
- That one lifetime total of duplicates could be subtracted from one of retransmissions. A network that duplicates packets would then hide its losses, so a duplicate now cancels only a recent retransmission.

## The timers in version 0.2

[loss_recovery.h](../src/link/loss_recovery.h) has the steps for a late fragment. The other paths are probed from the second timeout, a new one is opened from the fifth, and a relay is called 0.2 s later.

If TCP is slowly delivering a fragment that is over 0.1 s old, steps 3 and 4 wait for three of its round trips, and no path that carries a part of it is closed as suspect.

A fragment is also sent again when its path closes. A link never gives up; only a verdict ends it.

Every timer follows from two estimates, after [RFC 9002](https://www.rfc-editor.org/rfc/rfc9002#section-5).

- **The round trip** to each peer, as a smoothed time *S* and a mean deviation *D*. Every acknowledgement gives a sample.
- **The loss rate,** one for the whole process. It counts TCP's retransmissions, except those that the peer reports as duplicates and those on a path that is reordering packets, and decays with a
  time constant of 1.5 s. Every frame carries it, and a process believes half of what a peer reports. So one process's loss warns its neighbours at once.
  It rises from zero only after 4 such retransmissions to a near peer or 1 to a far one, and after up to 32 where packets have lately been duplicated or overtaken.

| Loss rate | The first probe leaves after | Sockets |
|---|---|---|
| Under 0.012% | *S* + 4*D* + 40 ms; or + 8 ms, if an acknowledgement was asked for | Reno where BBR is the default; otherwise the default |
| Light | *S* + 3*D*; and 4 minimum round trips more if fragments are under three packets long, unless an acknowledgement was asked for | The same |
| Heavy: from 0.4%, until it is under 0.012% again | The same | BBR, and a minimum retransmit timeout of 5 ms, where the kernel allows them |

Where fragments are many packets long, so that many of them meet a loss, the timeout falls gradually to *S* + *D*. For a peer within 100 µs, while *S* is under 8 ms, it is at most 200 µs or *S*/4, whichever is longer, since *S* is then nearly all the time that the peer takes to read. Later probes back off by doubling, up to 200 ms. Sockets that were tuned for heavy loss are replaced about 10 s after its end. Each is closed only once a new one has opened.
[timeouts.h](../src/link/timeouts.h) is the whole table, and [thresholds.h](../src/link/thresholds.h) gives each constant's reason.

### What the kernel may refuse

`halyard info` says what this kernel grants this user. Nothing depends on any of it, but under heavy loss it is faster.

| Option | Needs | Without it |
|---|---|---|
| BBR | Root, or `bbr` in `net.ipv4.tcp_allowed_congestion_control`. A default other than CUBIC or BBR is left alone. | At 1% loss and an MTU of 1,500, 44 to 75% of the speed. No difference at an MTU of 60,000. |
| A short retransmit timeout | Linux 6.15. `HALYARD_SHORT_RTO=off` does without. | At 1% loss, up to 15% slower |
