# A move at a loop's first call repeated steps

**Found by** running `checkpoint.Standing` with [threads that stall at random](check-dies-of-its-own-signal.md).

**How it showed.** The ranks stood still at step 10, and went on from step 0. The result was right.

**Cause.** An object that saves for a move enlists those that its thread has called since its own previous call, and lets the thread go on so that they can save. At its first call, that took in a table which the set-up had saved once.
The table was never called again, so the thread stood still at the loop's next call, whose step had not been saved.

**Fix.** At its first call an object enlists only those that are stepped.

**Test.** `checkpoint.Standing`, `test_such_a_loop_at_its_first_save`.

**Cost.** None was measured.

## The other objects saved a round before the loop

Until their first calls no objects were siblings, so any could take the order to move. If the others took it and the loop had not, they saved step 0 and the loop saved step 1. Each checkpoint was right by itself.
Now an object that has not been called leaves the order to a loop that has not been called either. The test, in `checkpoint.Standing` too, failed 5 times of 5 without that.

## A second object that is saved at only some steps

**How it showed.** If the move's save fell just after such a step, the loop enlisted that object, which the next round did not call. The thread stood still at the loop's next call, a step beyond its save.
An object that was saved just before the loop's own call cost a step at every move, since the thread had to go round to reach it.

**Fix.** An object that enlists others also enlists itself. If the thread comes back to it, it saves again and begins another round, and the third round leaves out those that are saved by hand.
One that has already been saved for the present step is not enlisted. Members must never differ on whether to save, so that depends on nothing that happens later: the list of whom to enlist is part of the save's vote.

**Test.** `checkpoint.SecondObjectByHand`.

**Cost.** Up to two more saves for a move, even one that is called off. The library does not know where in a round the work lies. So work between the calls of two objects that count their steps differently is still repeated.
