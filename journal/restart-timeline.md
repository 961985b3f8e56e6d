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
