# Python exchanged the values of levels that the program had just filled again

**Found by** a tester of the clients.

**Open.** In part: after a return to the initial state, a partial fill that writes what the other level began with.

**How it showed.** The work began each shot with `state.u, state.new = a, b`, filled both, and called `step`. After one crash the result was 10190.619 for 22476.721, with status 0, in 8 of 8 runs (P82, P139).

**Cause.** [The fix for levels that the step's number puts back](python-private-levels.md) brought it in. It moved the arrays' present bytes, and those were the new fill.

**Fix.** The call writes back what was saved. For the initial state nothing was saved at that call, so an entry is left alone if it has the digest that it had at the first step 0. Otherwise it gets its initial values, and keeps each element that the program has changed.

**Failed attempt.** Digests for a saved step too. A fill of the owned cells leaves the other level's ghost cells, so they differed, and the values were moved.

**Test.** `python.FilledAgain`, whose four cases failed without the fix.

**Cost.** A displaced level's restored copy is kept until the next `step` or `save`. The first step takes a CRC of each entry that has the shape and dtype of another.

**What is left, and why.** A write of the value that the array holds already cannot be seen. If the digest differs too, as when the initial levels differ in cells that the work does not fill, that element gets its entry's initial value:
`known_bug.python.PartlyFilledAtTheStart`. A second copy of the levels, taken at step 0 and kept until the first save, would cure it. This has not been tried.
