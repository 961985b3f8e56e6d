# A Python restore left swapped private levels in other arrays than at the save

**Found by** a tester of the clients.

**Open.** In part: entries that are chosen by the step's number only after `step`, or after an exchange that comes before it.

**How it showed.** With status 0, each time:

| The program | Gave |
|---|---|
| Sets `state.u, state.new = levels[step % 2], levels[1 - step % 2]` before each `step` | 0.359182 for 0.357767, if an odd step was restored |
| Swaps the entries, has a field for each array, and exchanges `fa if state.u is a else fb` | 0.381351 |
| Has `u` and `u.reshape(-1)` in the state, and works in place | 0.070452, with no fault |

**Cause.** A private level was restored into whichever array its entry held then. The first program put the arrays back, and so exchanged the values' roles. In the second, the restore moved each field to the other array.
In the third, the two views shared one record of where they had begun, so one seemed to have been replaced, and both were given new arrays.

**Fix.** The table says which entry each array began in, and whether `step` made the save.

- If the program puts the arrays back where they were at such a save, before its first `step`, that call moves the values after their entries. So it does after a return to the initial state, if nothing swapped them before step 0.
- If each level has a field that was never bound elsewhere, and those are exchanged in different steps, the restore gives each entry its very array.
- Views of the same bytes each have a record.

**Rejected.** Giving every entry its very array would break a program that swaps variables of its own in step with the entries, which has always been right. Moving the values at an exchange too was built, and taken out: by reading, it would
break one that swaps and exchanges twice to refresh both levels' ghost cells.

**Tests.** `python.SwappedEntries`, of which three cases failed without the fix and two guard programs that were right, and `test_two_views_of_the_same_bytes_stay_in_place` in `python.Restores`.

**Cost.** One more copy of such levels after a restore. A program that swaps variables of its own beside the entries, and yet chooses among fixed fields by the step's number, was right and would now be wrong. It does not reach its arrays through the state, as the manual asks.

**What is left, and why.** A program that calls `step` and then chooses the entries by the step's number needs each entry in its very array. One that calls `step` and then swaps the entries and its own variables needs them left alone.
The two make the same calls with the same arrays until the restore, so it cannot serve both. `known_bug.python.ChosenAfterTheStep` shows the first, and `known_bug.python.ExchangedBeforeTheStep` an exchange between the choice and `step`. Such a program is right if the state has each level under a name that never changes.
