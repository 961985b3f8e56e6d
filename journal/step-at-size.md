# A step on real machines

## The questions for real machines

Imitated hosts share one memory bus and have no tunnel, so they say little about where a small machine's time goes. We ask on 27 two-core machines, and on 216 only what depends on size.

1. How far are the wavefield and the solver from bare sockets now, and which part takes the rest of a machine's time?
2. Does `--interleave` gain what [the model](lock-step.md) says?
3. What does 1% loss cost on sixteen machines?
4. On 216: the same ratios, the cost of a save, a cut of 3 s between two neighbours, and the share of the steps that is left when a host is lost each minute.
5. On six: does a job resume from its latest reported save after every machine has lost power? One machine cannot drop unsynced writes.
6. On 300, where this network's routes go cold: do the cheaper saves and the sample of voters hold up, and does a run through faults give the calm checksum?

Every machine has two cores and four ranks. Systems ran in turn, for 300 to 800 steps after a warm-up. The floor is bare sockets with CUBIC; under loss it has a 5 ms retransmit timeout.
Halyard writes and checks every byte, and the floor one word in 4 KiB. No byte was wrong. **One machine's rate moved by a third within a minute,** so compare only within a table, and trust only large gaps.

## Where a machine's time goes

| 27 machines, steps a second | Runs | Busy ms for a machine's step |
|---|---|--:|
| The floor | 97, 104, 115, 117, 117, 117, 131 | 7.9 |
| The floor with 20 KiB strips: a codec that cost nothing | 133, 166, 182, 220 | 3.6 |
| The floor with 4 KiB | 187, 224, 234, 253 | 2.8 |
| **A wavefield** | 122, 143, 148, 149, 154, 231 | 6.6 |
| The same at d20d084 | 127 | 6.9 |
| Halyard, stamped strips of 20 KiB | 151, 177, 187 | 4.6 |

In a profile of the wavefield, a machine was idle for 55% of the time. Of the rest, the tunnel took 45%, the library 24% (over half of it the codec), the ranks' system calls 20%, and the benchmark's own waves 7%.
A machine sent 16 strips, 1.1 heartbeats and 0.3 other packets in a step, so there are no packets left to save.

**Idle time is not free here.** We guessed that waking a halted virtual core was the cost, and kept both cores awake with spinners of the lowest priority. The wavefield fell from 231 and 149 steps a second to 112 and 116, and stamped strips from 177 and 187 to 125 and 128.
The machines' hosts ration processor time. So waits should go on sleeping at once.

## 216 machines

This set was far more overcommitted than the one on which d20d084 made 110 steps a second. In one run a machine lost a median of 15% of its cores' time to other tenants, and the worst lost 58%.

| Steps a second | Runs | p99, ms | Busy ms for a step |
|---|---|--:|--:|
| The floor; with BBR | 32, 38; 28, 35 | 112 to 146 | 14 |
| The floor with 20 KiB strips | 59, 65 | 71 to 79 | 6.9 |
| The floor with 4 KiB | 64, 72 | 68 to 80 | 4.8 |
| **A wavefield** | 38, 49, 50, 52, 53 | 71 to 137 | 11 |
| The same at d20d084 | 34, 44 | 91 to 125 | |
| `halyard-seismic` | 41, 46 | | |
| The same at d20d084 | 39, 43 | | |
| Its twin on MPICH | 32, 34 | | |
| Two shots interleaved, in all | 46, 54 | | |

The three solvers printed the same checksum. The time of a step follows the processor time of a machine, at about 1.5 ms for each, on top of 7 ms that even the smallest strips pay.
**A codec that cost nothing would make 1.8 times the floor,** and ours, with the checking of every byte, makes 1.45. Its histories are cold on such machines: a rank's step took 890 µs, against 490 on the 27.

The machine that led the launchers sent twice the packets of d20d084's first host, or 500 a second more than an ordinary one.

[That has since been cut](the-record.md#the-leaders-packets-at-rest).

## A quieter 216

These were 216 of 300 machines, on which other tenants took little. The rate still moved twofold in a quarter of an hour, and all systems moved together.

| Steps a second, in the order of the runs | Runs | Median | p99, ms |
|---|---|--:|--:|
| The floor | 95, 122, 105; 95, 113, 146; 88, 113, 141 | 113 | 30 to 42 |
| The floor with BBR | 83, 97, 102 | 97 | 43 |
| The floor with 20 KiB strips | 181, 195, 310; 150, 204, 231 | 200 | 22 |
| The floor with 4 KiB | 230, 283, 259; 221, 273, 350 | 266 | 15 to 22 |
| **A wavefield** | 187, 185, 155; 108, 143, 215; 86, 131, 174 | **155** | 14 to 32 |
| The same at d20d084, beside the first three | 158, 150, 158 | 158 | 20 to 24 |
| Halyard, stamped strips of 20 KiB, beside the last three | 137, 179, 198 | 179 | 22 |
| At 0.1% loss: the wavefield; the floor with a 5 ms timeout | 122, 83, 87; 62, 72, 55 | 87; 62 | 46; 79 |
| `halyard-seismic` | 107, 82; 102, 128, 104 | 104 | |
| Its twin on MPICH, beside the first two | 54, 57 | 56 | |
| Two shots interleaved, in all, likewise | 120, 105 | 113 | |
| `--exchange-every 2`, likewise | 54, 63 | 59 | |

Run by run, the wavefield made 0.98 to 1.96 of the floor, with a median of 1.27, and 0.49 to 0.81 of the floor with 4 KiB. By the medians it is 1.37 and 0.58, where the aims were 2 and 0.85. Beside d20d084 it made 0.98 to 1.23 times the steps.

The last three rounds divide the gap. From 113, fewer bytes alone would give 204. The library's own work leaves 179 of that, and coding, making and checking the strips leave 131.
That work is 350 µs for each rank, but four ranks share two cores, each step waits for it, and the slowest of 216 machines has half the usual speed. **A codec that cost nothing would give 1.8 times the floor, and 0.75 of the floor with 4 KiB.**
So neither aim can be met on these machines by a better codec alone.

The solver made 0.67 of the exchange by the medians, and 1.7 times its twin. Interleaving gained 1.2 times here, 1.15 on the crowded set and 1.24 on 27 machines, where the model said 1.6. The model's hosts are all alike, and we think that the slowest real one is simply busy.

At 0.1% loss the wavefield kept about 0.6 of its clean rate, and the floor 0.55, where the aim was 0.95. The job loses three or four strips in each step at this size, as sixteen machines do at 1%.

## 1% loss on sixteen machines

| Steps a second, as medians | First series, three runs | Second, four | Third, ten |
|---|--:|--:|--:|
| The floor; with BBR | 75; 80 | 82 | 103 |
| The floor with 20 KiB strips; with 4 KiB | 148; 140 | 128 | |
| **A wavefield** | 97 | 105 | 148 |
| The same at d20d084 | 102 | | |
| Halyard, stamped strips of 4 KiB | 148 | | |
| With Reno in place of BBR | | 122 | 135 |
| With probes 16 round trips later; and with Reno too | | 97; 100 | |

Halyard repairs a loss as fast as bare sockets do, since they are level with 4 KiB. Two or three strips of the job are lost in each step, and each holds its receiver for a step and a round trip. So even the smallest strips make under twice the floor.

- **Reno for strips of one packet** led by 13% over the first eleven pairs of runs, and we nearly kept it. Over ten more it lost by 9%.
- **Probes three round trips sooner** gave 105 against 110 over seven runs, with 13% more packets.
- **Each strip sent on both paths** would hide nearly every loss. But it doubles the packets, which by the first table costs what compression gained. It was not built.

## Does `auto` choose rightly?

We forced a trial in each epoch on the 27 machines, where compression gains 1.35 times. It won 58 of 60. With compression on in both halves, the first half of the first epoch was 8% to 20% slower, so the start is a little unfair to it.
One ordinary run of about twenty sent two fifths of its strips raw, while its machine lost 35% of its time. We changed nothing.

On a fast link (`bench/hosts 0 9 3 3`, 12,000 steps, four runs in turn on a quiet machine) `auto` made 2,582 to 2,710 steps a second, `off` 2,334 to 2,598, and `on` 1,180 to 1,602. `auto` cannot truly beat `off`, so that is the noise.

## Cuts and lost hosts

`halyard-seismic` ran with spares, and `bench/useful_steps.py` accounted for rank 0's time.

| | 24 machines | 216 |
|---|---|---|
| Steps a second between events | 133 to 176 | 37 to 40 |
| A cut of 3 s between two hosts: the longest five steps took | 0.37 to 0.38 s, four times | 0.46 and 0.31 s |
| A save cost | 0.20 s, before it was made cheaper | 0.21 ± 0.03 s, which is 8 steps |
| A host paused for good: standing still | 3.5 s | 4.1 s, three times |
| Three such losses in 224 s | | 85.5% useful: 2.4% saving, 5.5% standing still, 6.6% repeated |

At a loss each minute that would be 82.5%. No host was moved for being slow, and nothing restarted without a fault.

A host that was cut from four others, all near it in index, was evicted, because its relays were among the four. [Relays are now chosen far apart](relays.md).

### On 294 machines

There were 1,176 ranks and six spares, at 98 to 139 steps a second. Each run had 14,000 steps, and **both runs through faults gave the checksum of a run that saved nothing.** That run was itself [started again by a slow host's move](slow-hosts.md#a-move-that-threw-the-work-away).

| | |
|---|---|
| A save | 0.11 ± 0.01 s in one run (35 saves), and 0.07 ± 0.01 in the other (39) |
| A host paused for good | 3.6 s of standing still, twice |
| Those two losses in 144 s | 87.8% useful: 2.6% saving, 5.0% standing still, 4.6% repeated. At one a minute that would be 86%. |
| A killed rank | 0.4 s |
| A notice | 0.6 s, and no step repeated |
| A host at 56% of the usual speed was moved | 0.6 s, and no step repeated. It should have added 26% to the pace, and the launchers measured 12%. |
| 29 hosts cut off at once, with too few spares | 8.3 s. The job went on from its latest checkpoint with guests, at 45 steps a second. |

The sample of voters gave no false verdict. In the last case 5.4 s passed between the placement and the restore. Cold routes to the guests' new neighbours are the likely cause, but we did not trace it.

## Power lost on every machine

Twelve ranks on six machines saved every 30 steps to their own disks, which were capped at 20 MiB/s. A save took 0.8 s, so one was nearly always under way. Eight times, every machine lost its processes and its unsynced writes.
Six times the job resumed from the latest save that it had reported, and twice from the next. It ended with the calm run's checksum.
