# Two mistakes with time levels are not reported in Python

**Found by** a model tester of 3db911ab, whose part was `regressions`. The scripts are `python-level-left-out-gives-a-wrong-result` and `python-new-array-is-never-exchanged`.

**Open.** 0.1 reported both by guessing. Each has a right program that makes the same calls.

| The mistake | The right program |
|---|---|
| A field is bound in turn to a kept level and to one that was left out | The other array is scratch, which each step writes whole before it is exchanged or read |
| Each step makes a new array, and the field is never bound to it | It exchanges the bound array for its neighbours' sake, and has let go of its own name for it |

[The first](array-left-out.md) and [the second](forgotten-bind.md) have pages on what was tried. Telling them apart needs reference counts, or poisoning the program's arrays. A rehearsal finds the first, and `grid.exchange(u)` avoids the second.

**Tests.** `known_bug.checkpoint.LevelLeftOut` and `.NewArrayIsNotExchanged`, with `checkpoint.ControlsOfOpenBugs`.
