# Tidewater's size

## The question for real machines

What does the main job get on 1,000 two-core machines, spares included? [Runs on up to 300](step-at-size.md) cannot say, since each step waits for the slowest machine and each save for the slowest store.
One machine cannot hold 4,096 ranks of the solver. We ask for:

1. A wavefield's steps a second beside version 0.1, bare sockets, and bare sockets with 4 KiB strips, three times each in turn, and at 0.1% loss.
2. The time until the last rank has its error, and until the last steps again, after a kill, a pause, a cut and a notice.
3. The useful steps when a host is lost each minute, and whether the job outlives fifty hosts at once.
4. Whether anything restarts with no fault, and whether every run gives the calm checksum.

The script was first run on twelve namespaces.

**We asked for 1,000 machines, and no more than 500 could be had.** So each question is put twice to 500 two-core machines: with four ranks on each, as Tidewater has, and with all 4,096 ranks, at over twice that load.

Traffic passed through tunnels on the machines' own cores, and processors differed by up to a factor of two. The clocks agreed to about 0.1 s.

## Speed, on 490 machines

Each run timed 600 steps, and the systems took turns. Halyard wrote and checked every byte, and the floor one word in 4 KiB. None was wrong.
The floor needs equal hosts, so beside 4,096 ranks it ran 3,920, which favours it. It used CUBIC, since BBR made 39.

| Steps a second | 1,960 ranks | Median | 4,096 ranks | Median |
|---|---|--:|---|--:|
| **A wavefield** | 81, 66, 78 | **78** | 76, 44, 64 | **64** |
| Its p99, ms | 62, 118, 63 | | 54, 184, 93 | |
| Its p99.9, ms | 296, 253, 95 | | 95, 308, 144 | |
| The same at d20d084 | 82, 57, 58 | 58 | 42, 33, 50 | 42 |
| The floor | 66, 48, 57 | 57 | 36, 48, 43 | 43 |
| The floor with 4 KiB | 121, 98, 120 | 120 | 120, 104, 99 | 104 |

That is 1.37 and 1.49 times the floor, where the aim was 2, and 0.65 and 0.62 of the floor with 4 KiB, where it was 0.85.
With four ranks a machine, strips of 4 KiB that nobody makes, codes or checks give only 2.1 times the floor. Their median step takes 6 ms, and one in a hundred takes 40 to 65.
[The runs on 216 machines](step-at-size.md#a-quieter-216) divide the rest of the gap.

| At 0.1% loss | 1,960 ranks | 4,096 ranks |
|---|---|---|
| A wavefield | 76, 93, 81 | 70, 65, 78 |
| Clean runs between those | 62, 47, 67 | 51, 65 |
| The floor with a 5 ms timeout; with BBR too | 68, 59, 51; 55 | |

So loss cost nothing here, whereas on the quieter 216 it cost two fifths. We think that a repair of about 20 ms hides among stalls of 60.

## Faults

`halyard-seismic` had blocks of 64³ cells, and checkpoints in memory. Each victim noted the time, and then killed a rank, stopped all the job's processes, or dropped all its packets.
The figures are the seconds from then until the **last** rank, from every launcher's event log. The third column is from a second set of machines, on which the solver made half as many steps.

| | 1,728 ranks on 432 hosts | 4,096 on 440 | 1,728 on a crowded 432 | Aim |
|---|---|---|---|--:|
| Steps a second with no fault | 61 to 80 | 37 to 42 | 29, with saves | |
| The error, after a kill | 0.05 to 0.14 | 0.19, 0.20 | 0.11, 0.16 | 3 |
| After a pause or a cut | 2.18 to 2.37 | 2.38 to 2.88 | 2.49, 2.50 | 3 |
| After fifty cuts | 2.51 | **3.21** | 2.55 | 3 |
| Stepping, after a kill | 1.20, 1.23, 1.26 | 2.33, 2.92 | 2.61, 2.66 | 2.5 |
| After a pause or a cut | 4.00, 4.18, 4.19; once 8.04 | 4.83, 4.93, 5.10, 5.28, 5.36 | 5.04, 5.84 | 5 |
| After a notice, which repeated no step | 2.30, 2.77 | 4.47 | 4.97 | 3 |
| After fifty cuts, from the latest checkpoint | 8.45 | 9.56 | 8.80 | |
| A save costs | 0.09 ± 0.03 | 0.31 ± 0.05 | | 0.1 |
| Useful time with a host lost each minute | 88.8% of 120 s | 80.6% of 180 s | | 85% |
| Of the rest: saving; standing still; repeated | 2.3; 6.2; 2.7% | 4.3; 7.4; 7.7% | | |

Against separate runs that saved nothing, the useful steps were 103% and 79%. The first figure shows only how the machines drift.

**Nothing restarted without a fault,** in 25 minutes with 25 faults. All four runs through faults on the first set gave the calm checksum. The run on the second set, which had [the new table of endpoints](table-of-endpoints.md), reached its last step, but we took the logs away before it had printed its checksum.

- **The misses follow the load on a core, and not the size.** From `halyard_init` to the restore, which is the example's set-up and the fetching of its state, took 0.5 to 1.1 s in the first column, and 0.8 to 1.9 s in the others.
  Up to `halyard_init`, 4,096 ranks took about 0.2 s longer than 1,728. A notice also waits for one save, which took 1 s in the first column and 2 s in the others.
- **The 3.21 s was one host,** with nine ranks on two cores. It heard of the next placement 0.3 s after the others too, so the whole machine seems to have stalled. The time counts from the first of the cuts, which were spread over 0.2 s, and 99% of the ranks had their error by 2.77 s.
- **Fifty hosts cost 4 s more than one, and we had blamed that on cold routes. It is a timer.** Each time, the table of endpoints had arrived by 3.5 s, and the ranks were let in at 7.6. The first verdict ends the incarnation, so most lost hosts get none,
  and the planner then waits [5 s for their ranks to notice](the-record.md#leases-and-the-exception-for-a-full-link). The one single loss of 8 s had that wait too: it came in the final reduction, and the host was evicted as unreachable, and not found silent.
  To count from when the survivors' old ranks have gone would save about 1.7 s. We did not build that.

## A second question

In six runs of six the wavefield was faster at 0.1% loss than the clean runs beside it. Under loss a link probes early. If a clean network drops one packet in a million, no process would notice, but a job of this size would stand still for each.
So: should a large job always probe early? The effect was the other way on 216 machines, so we ask on 500 again, and count TCP's retransmissions.

| Steps a second, with 1,960 ranks and no loss | Runs | Median | Probes in a run |
|---|---|--:|--:|
| **As it is** | 53, 52, 57, 57 | 55 | 5,000 |
| Always the timers for loss | 52, 52, 53, 49, 48 | 52 | 2,000,000 |
| Probes that do not wait out a held acknowledgement | 58, 57, 61, 52, 44 | 57 | 1,300,000 |
| The floor | 40, 42, 33 | 40 | |

**The guess was wrong.** Of about 4,000 retransmissions in a run, all but 4 to 158 were reported as duplicates, so the clean network loses next to nothing. Other tenants took about two fifths of the worst machine's time, against a mean of about 6%.
We changed nothing, and cannot explain why the runs under loss were faster, unless by chance.
