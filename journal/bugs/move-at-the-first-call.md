# A move at a loop's first call repeated steps

**Found by** running `checkpoint.Standing` with [threads that stall at random](check-dies-of-its-own-signal.md).

**How it showed.** The ranks stood still at step 10, and went on from step 0. The result was right.

**Cause.** An object that saves for a move enlists those that its thread has called since its own previous call, and lets the thread go on so that they can save. At its first call, that took in a table which the set-up had saved once.
The table was never called again, so the thread stood still at the loop's next call, whose step had not been saved.

**Fix.** At its first call an object enlists only those that are stepped.

**What is left.** A program that saves a second object by hand at only some steps repeats the work between two calls, if the move's save falls on the call just after such a step. Saving again at the next call would cure that, but members whose
threads have other groups' objects may disagree on whether to, and a disagreement is an error. That cure was not tried. `known_bug.move_after_a_save_by_hand` shows the bug.

**Test.** `checkpoint.Standing`, `test_such_a_loop_at_its_first_save`.

**Cost.** None was measured.

## The other objects saved a round before the loop

Until their first calls no objects were siblings, so any could take the order to move. If the others took it and the loop had not, they saved step 0 and the loop saved step 1. Each checkpoint was right by itself.
Now an object that has not been called leaves the order to a loop that has not been called either. The test, in `checkpoint.Standing` too, failed 5 times of 5 without that.
