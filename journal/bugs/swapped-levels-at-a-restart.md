# A restart put swapped time levels into each other's roles in silence

**Found by** a model tester of 3db911ab, whose part was `regressions`. The scripts are `swapped-pointers-give-a-wrong-result` and `python-swapped-variables-give-a-wrong-result`.

**How it showed.** A program that swaps its own variables gave a wrong result after one kill, with status 0.

**Cause.** [The check of 0.1](swapped-levels.md) had been deleted.

**Fix.** Under `--restarts`, each rank notes which kept arrays each field exchanges in the step after a save, and tells its host's store. If a restart repeats that step, and a field exchanges only other kept arrays, the next call fails.

In Python, a field that was made inside `run`'s function escaped the rule that a binding ends at the next step. That was a lead from reading. Each field now counts from the first call that sees it.

Model testers of that fix found two faults. In `entries-in-another-order-are-taken-for-swapped-levels` an array was known by its entry's position, and now it is by its name.
In `swapped-levels-pass-after-a-drain`, with `HOW=kill`, a failure came before the step had ended. The store is now also told at the first exchange of a field that has several levels.

**Test.** `checkpoint.SwappedLevels`.

**Cost.** In that one step each exchange takes a lock. Each save then sends one more message to the store.

**What is left.** It sees nothing with no grid, if any entry follows a pointer, if the steps go back, if every rank has moved, or if no rank had exchanged anything after the save. A rehearsal finds those. `known_bug.checkpoint.SwappedWithoutAGrid` shows the first. A drain and a new job have [another check](swapped-levels-with-no-note.md).

With no grid that has no fix: `b = a + 1` followed by a swap shows the library the same arrays, with the same bytes at each step, as a right program that chooses them by the step's number. So [chosen saves prefer multiples of twelve steps](../declared-state.md#time-levels), at which the two agree.
