# After a rejoin, a finished loop was repeated on a later loop's state

**Found by** a model tester of the fixes to 3db911ab, whose part was the core. The script is `rejoin-repeats-a-finished-loop-on-a-later-loops-state`.

**How it showed.** One loop read a model, and the next updated it. With `will_rejoin`, one kill gave a wrong result with status 0.

**Cause.** A restart repeats a finished loop from its last save. A survivor did so with the model as the later loop had left it.

**Fix.** The later loop fails if an earlier one has ended with another state than it first did, and some of the later one's memory is still as it was left. If the program then exits, a restart from the top gives the right result.
If the repeated steps have been saved, the job ends.

A save at a loop's end was rejected, since the body may change the state after its last step, and would do so twice. So was putting the model back, since that memory may have been freed.

**Test.** `checkpoint.RejoinedLoops`.

**Cost.** With `will_rejoin`, a digest of the state as each loop ends. After a restart, one more vote in each later loop's restore. A program whose earlier loop is not repeatable must set the later one's memory anew after a rejoin.
Otherwise it is refused, as a model tester showed with `rejoin-refuses-a-loop-that-keeps-its-time`. That is a regression, which `known_bug.checkpoint.TimerInAFinishedLoop` shows. It stays because the wrong result was worse.

**What is left.** The library sees only the survivors' kept memory. An effect on nothing but a file, or on a replaced rank's state, passes: a right program, whose earlier loop never reads that memory, leaves the same.
`known_bug.checkpoint.FinishedLoopPrints` shows it, and its control sets the memory anew.
