# Some mistakes with time levels are not reported

**Found by** a model tester of 3db911ab, whose part was `regressions`. The scripts are `python-level-left-out-gives-a-wrong-result` and `python-new-array-is-never-exchanged`.

**How it showed.** Each gave a wrong result with status 0, where 0.1 had raised an error.

**Cause.** Those checks had been deleted as guesses. For the first script that was wrong, and so was this page, which said that a scratch array looks the same.
Scratch is written in the step that exchanges it. That script's array is exchanged as the step before the save left it.

**Fix.** Under `--restarts`, a loop's first four steps show which arrays that are not kept take turns with kept ones in a field. If the step after a save exchanges one unchanged, and none of its kept partners, the store is told its digest.
A restart that exchanges other cells there fails. That holds in every language. A program that derives the array again passes.
The check at first refused an array of random constants, as `python.Mistakes` showed. So the array must also have changed since it was first seen.
And only the restored step is compared, since a model tester's `random-program-with-a-derived-level-is-ended` met the digest of a save that never counted.

**Test.** `checkpoint.LevelLeftOut`.

**Cost.** Each exchange of those four steps takes a lock. A program with such an array reads it twice at each save. One that carries a mere first guess in it must now keep that too.

## What has no fix

Each of these has a right program that makes the same calls, with the same bytes in every array that the library has been shown.

| The mistake | The right program |
|---|---|
| A level is left out, and is read and overwritten before it is next exchanged: `old = 2 * now - old` | `old = 2 * now - noise`, where the noise happens to be what `old` held |
| Each step makes a new array, and the field is never bound to it | It exchanges a field of constants at each step, and makes other arrays beside it |
| Swapped levels are resumed by a new job, or after a drain, and had not [taken regular turns](swapped-levels-with-no-note.md), as at a save after one step | It exchanges the same array at every step |

A job that ends at a save has never made the step after it, so no record of that step could help the third.
0.1 told [the second](forgotten-bind.md) by reference counts, and only warned of [the first](array-left-out.md). A rehearsal finds the first and the third, and `grid.exchange(u)` avoids the second.

**Tests.** `known_bug.checkpoint.LevelLeftOut`, `.NewArrayIsNotExchanged` and `.SwappedInANewJob`, with their controls.

[Declared time levels](../declared-state.md#time-levels) rule out the first and the third in C and Fortran too, since the checkpoint keeps them all and nothing is swapped.
