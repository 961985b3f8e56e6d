# Python exchanged the values of levels that the program had just filled again

**Found by** a tester of the clients.

**Removed by** [fixing each name to one array](../python.md#a-name-is-fixed-to-one-array). `step` no longer writes to the program's arrays. `python.LevelsByTheStep` has the cases that were left. The rest of this page describes the code and the tests that went with that.

**How it showed.** The work began each shot with `state.u, state.new = a, b`, filled both, and called `step`. After one crash the result was 10190.619 for 22476.721, with status 0, in 8 of 8 runs (P82, P139).

**Cause.** [The fix for levels that the step's number puts back](python-private-levels.md) brought it in. It moved the arrays' present bytes, and those were the new fill.

**Fix.** The program may write before it puts the levels back, or after. After a saved step, an element that now has the saved value of its array's new entry has been filled again, and is not moved.
After the initial state, each entry gets whichever of three has the digest that it had at the first step 0: its former array, its present one, or its initial values with the present one's changes. If none has, it gets the first.

**Failed attempts.** Digests for a saved step too. A fill of the owned cells leaves the other level's ghost cells, so they differed, and the values were moved.
Taking every write for one that came after the putting back. A tester of the fix showed that this lost an initial condition that was set before the loop, a change after a restore, and masks.

**Tests.** `python.FilledAgain`, whose cases failed without the fix, and `python.WrittenBeforeTheChoice` for what that tester found.

**Cost.** A displaced level's restored copy is kept until the next `step` or `save`. If the values move, that call needs about three more copies for a moment. The first step takes a CRC of each entry that has the shape and dtype of another.

**What is left, and why.** A write of the value that the array holds already cannot be seen. If the digest differs too, as when the initial levels differ in cells that the work does not fill, the values are moved as before:
`known_bug.python.PartlyFilledAtTheStart`. A second copy of the levels, taken at step 0 and kept until the first save, would cure it. This has not been tried.
A fill with other bits each time, such as random ones, matches no digest. Nothing shows whether it came before the putting back or after, so it is taken to have come before.

The fix brings in two cases. Work that sets another initial condition on its second try, before the choice, loses it if the first try's was just what the other level holds. Such work cannot be repeated, and has no test. And a program may change a level after a restore and before the choice. If it gives an element the very value that the other level has there, that write is undone: `known_bug.python.WrittenLikeTheOtherLevel`.
It cannot be told from a fill, and is much the rarer, since a restored step is meant to be repeated as it was.
