# Where a restart and a save spend their time

## The question for real machines

On 440 two-core machines a save was committed after 2 s, and a killed rank cost 2.3 s or more. [Those misses followed the load on a core](full-size.md), and we do not know which waits they are.
One machine cannot say: hundreds of launchers that share its cores have one scheduler and no network. So we ask 100 two-core machines, the fewest on which a collective call's tree is as deep as on 440:
with four ranks on each and with eight, how long is each stage of a save, a kill, a silent loss and a notice? And would launchers that are scheduled ahead of the ranks shorten them?

## The answer: rounds

`halyard-seismic` ran on 100 machines and five spares, with blocks of 64³ cells, and [every process noted the time of each stage](trials/stage-marks.patch). Other tenants made these machines slow: the job made 25 to 46 steps a second.
Each figure is the median over the ranks, in seconds, for one fault.

| | Four ranks on a host: a kill | A pause | Eight: a kill | A pause |
|---|--:|--:|--:|--:|
| Until the closing | 0.04 | 2.31 | 0.06 | 2.34 |
| The roll call, and the next placement | 0.10 | 0.52 | 0.14 | 0.52 |
| New processes, and the table of endpoints | 0.11 | 0.18 | 0.13 | 0.17 |
| The rest of the lost host's second | | 0.31 | | 0.33 |
| The rest of `halyard_init`: connections, and three rounds | 0.28 | 0.54 | 0.28 | 0.24 |
| The example's set-up: connections, and six rounds | 0.39 | 0.37 | 0.85 | 0.60 |
| The restore: ten rounds | 0.40 | 0.91 | 0.73 | 0.44 |
| Of that, getting the part from the store and copying it | 0.01 | 0.01 | 0.02 | 0.02 |
| **Stepping again** | 1.36 | 5.19 | 2.28 | 4.72 |

A *round* is one collective call: a trip up the tree and down it. With round trips of 2 ms it should take 10 ms. **It took 40 to 130 ms,** since it needs every machine twice, and some machine has always lost its core.
So a restart is its nineteen rounds. We had expected the spare's shards to matter. They were whole 0.3 s after the placement, before any rank asked for them.

## What changed

| Change | Rounds or seconds saved |
|---|---|
| A restore asks about inputs, placement, the initial state, the saver and the files together | Five rounds of ten |
| A grid's commit compares its description and features in the round that checks the call | Two rounds of five |
| New ranks get the table while the lost host is waited out. They connect, and wait before the last round of `halyard_init`. | Two rounds and the tree's connections, after a lost host |
| A host that the ranks have missed too is replaced after 0.1 s, not 0.5 s, if a spare is free | Nothing by itself. It makes room for the rows above and below. |
| With `early_set_up` the wait moves into the first restore | The set-up and two more rounds, as far as the second lasts |

No lease is shorter, and the record releases the stragglers when it did before.

**Why the wait is ahead of the last round.** The planner takes a lost host's ranks for unwatched if some other host has yet to let its own in. That holds only if no rank leaves `halyard_init` before all have been let in.
An early set-up does let them in, and says so, so the planner then allows the longer time. `record_sim --early-set-up` models that, and judges the first step.

**Why an early set-up must be asked for.** A set-up may empty a file that an old rank still writes. The library sees that only for declared files, so opening one waits too.
Ranks that rejoin get no early table unless they ask, since they take their endpoints on to the next incarnation.

## A second question

Do those changes shorten a restart on such machines, do eight hosts at once cost more than one, and is the answer right? We ask 100 machines again, with eight ranks on each and twelve spares, and run the old code and the new in turn.

Each job lost a rank, a host, a host with notice, and then eight hosts at once. The figures are the seconds from the fault until the **last** rank stepped, in three runs of each, made in turn. The job made 19 to 43 steps a second.

| 800 ranks on 100 hosts | Before | After | Aim |
|---|---|---|--:|
| A killed rank | 1.46, 1.66, 1.81 | 1.07, 1.69, 1.10 | 1.3 |
| A silent host | 4.81, 4.42, 4.32 | 3.64, 4.13, 3.58 | 3.4, and the set-up |
| Eight at once | 4.63, 5.17, 5.04 | 3.75, 4.11, 4.04 | 0.5 more |
| A notice: how long rank 0 stood still | 2.85, 2.35, 2.37 | 1.42, 2.09, 1.61 | 2 |

A run through a kill and a silent loss gave the calm checksum. The changes were not timed apart, and the new build had other work of the same day. But the event logs divide the gain, by the medians over the ranks and the runs:

| | Before | After |
|---|--:|--:|
| After a kill, from `halyard_init` to the restore's end: the seven rounds that have gone | 0.82 | 0.59 |
| After a silent host, the next placement: the shorter roll call | 2.91 | 2.46 |
| And the return from `halyard_init`: that, and the early table | 3.53 | 2.83 |

**What is left after a silent host is its 3.3 s,** which are the verdict and the lease, and then three rounds and a step. The wait could move behind those rounds, where a checkpoint notes no files. On slow machines the set-up has used the second up by then,
and on quick ones three rounds take 0.05 s, so we did not build that.

The run also showed all 31 keepers staying 5 s after a calm job's end. A host's last call could reach a courier that had yet to hear of the ending, and so did not count. The call now says itself that the ending is known.
With 48 launchers on one machine, 2 jobs of 3 lingered before, and 0 of 6 after.

**The leader planned 40 times a second,** and each plan looks at every host. Its ranks share its cores, and set the pace. While they are watched and nothing is under way, it now plans every 125 ms from 500 hosts on, and at once when a report changes.
In the 33 simulated seconds of `record_sim traffic 1000`, with saves and two losses, planning took 1.6 s of a core where it had taken 4.1, by one profile of each. What that gains in steps was not measured.

## A save is its bytes

These are the seconds from the median rank's snapshot, as medians over four to six saves of the first run.

| | Four ranks on a host | Eight | Eight, and launchers at nice -10 |
|---|--:|--:|--:|
| The last rank's snapshot | 0.13 | 0.15 | 0.16 |
| The vote has ended, at the median rank | 0.21 | 0.28 | 0.25 |
| The median host's shards are acknowledged | 0.51 | 0.66 | 0.56 |
| The last host's | 0.79 | 1.01 | 0.72 |
| The last rank knows that it is saved | 0.87 | 1.12 | 0.79 |
| It cost | 0.30 ± 0.21 | 0.50 ± 0.14 | 0.39 ± 0.04 |

**The aims of 0.1 s and 0.6 s are missed on such machines, and nothing here has changed that.** The record takes 0.03 s from the last report to the median rank. Ranks reach one step up to 0.3 s apart, since a delay travels one neighbour a step.
The rest is 9 or 18 MB each way through the slowest host, which [costs its processor 9.5 ms for each MB](save-cost.md#the-roofline). A job's first save took 1.3 to 3.1 s.

| Not built | Why |
|---|---|
| Spread the shards during the vote, and hold only the commit | The vote ends 0.02 to 0.09 s after the last snapshot, so that is about all that the last host would gain. A failed vote would have to call back a save. |
| Launchers ahead of the ranks | It needs privilege. That run's machines were also quieter, with 42 steps a second against 32, so it shows no gain. |
| A narrow code for most saves, and the wide one for some | With 16 + 2 shards a save would cost 0.7 times as much, and gain about 1.5% of the steps, by calculation. But a wave of losses would then not resume the latest checkpoint. |
| Survivors keep their work since the save | The lost ranks must still repeat theirs, from logged strips, while all the others wait. So the time is the same, less the steps' waits, and every strip since the save must be kept. |

By Young's formula, with a loss each minute, a standstill of 3.6 s and a commit after 0.8 s, the useful time is 87% if a save costs 0.1 s, 83% at 0.3 s, and 80% at 0.5 s. So 88% needs a save under 0.07 s, and 91% one under 0.01 s.
