# Eight rounds in a restart

## The problem

[At 3,920 ranks](where-the-time-goes.md) a killed rank cost 2.0 s and a silent host 4.0 to 4.5, against aims of 1.3, and of 3.4 and the set-up. A job-wide round took 0.03 to 0.14 s there, since it needs the slowest machine twice.
The seismic example's restart still had twelve, and three of them came after the lost host's lease.

| Round | What it is for | Now |
|---|---|---|
| `halyard_init`, 1 | The world's id and its kind of rounds; a failure to allocate | Stays |
| 2 | No member writes to a partner's channel before that has confirmed it, since an interrupted creation frees the memory | **Gone for the world.** Its memory is never used again after a failure. Other groups keep the round. |
| 3 | No rank returns before every host has let its own in, and one that dies at once fails no other's call | Stays |
| The set-up, 1 | The example compares the survey that each rank has read | Stays |
| 2 | The grid's commit compares the call, the description and the features | Stays |
| 3 | Every edge has its mirror image | **In the one before,** as one sum. The search for the two who disagree runs only if that is not 0. |
| 4 | As `halyard_init`'s second | Stays |
| The restore, 1 | The object's identity, which the store must be told | Stays |
| 2 | Every member has its part of one checkpoint | Stays, with two more words |
| 3 | The saver's job, its hosts, the initial state, and errors of loading | **Left out** unless some member may refuse the checkpoint |
| 4 | Refusals of the input or of a file, before any memory changes | **Left out** unless one may, or has noted a file |
| 5 | Every member has its state, and every host has waited out the lease | Stays |

A member cannot refuse a part that this job has saved, with the same inputs, cut and homes. It says so in the round that chooses the checkpoint. Anything else takes the old way at every member, and so does an object with a directory, or a process that rejoins.
Each member still waits for its own launcher's word that the old ranks have gone, before it touches its state or a file.

## What each gains

`bench/restart_rounds.py` delays all traffic between four hosts, so that a round takes twice the delay. The builds ran in turn, on four cores of a busy machine. Each row adds one change to the row above. Figures are medians in ms, with the range.

| A killed rank; a round is 100 ms; five runs | `halyard_init` | The set-up and the restore | From the fault to the last rank's step |
|---|--:|--:|--:|
| Before | 473 (472 to 480) | 1,057 (1,047 to 1,062) | 1,764 (1,747 to 1,806) |
| The restore's two rounds | 465 | **843** (831 to 861) | 1,629 (1,501 to 1,745) |
| The edges | 462 | **741** (731 to 757) | 1,429 (1,394 to 1,501) |
| The world | **368** (357 to 376) | 749 | 1,412 (1,326 to 1,485) |

| A silent host; a round is 40 ms; seven runs | From the fault to the last rank's step |
|---|--:|
| Before | 3,527 (3,499 to 3,546) |
| The restore's two rounds | **3,436** (3,416 to 3,449) |
| All three changes | 3,442 (3,423 to 3,444) |

So four rounds have gone, and one is left after the lease. The other two changes give a silent host nothing where the set-up ends before the lease does. At 3,920 ranks it did not.

**None of this was timed at size.** By the stages of the old run, the restore gains about 0.15 s there and the other two about 0.1 each. With the cheaper search for a grid's layout, a killed rank would then cost 1.2 to 1.5 s.

## The price

A rank that dies in the middle of `halyard_init` may now fail that call at its partners, while others get the failure from their next. That was always allowed, and needed a narrower moment.

## Not built

| | Why not |
|---|---|
| Drop `halyard_init`'s last round in place of its second | A rank that died on returning could take the result with it, and fail its children's call. |
| Drop a grid's last round | A neighbour could write to memory that an interrupted commit has freed, and the group's arena does outlive that. |
| Judge the input and the files on a guess, and go back if it was wrong | Judging warns and notes doubts, and reads whole files. Two words in an earlier round need nothing undone. |
| Ask the store while the identity is agreed | The question names the object, so a wrong guess would begin a restore of another. |
| Leave the example's comparison to the restore's | That does not span several shots' teams, nor name the hosts. |
| Wait out the lease after the last round | The program's restore functions would run beside old ranks. It gains one round, and only where the set-up is quick. |

**What stands in the way** is eight rounds at the slowest machine's pace, and two exchanges with the neighbours in each of `halyard_init` and the commit. After a silent host it is the 3.3 s that are promised.

## The launcher's clock

`Shutdown` now takes the time as an argument and acts through an interface, and `RunTimes` has the deadlines that `WorldPart` kept among its processes. Unit tests run both in simulated time, and one holds the guard's deadline against the moment at which `Duties` orders the kill.
`WorldPart` reads no clock, but it owns real processes and timers, so **the record's simulator still has a model in its place.**

One comparison had relied on the clock moving between two readings in one pass. It is now `<=`.
