# Release 0.3 at full size

## The questions for real machines

[The last run at size](where-the-time-goes.md) had 3,920 ranks, and came before this round's changes to the data path, the coder of checkpoints and the set-up. Its checksums were compared only through two faults, and it tried neither packet loss nor fifty lost hosts.
One machine cannot hold 4,096 ranks of the solver, and a step, a save and a restart each wait for the slowest of hundreds. So we ask, of the released code:

1. With a host lost each minute, how much of the time is useful? How soon does the job step again after that, a killed rank, a notice, and fifty hosts at once? Is the **final** checksum a calm run's?
2. What do the exchange and the solver make beside 48d5a931 and the floor, in turn? And at 0.1% loss?
3. Where does the time go now?
4. On parts of the same machines: what does the solver make over its twin on MPICH, what is useful with four ranks on a host, and which is the largest job that holds 200 steps a second?

We ask for 572 two-core machines: 512 hosts of eight ranks, and sixty spares. Starting 1,000 would have left the budget eight minutes for all of this. The scripts are first tried on one machine, and then on a dozen.

**No more than 500 could be had.** So the 4,096 ranks ran on 490 hosts, eight or nine on each, and on 446 where fifty spares were needed. The code was d476b2f0, and the run took half an hour.
The table of stages and the run with fifty lost hosts had [marks](trials/stage-marks.patch). Everything else was the plain release build. [The full output](../bench/results/last-run-at-size.txt) has every stage, turn and checksum.

**These machines were far more crowded than the last set,** so the two sets cannot say what the round's changes gained. Only rows that took turns can.
Traffic passed through a tunnel on each machine's own cores. On unequal hosts the library cut the solver's grid 32x16x8, into blocks of as many cells as 64³.

| Other tenants' share of a machine's time | The median machine | 90% | The worst | Bare sockets: 64 KiB; 4 KiB |
|---|--:|--:|--:|--:|
| The last set | 2% | 15% to 17% | 56% | 36; 94 steps a second |
| This set | 6% to 10% | 34% to 44% | 76% | 18; 46 |

## The answers

**No answer was wrong, nothing hung, and no checkpoint was lost.** The run of 4,750 steps through six lost hosts ended with the calm run's checksum. So did that of 1,750 through a kill, a silent host, a notice and fifty hosts, and the one with four ranks on a host.
They also agreed at every 250th step. **Every aim for speed at full size was missed,** or lies within an interval too wide to tell.

| On 4,096 ranks | Aim | Measured |
|---|--:|--:|
| Useful time with a host lost each minute | 88% | **76%** |
| The same with four ranks on each of 216 hosts | 91% | 89.1% |
| A save costs; is committed after | 0.1; 0.6 s | 0.43 ± 0.14; 2.0 s |
| Stepping after a silent host | 3.4 s and the set-up | 4.9 to 6.9 s, and once 9.2. The set-up is 1 to 2 s. |
| After fifty, beyond one | 0.5 s | 2.5 s |
| After a killed rank; standing still at a notice | 1.3; 2 s | 4.0; 4.7 s |
| The exact exchange over the floor | 1.6 | 1.48 ± 0.96 |
| Rounded, over the floor; over the floor with 4 KiB | 2; 0.85 | 1.53 ± 0.54; 0.60 ± 0.21 |
| At 0.1% loss, of the clean rate | 0.85, on quiet machines | 0.79 ± 0.28 |
| The exchange; the solver, over 48d5a931 | | 0.96 ± 0.31; 1.00, from three runs each |
| The solver over its twin, on 216 hosts | 2 | 1.13, 1.15 |
| The largest job that holds 200 steps a second | | 8 machines, in one job of ten |

## Faults

A victim stopped all the job's processes for good. Seconds count from then until the last rank.

| | Its error | Stepping again | Of that, from `halyard_init` to the first step |
|---|--:|--:|--:|
| **Six hosts, a minute apart** | 2.83, 2.44, 2.47, 2.49, 2.61, 2.48 | 6.87, 5.26, 4.92, 5.03, 5.39, 5.47 | 1.7 to 2.4 |
| With marks, on 446 hosts: a killed rank | 0.29 | 3.96 | 2.9 |
| A silent host | **4.84** | 9.22 | 3.5 |
| A notice, which repeated no step | | 6.54, of which it stood still for 4.7, with its save | 2.1 |
| **Fifty hosts,** within 0.12 s | **3.23** | 7.80 | 3.9 |

- **The 3 s for an error were missed twice in eight silent faults,** by three hosts in all. The 4.84 s was one host with 76% of its time stolen, and the next had its error at 2.7 s. After the fifty, one took 3.03 s, and one with 43% stolen 3.23.
  That is the known failure on starved cores. No healthy host was blamed, and nothing restarted without a fault.
- **Fifty hosts still wait for a timer.** The checkpoint survived, every rank had joined after 3.9 s, against 3.0 to 4.5 after one host, and had its state by 5.4. But all then waited until 6.9 s for the former ranks to have gone, which took no time after one host.
  That is 4.6 s after the closing, so the planner fell back on its count from the survivors. The simulator shows how: [a host's verdict was still held](hosts-lost-together.md#a-verdict-that-is-held-is-neither-near-nor-told) when the programs exited. On quicker machines more of that wait would show.
- **A restart is the slowest machine's rounds.** After the kill, 0.6 s went on new processes, 0.5 on `halyard_init`, 1.4 on the example's set-up, 0.9 on the restore and 0.6 on the first step. The last machine at most stages had lost half of its time.
  So neither [the four rounds that went](fewer-rounds.md) nor the quicker layout can be seen here.
- **No slow host was moved,** though ten spares were free. By the table's sum, leaving out the worst ten would have gained 1%, and the worst fifty 13%.

| With a host lost each minute | Useful | Saving | Standing still | Repeated | A save costs |
|---|--:|--:|--:|--:|--:|
| **The whole run: 350 s, six losses** | **76.1%** | 4.2% | 8.1% | 11.7% | 0.43 ± 0.14 s |
| Its last 300 s, with five | 77.2% | 3.6% | 7.2% | 12.1% | 0.35 ± 0.12 s |
| The last set, 179 s | 84.3% | 4.1% | 6.3% | 5.3% | 0.25 ± 0.04 s |

A loss repeated 7 s of steps on average: saves were 6 to 12 s apart, and each took 2 s to be committed.

## Where the time goes

The last set's figures are in brackets. The limits are counted [as they were](where-the-time-goes.md#the-table), from this set's bare sockets and rounds. Those of a save and of the end are the last set's, doubled as the sockets' step was, and so only estimates.

| | Took | The limit | Over it | Half of the machines had finished at | 90% | The last |
|---|--:|--:|--:|--:|--:|--:|
| **The whole shot,** 1,250 calm steps | 71.9 s (55.2) | 45 s | 1.6 (2.2) | 71.83 s | 71.84 | 71.89 |
| Its start, until the first step | 3.1 s (2.5) | 1.1 s | 2.8 (2.5) | 2.96 s | 2.98 | 3.08 |
| Its end: summing the traces | 2.0 s (7.5) | 0.4 s | 5 (38) | | | |
| **A step of the exchange** | 49 ms (23) | 22 ms | 2.2 (2.2) | 288 ms | 453 | 627 |
| **A step of the solver** | 52 ms (35) | 35 ms | 1.5 (1.8) | 477 ms | 703 | 864 |
| A save, the median of 13: the snapshot | | | | 0 | 0.31 | 0.48 |
| The vote has ended | | | | 0.60 s | 0.63 | 0.80 |
| The shards are acknowledged | | | | 0.97 s | 1.20 | 1.69 |
| **It is known to be saved** | 1.96 s (1.15) | 0.7 s | 2.8 (3.3) | 1.76 s | 1.78 | 1.96 |
| **Stepping after a killed rank** | 3.96 s (1.98) | 0.7 s | 5.6 (4) | 3.43 s | 3.59 | 3.96 |
| **After a silent host,** the fourth of six | 5.39 s (4.23) | 3.4 s | 1.6 (1.2) | 5.10 s | 5.20 | 5.39 |
| After fifty at once | 7.80 s | 3.4 s | 2.3 | 7.34 s | 7.51 | 7.80 |

| One rank's step, ms | Typical | 90% | The slowest 1% | 0.1% |
|---|--:|--:|--:|--:|
| The exchange | 30 (18) | 116 (47) | 253 (84) | 417 (118) |
| The solver | 36 (28) | 103 (66) | 253 (139) | 530 (291) |

| A rank's step, on all but the worst tenth of the machines | The exchange | The solver |
|---|--:|--:|
| **Asleep, for a neighbour that had yet to send** | **92.3%** (91.8) | **88.1%** (89.3) |
| Asleep, for a strip that was in flight | 2.7% (2.3) | 2.1% (1.4) |
| Queued behind the machine's other threads | 3.3% (3.5) | 5.9% (5.1) |
| Running | 1.6% (2.4) | 3.6% (4.0) |

| The cores of the idlest 90% of the machines; and of the busiest 1% | Computing: user code | Sending: the kernel and interrupts | On disk | Stolen | Idle |
|---|--:|--:|--:|--:|--:|
| The start | 6%; 5% | 9%; 13% | 0 | 4%; 46% | 80%; 36% |
| The exchange | 6%; 4% | 12%; 11% | 0 | 12%; 68% | 70%; 18% |
| The solver | 13%; 11% | 12%; 14% | 0 | 9%; 61% | 66%; 14% |
| During a save | 13%; 13% | 15%; 19% | 0 | 8%; 54% | 65%; 14% |
| After a killed rank | 7%; 7% | 12%; 16% | 0 | 6%; 53% | 76%; 25% |
| After fifty hosts | 6%; 8% | 9%; 16% | 0 | 7%; 51% | 77%; 25% |

| The busy time of 33 profiled machines | The exchange | The solver |
|---|--:|--:|
| **Sending:** the tunnel, its kernel workers, and interrupts | 54% (49) | 35% (36) |
| The ranks' system calls | 17% (16) | 16% (14) |
| **Computing:** the stencil, or making and checking waves | 4% (6) | 24% (26) |
| The codec, copies and the cipher | 11% (14) | 13% (13) |
| The rest of the library, and its background threads | 12% (12) | 10% (10) |
| The launcher, and the measuring | 3% (3) | 2% (2) |

| The critical path | The exchange | The solver |
|---|--:|--:|
| Queued behind the machine's other threads | 37% (67) | 59% (73) |
| Running | 9% (13) | 13% (14) |
| Stolen while running | 4% (7) | 7% (6) |
| A strip in flight | 50% (12) | 21% (7) |
| The share of the worst machine; of the worst four | 28%; 72% (90; 99) | 47%; 73% (39; 88) |

**The last ones were again slower machines.** The worst four had 49% to 76% of their time stolen. "In flight" is whatever the ranks' clocks do not explain, so it includes a tunnel whose core has been taken away. The quickest strip between two machines took 1 ms.
The slowest machine of each moment was busy or stolen for 56 ms of the solver's step, which is the whole of it, and the median one for 13.5.
Only the shot's end has changed beyond doubt. The shares of a machine's own time are as they were.

## Rates

| The exchange, in turns of 30 steps | Steps a second | Over the floor | Over 48d5a931 | p99, ms | A rank's µs for a step |
|---|--:|--:|--:|--:|--:|
| **Eight rounds:** exact | 26.2 | 1.48 ± 0.96 | 0.96 ± 0.31 | 232 | 792 |
| Rounded to 15 bits | 27.2 | 1.53 ± 0.54 | 0.99 ± 0.24 | 263 | 712 |
| 48d5a931, which does not seal | 27.4 | 1.55 ± 0.70 | | 211 | 836 |
| The floor; with 4 KiB | 17.7; 45.5 | 1; 2.6 ± 1.6 | | 426; 137 | 432; 155 |
| **Eight rounds:** exact | 22.7 | | | 219 | 832 |
| The same with `--loss 0.001` | 18.0 | | | 283 | 1,058 |
| **The network loses 0.1%, five rounds:** exact | 22.2 | 1.47 ± 0.34 | 1.06 ± 0.16 | 255 | 1,008 |
| 48d5a931 | 21.0 | 1.38 ± 0.32 | | 304 | 1,031 |
| The floor with a short timeout | 15.2 | | | 375 | 457 |

The intervals are of 95%. We had planned for 14 rounds or more, and these machines gave eight. One stall of 2.3 s in the floor and one of 2.75 s under loss weigh on their rows. The exchange with marks made 20.6 by itself.

| The solver, 450 steps timed from step 180, in the order of the runs | New | Old | Old | New | New | Old | At 0.1% loss: new | Old |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Steps a second | 16.7 | 22.1 | 15.3 | 18.7 | 20.8 | 18.9 | 22.3 | 17.4 |
| From the last step until the checksum, s | 1.1 | 8.3 | 9.1 | 1.2 | 1.2 | 13.4 | 0.8 | 7.7 |
| The whole run, s | 32 | 41 | 47 | 30 | 27 | 46 | 27 | 44 |

All eight gave one checksum. The calm run of 4,750 steps made 18.4.

## On parts of the machines

These three ran side by side, with four ranks on each host.

**A host lost each minute, on 216.** The job made 37 steps a second, and so ended after two losses. The last rank had its error after 2.46 and 2.42 s, and stepped again after 3.92 and 3.64. A save cost 0.16 ± 0.03 s, and took 0.6 to 0.9.
Of the first 120 s, 89.1% was useful, and of all 141 s, 90.3%. That is lucky: both losses came just after a save, and repeated only 1.0 and 1.4 s. At the mean of half an interval and a save's time, about 3 s, it would be 86%.

**The twin, on another 216.** In the order of the runs, the solver made 36.2 steps a second, its twin on tuned MPICH 4.0 made 32.1 and 30.6, and the solver 35.3. The checksums were the same. The twin does not seal. It had not exited 6 s after its result, and was ended. A third pair did not fit in the time.

| Machines, in turns of 100 steps for 10 s | Exact, in each job | Rounded, the least and the most |
|--:|---|---|
| 2 | **401**, 171, 154 | 178 to 503 |
| 4 | **370, 367, 280**, 125 | 182 to 441 |
| 8 | **246**, 188, 179, 171, 161, 134, 133, 133, 106, 98 | 101 to 299 |
| 12 | 170, 152, 149, 128, 94, 92 | 86 to 193 |
| 18 | 102, 98, 92 | 120 to 144 |
| 27 | 117, 111, 100, 94 | 101 to 139 |
| 64; 125 | 70; 60 | 82; 80 |

## What stands in the way

| | The measurement |
|---|---|
| **The step: other tenants.** Every moment has a machine that is never idle, while the median one is idle for 70%. The library's own code is a sixth of the solver's busy time. | The critical path, and the profile. Strips of 4 KiB that nobody makes or codes gave only 46 steps a second. |
| **Rounding:** it takes a tenth off a rank's processor time, and nothing off a stolen core. | 1.04 ± 0.42 of the exact rate |
| **A restart:** each round waits twice for such a machine, and the example's set-up is its longest stage. | 1.1 to 2.0 s of set-up in the four marked restarts |
| **Many hosts at once:** the wait for ranks whose verdict no launcher was told. That is ours to fix. | 1.5 s, and more where restarts are quicker |
| **Useful time:** the standstill alone was 8%, and a save's cost sets the rest. | The table of faults |

This round's changes to the data path have paid for sealing, and no more: a rank takes 0.95 to 0.98 of the processor time that 48d5a931 takes unsealed.
Whether the cheaper saves and the shorter restart gain at size is still open. It needs both versions through the same faults on the same machines, in turn, for which this run had no time.

