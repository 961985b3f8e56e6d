# Where the time goes at full size

[A later run](last-run-at-size.md) has the same table for the released code.

## The question for real machines

At [490 machines](full-size.md) the typical step was several times what a machine's own work needs, and we only guessed why. One machine cannot say, since the cause is thought to be the slowest of hundreds.
So we ask 512 two-core machines, with 4,096 ranks: what lies on the critical path of a step, of a start, a save and a restart, and on which machines? The scripts are first tried on a dozen.

**No more than 500 machines could be had, so the job had 3,920 ranks: eight on each of 490, with ten spares.** That is 96% of the full size. It was one run of seven minutes, of the code at 4f8d61ca with [marks](trials/stage-marks.patch), recorded by [bench/at_size](../bench/at_size/README.md).
Strips had 64 KiB and were sealed. The solver's blocks had 64³ cells. Traffic passed through a tunnel process on each machine's own two cores. All the processors were of one model, yet the same work took up to four times as long on one as on the median.
[The full output](../bench/results/where-the-time-goes.txt) has every stage and every save.

## The table

| | Took | The limit | Over it | Half of the machines had finished at | 90% | The last |
|---|--:|--:|--:|--:|--:|--:|
| **The whole shot,** 1,250 calm steps | 55.2 s | 25 s | 2.2 | 55.14 s | 55.15 | 55.19 |
| Its start, until the first step | 2.5 s | 1.0 s | 2.5 | 2.38 s | 2.39 | 2.46 |
| Its end: summing the traces | 7.5 s | 0.2 s | 38 | | | |
| **A step of the exchange** | 23.0 ms | 10.6 ms | 2.2 | 177 ms | 277 | 351 |
| **A step of the solver** | 35.3 ms | 19 ms | 1.8 | 351 ms | 547 | 690 |
| A save, the median of 35: the snapshot | | | | 0 | 0.17 | 0.30 |
| The vote has ended | | | | 0.34 s | 0.35 | 0.46 |
| The shards are acknowledged | | | | 0.62 s | 0.82 | 1.04 |
| **It is known to be saved** | 1.15 s | 0.35 s | 3.3 | 1.07 s | 1.08 | 1.15 |
| **Stepping after a killed rank** | 1.98 s | 0.5 s | 4 | 1.82 s | 1.86 | 1.98 |
| **After a silent host,** the median of three | 4.23 s | 3.4 s | 1.2 | 4.11 s | 4.16 | 4.23 |
| After seven at once | 4.56 s | 3.4 s | 1.3 | 4.36 s | 4.40 | 4.56 |

A step's last three columns count from the first machine that ended the same step. They are longer than a step, since a machine may run one step ahead for each rank that lies between it and the slowest.
The other silent hosts took 4.04 and 4.49 s, and a second start 3.0 s. The first save took 3.5 s, and the others 0.84 to 1.85.

| One rank's step, ms | Typical | 90% | The slowest 1% | 0.1% |
|---|--:|--:|--:|--:|
| The exchange | 18 | 47 | 84 | 118 |
| The solver | 28 | 66 | 139 | 291 |

**How the limits were counted.** They are for these machines, with their tunnels and their other tenants.

- *The exchange:* bare sockets with strips of 4 KiB that nobody makes, codes or seals. They made 94 steps a second, in turns with the rest.
- *The solver:* that, and the stencil's quarter of the busy time of the machine that sets the pace. If every machine were like the median one, today's code would take 10 ms.
- *A save:* a host sent 19.7 MB, and bare sockets moved 56 MB/s through the slowest.
- *A killed rank:* the 0.33 s in which the last process was running again, three rounds at the 0.03 s of the record's own, and a step. *The start* adds the 0.5 s in which the hosts met.
- *A silent host:* the 3.3 s of the verdict and the lease, which are promises, and then a round and a step.
- *The end:* the 10 MB of the result, once through one machine.

## Up to the 90%

| A rank's step, on all but the worst tenth of the machines | The exchange | The solver |
|---|--:|--:|
| **Asleep, for a neighbour that had yet to send** | **91.8%** | **89.3%** |
| Asleep, for a strip that was in flight | 2.3% | 1.4% |
| Queued behind the machine's other threads | 3.5% | 5.1% |
| Running | 2.4% | 4.0% |
| Stolen while running | 0.1% | 0.1% |

| The cores of the idlest 90% of the machines; and of the busiest 1% | Computing: user code | Sending: the kernel and interrupts | On disk | Stolen | Idle |
|---|--:|--:|--:|--:|--:|
| The start | 10%; 14% | 10%; 17% | 0 | 1%; 25% | 79%; 43% |
| The exchange | 8%; 10% | 16%; 21% | 0 | 3%; 53% | 73%; 16% |
| The solver | 15%; 20% | 15%; 23% | 0 | 4%; 43% | 68%; 14% |
| During a save | 15%; 26% | 18%; 28% | 0 | 4%; 29% | 62%; 17% |
| After a killed rank | 15%; 15% | 13%; 17% | 0 | 2%; 41% | 71%; 27% |
| After a silent host's verdict | 14%; 14% | 12%; 18% | 0 | 1%; 37% | 73%; 31% |

| The busy time of 33 profiled machines | The exchange | The solver |
|---|--:|--:|
| **Sending:** the tunnel, its kernel workers, and interrupts | 49% | 36% |
| The ranks' system calls | 16% | 14% |
| **Computing:** the stencil, or making and checking waves | 6% | 26% |
| The codec | 10% | 6% |
| Copies | 2% | 6% |
| The cipher | 2% | 1% |
| The rest of the library | 10% | 7% |
| The failure detectors and the background threads | 2% | 3% |
| The launcher; the measuring | 1.5%; 1.2% | 1.2%; 1.1% |

## Why the last ones were last

We followed the critical path back through 200 steps of the exchange and 700 of the solver, from each wait to the strip that ended it. The strips themselves set the clocks, which were up to 44 ms apart.

| The critical path | The exchange | The solver |
|---|--:|--:|
| Queued behind the machine's other threads | 67% | 73% |
| Running | 13% | 14% |
| Stolen while running | 7% | 6% |
| A strip in flight | 12% | 7% |
| The share of the worst machine; of the worst four | 90%; 99% | 39%; 88% |

**They were slower machines.** They had no more work and no fault, and none led the launchers or kept the record. Other tenants took 25% to 54% of their time, and what was left went slowly: the worst packed and coded its strips in 4.7 times the median's processor time, and computed in 3.4.
Its system calls took only 1 to 2.8 times as long, so we infer that its caches were cold. Such a machine has no idle time. In each 3 s, the greatest busy and stolen time of any machine's core came to 31.5 ms for a step, where a step took 35.0. The median machine's was 9.0.

- **A save** waits for such machines too. In each of the 35, the last to have its shards acknowledged was busy or stolen for over half of the time, against a quarter for the median machine. Three times it was a keeper.
- **A restart** has hardly any tail, since every stage ends with a round that waits for all. After the kill, 0.33 s went on new processes, 0.40 on the table of endpoints and `halyard_init`, 0.72 on the example's set-up, 0.39 on the restore and 0.14 on a step.
  The last machine at most stages was one that lost a quarter to a half of its time.
- **The leading launcher** took 5% to 9% of a core, a keeper 2%, and any other 0.5%.

## What follows

| To gain | Would give | From |
|---|---|---|
| 1% of a machine's processor time, the tunnel's included | About 1% more steps | The machine that sets the pace is never idle. |
| More slack between neighbours, or quicker repairs | 10% at most | 31.5 ms of the 35.0 are one machine's own. |
| Moving the worst machine to a spare; the worst ten; fifty | 4%; 8%; 11% | The same sum, without those that were worst in the first 20 s. Others take their place within seconds. |
| A leader that costs nothing | Nothing, unless its machine is among the worst | It was not on the path. |

So the old guess, that short stalls spread and add up, was wrong for these machines, and [the model of lock-step](lock-step.md) with it. The job already has twenty steps of slack from end to end.

## Rates and answers

| In turns of 30 steps, 11 rounds | Steps a second | Over the floor | p99, ms | Aim |
|---|--:|--:|--:|--:|
| An exact wavefield, 3.5 times smaller | 43.3 | 1.21 ± 0.19 | 95 | 1.6 |
| Rounded to 15 bits, 12 times smaller | 55.9 | 1.57 ± 0.17 | 71 | 2 |
| The floor | 35.6 | | 107 | |
| The floor with 4 KiB | 94.0 | 2.64 ± 0.35 | 50 | |

The solver made 28.3 steps a second when calm. With a host lost each minute, **84.3% of 179 s was useful,** where the aim is 88%: saving took 4.1%, standing still 6.3% and repeated steps 5.3%. A save cost 0.25 ± 0.04 s.
Nothing restarted without a fault, and no byte was wrong. The run through faults had a calm run's checksum at every 250th step up to 2,000, which is after the kill and the first lost host.
**Its later checksums, up to step 5,750, have not been compared:** no calm run got so far in its time. They are in the full output, for `--size 1232x848x848 --noise-sources 39200` on any number of ranks. We did not try 0.1% loss.

The library took the file of marks for the program's output, and warned of it at each restart. The recorder now has it ignored.

## A second question

What else do we spend on a saturated machine? It sends 240 heartbeats a second through its tunnel, and eight ranks take two cores from each other in the middle of their sweeps.
[One job could not resolve](slowest-steps.md) a few percent. So we ask eight jobs of twelve machines, the fewest whose observers form rings, to take turns of a second: as usual, with no heartbeats, and with two other ways of scheduling the ranks.
Those machines also time the end of a shot, before and after its change. Meanwhile 64 others compute the calm checksums of the later steps, which would take one machine an hour.

These machines were more crowded: the median lost 6% of its time, and the worst 49%. The 64 reached only step 2,000 in five minutes.

| The solver, in about 325 rounds | Of the usual rate | The eight jobs |
|---|--:|---|
| No heartbeats to other hosts | **1.049 ± 0.029** | 1.00 to 1.08 |
| Ranks under `SCHED_BATCH` | 0.996 ± 0.030 | 0.91 to 1.05 |
| Ranks that ask for slices of 20 ms | 1.020 ± 0.029 | 0.99 to 1.08 |

- **Scheduling gains nothing.** In eight rounds on eight machines those two had made 1.12 ± 0.17 and 1.15 ± 0.14, which was chance. There, nice 10 made 1.01, nice -10 1.04 and pinning 1.07, each within its error of 1.
- **All the heartbeats cost 5%,** with eight ranks on a host. Its ranks observe the same six hosts, so there are eight heartbeats where one would do. If each rank observed two of the six while there is no alert, the job would gain about 3%.
  We did not build that. The proof that a lease has run out counts on every rank having an observer on each of the six, and the alert would take more hops to start.

## What changed

| | Before | After | |
|---|--:|--:|---|
| A rank's processor time to make a grid, at 3,920 ranks on 490 hosts | 31 to 34 ms | 5.8 to 6.1 | One core, three runs in turn |
| At 4,096 on 1,024 | 21 to 23 ms | 4.5 to 4.6 | |
| The end of a shot with 10 MB of traces, on 96 machines | 4.9, 6.0 s | 1.0, 1.2 | Two runs in turn; the files were the same |

**The set-up was not its rounds.** [We had counted those](restart-timeline.md), but this stage has only four, and took 0.6 to 0.7 s. Every rank tries some 300 layouts for each grid, the example makes two, and four ranks share a core: 0.26 s on a quick machine, and more on those that all wait for.
The search now deals out the hosts' numbers in place of the members', compares neighbours a vector at a time, and skips a layout's mirror image where hosts are equal. It chose as the old one did in 60,000 random cases.
By that sum a restart gains 0.2 to 0.5 s. **That has not been timed at size.** On the 96 machines it could not be seen: a grid is five times cheaper there, and that set-up had a save in it. It took 1.2 to 1.5 s before, and 1.5 to 1.7 after.

**The end was a sum of zeros.** Every rank added the whole recording, so the tops of the tree sent up to 150 MB each. Now the ranks that recorded something send it to the one that writes it, through a halo object. Above 256 machines those routes will be cold, and that has not been timed either.

## What stands in the way

| | The measurement |
|---|---|
| **The step: other tenants.** The slowest machine needs 3.5 times what the median does, and 62% of its busy time would be there with a library that cost nothing but its bytes. | The critical path, and the profile. That profile is of 33 machines taken blindly, and not of the slowest. |
| **A killed rank: twelve rounds,** which took 0.03 to 0.14 s each, since a round needs the slowest machine twice. Three are in `halyard_init`, four in the example's set-up, and five in the restore. | The stages of each fault, in the full output |
| **A silent host: the 3.3 s that are promised,** and then the restore's last three rounds and a step, which took 0.3 to 0.6 s. | The same |
| **Useful time:** at a loss each minute the promised wait alone is 5.5%. The rest is the cost of a save, through the interval that it sets. | 4.1% saving and 5.3% repeated |

A quarter of the leader's samples were look-ups and walks in its maps of hosts. That is left for a job on which the leader's machine matters.
