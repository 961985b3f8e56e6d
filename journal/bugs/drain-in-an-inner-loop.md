# A drain in an inner loop repeated the outer loop's steps

**Fixed.** A model found it, testing 37323776.

**How it showed.** Each outer step ran an inner loop, and the outer loop saved every tenth step. A drain after step 4 repeated five whole outer steps.

**Cause.** The inner loop saved and stood still. The outer one cannot save within its step, and so went back to its last save.

**Fix.** If a loop around the object has steps to lose, the object saves and goes on, and that loop saves and stands still at its next call. The members compare this as they do their siblings, and stand still as before unless all agree.

Only a loop of `halyard_checkpoint_loop` or `run` is awaited. An object that is stepped by hand may have finished long ago, and the move would wait for it in vain.

**Test.** `drain-repeats-an-outer-loops-steps`.

**Cost.** A drain takes up to one outer step longer, and each inner loop in that time saves once.

**Limit.** An outer loop whose latest step took over half of `HALYARD_STARTUP_TIMEOUT` is not awaited, since the drain's deadline might come first. Let such a loop save at every step, as a timed one soon does.
