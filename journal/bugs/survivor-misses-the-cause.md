# A survivor was killed with no error, or is not told the first cause

**Found by** the audit, and narrowed down by a developer. It breaks Told. **Open** in part. The job still restarts.

**When it shows.** Hosts were cut off or paused, in jobs of 3 to 12 hosts whose survivors exit at their first error. With that one fault, every survivor was told the true cause in all of 32 runs of `run.py first-cause`.
It takes a second fault: the survivor is paused or deaf while the others get their verdict and exit.

**Fixed: a paused survivor was killed.** If a majority was missing for that moment, the incarnation was closed on an unconfirmed verdict. The launcher then took any stopped rank for the cause, killed it, and could say that it
"was paused for too long" after 1 s. It now waits for one that has been stopped for less than the failure timeout. The kernel does not tell it when a rank inside a wrapper stopped, so that one is still killed.
`faults.paused_survivor_is_told` failed in 6 of 6 runs without the fix. The cost: a restart can wait for that rank, for at most the 1.5 s that every survivor has.

**Fixed: a later cut hid a crash.** The audit had a rank that computed through both, and was then told only that it had no majority. A verdict that is over a second older than that loss is now still the error of the calls that depend on its rank.
A later one may be on a rank that left because of the same cut. `faults.crash_and_then_a_cut` fails without the fix.

**Fixed: `halyard_init` named a survivor that had exited.** CI found that once, in `faults.second_faults`. A connection or a message failed with the name of its own target, though an earlier failure was known.
The call now names the earliest. In `run.py crash-in-init`, 76 of 360 jobs had a wrong name before, and 1 of about 1,800 after.

The guess that an exit had outrun its cause was wrong. A trace of where each rank got its first verdict showed one source in all 4 wrong jobs of 503, of 48 and 100 ranks: the leave message of a rank whose start-up had failed.
It listed its host's verdicts by rank, so a peer whose first news it was took the lowest for the earliest. The first verdict now leads that list. In 1,792 jobs of 24 to 100 ranks, every first verdict was then right.
`FirstCause.GoesAheadOfTheOtherExitsInALeaveMessage` fails without that, and `faults.crash_in_init` allows no wrong name.

**What is left.** A survivor that loses what is sent to it, because it is deaf or its whole machine is frozen, is told that it cannot reach a majority. On 12 hosts that showed in 4 of 4 runs, and the error named a lost rank.
No survivor was first told of another's exit, in those runs or in 5,760 simulated pairs of faults.

**An attempt,** in the simulator. Launchers repeated their notice of each exit, which carries its cause, every 50 ms for 1.5 s. The table counts the runs, of 288, in which a survivor was not told the cause.

| For 1.5 s, one host is | As it is | With repeats |
|---|--:|--:|
| frozen | 150 | 2 |
| deaf | 53 | 31 |
| mute | 0 | 1 |

It was not kept. It sends thirty times the notices just as every rank of a job exits and starts again, and it cannot cure the deaf host: that is due its answer before it hears anything, and "no majority" is then all that it knows.

**Test.** `known_bug.survivor_misses_the_cause`.
