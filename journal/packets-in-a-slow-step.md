# The packets of a slow step

## The problem

On [490 machines](where-the-time-goes.md) the pace is the processor time of the busiest, and half of that is its tunnel's. A machine sent 40 packets for its 24 strips. On 27 machines at 100 steps a second, nearly all packets had been strips.

We counted them by their call stacks (`perf record -g -e net:net_dev_queue`), for one second on three of 27 machines with eight ranks each, in a spell of 37 steps a second.

| Sent by | Packets |
|---|---|
| Strips | 888, 924, 906 |
| Heartbeats | 244, 248, 242 |
| TCP, acknowledging at a read | 187, 214, 208 |
| TCP, acknowledging by its timer | 110, 68, 67 |
| The link's acknowledgements and probes, and the launcher | 50, 105, 132 |

**So a slow step makes itself slower.** TCP and the link both hold an acknowledgement for 40 ms, and all our tuning was done at steps of 5 to 10 ms. There were three causes.

1. Strips take two paths in turn, so that two never follow each other on one. But the strip of a peer that is ahead then waits two steps for the next packet on its path.
2. Once TCP's timer has had to acknowledge, TCP acknowledges at every read, until data happen to follow closely again.
3. The link's own timers sent acknowledgements and probes, and TCP acknowledged those too.

## Each change by itself

Five hosts of one rank, in `bench/box` with a round trip of 1.4 ms. A step's length is random, with a log-normal spread of 0.6. These are the packets beside each strip, by the sockets' own counts, in one run of 150 to 500 steps.
[A patch](trials/slow-step-switches.patch) has the switches. In this trial a step counted as slow from 13 ms.

| | One host is behind; steps of 10 ms | 18 | 30 | 50 | All are as uneven; about 18 | 30 |
|---|--:|--:|--:|--:|--:|--:|
| As it was | 0.01 | 0.22 | 0.57 | 0.98 | 0.12 | 0.53 |
| Slow steps keep to one path | 0.01 | 0.06 | 0.25 | 0.71 | 0.30 | 0.43 |
| `TCP_QUICKACK` is cleared after a long pause | 0.00 | 0.14 | 0.42 | 0.95 | 0.09 | 0.38 |
| The link holds an acknowledgement for three steps | 0.01 | 0.22 | 0.44 | 0.49 | 0.09 | 0.43 |
| The last two | 0.01 | 0.13 | 0.30 | 0.45 | 0.07 | 0.25 |
| **All three** | 0.01 | **0.03** | **0.07** | **0.17** | 0.28 | 0.31 |

One path loses where the lead keeps changing, since TCP answers two strips in a row at once. We keep it, from 16 ms on, because the host that sets the pace is always behind.

**The price:** in a slow exchange, a dead path is left after up to 0.2 s in place of one step. None of this applies to near peers, where a packet is cheap. Under loss only the second change does, so a lossy job of slow steps still has most of these packets.

Not possible: making TCP wait longer. `TCP_DELACK_MAX_US` only shortens its 40 ms.

## The question for real machines

Do the packets go on real machines too, and does the rate follow? Steps are slow only if some machine is saturated. That happened in spells on 27, so we ask on 64, with eight ranks each.
