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
| All three | 0.01 | 0.03 | 0.07 | 0.17 | 0.28 | 0.31 |
| **All three, with one path only once the usual step takes 23 ms** | 0.01 | **0.12** | **0.13** | **0.20** | 0.15 | 0.31 |

One path loses where the lead keeps changing, since TCP answers two strips in a row at once. We keep it for steps that are slow as a rule, because the host that sets such a pace is always behind.

**The price:** in a slow exchange, a dead path is left after up to 0.2 s in place of one step. None of this applies to near peers, where a packet is cheap. Under loss only the second change does, so a lossy job of slow steps still has most of these packets.

Not possible: making TCP wait longer. `TCP_DELACK_MAX_US` only shortens its 40 ms.

## The question for real machines

Do the packets go on real machines too, and does the rate follow? Steps are slow only if some machine is saturated. That happened in spells on 27, so we ask on 64, with eight ranks each.

These runs still kept to one path from a mean step of 16 ms. The machines' steps took 11 ms as a rule, and 15 with the stalls. None was saturated but in spells: the worst lost 35% of its time and was idle for 30%.

| Steps a second, in that second | 72 to 78 | 57 to 66 | 45 to 47 | 30 to 32 |
|---|---|---|---|---|
| The median machine's packets for 24 strips, as it was | 28.5 to 29.2 | 30.0 to 31.5 | 37.1 | 47.6 |
| With all three changes | 29.4, 30.1 | 33.3 to 34.1 | 35.5 | 38.9, 38.9, 40.1 |

Each figure is of one second, in four separate runs, and includes 3 to 8 heartbeats. **At the pace of the largest job a sixth of the packets go. At twice that pace we had added a tenth,** since stalls made the mean slow while the lead kept changing.
So one path now depends on the step without its stalls. That last change has run only on one machine.

**No gain in steps is shown.** In 43 rounds at about 65 steps a second, the three changes made 0.94 ± 0.08 of the old rate, and 0.97 ± 0.06 with [strips taken as they come](strips-as-they-come.md). That is the pace at which they added packets.
All heartbeats together are about as many packets as a slow step now saves, and [are worth 5%](where-the-time-goes.md).

| On those 64 machines, with 512 ranks, sealed | Aim, on 216 | Measured |
|---|--:|--:|
| An exact wavefield over the floor; 14 rounds | 1.6 | 1.56 ± 0.29 |
| Rounded, over the floor | 2 | 1.78 ± 0.29 |
| Rounded, over the floor with 4 KiB | 0.85 | 0.80 ± 0.11 |
| The solver's steps a second, in the order of the runs: new, old, the twin on MPICH, new | twice the twin's | 33, 45, 36, 29 |

The solver's runs came just after one machine had begun to lose two thirds of its time, and the old exchange had fallen from 69 steps a second to 30 within two seconds. So they show no lead and no loss. All four had the same checksum.

## What stands in the way

- **The floor with 4 KiB made only 2.24 ± 0.27 times the floor there.** So twice the floor needs rounded strips at 0.9 of it, and they take 600 µs of a rank against its 130: 210 in the codec, and the rest in the library, in larger packets, and in making and checking every byte.
- **A strip is a packet, and a packet is a chain of wake-ups** in the tunnel, which takes 41% to 49% of a machine's busy time. The codec takes 10% to 19%, and the cipher 2%. A codec that cost nothing would therefore gain a quarter at most.
- Only fewer packets than strips could gain more. [Batches for each host](host-batches.md) lost with four ranks on a host. With eight they would halve the packets of exact strips, and quarter those of rounded ones. They have not been tried there.
