# A Python restore left swapped private levels in other arrays than at the save

**Found by** a tester of the clients.

**Removed by** [fixing each name to one array](../python.md#a-name-is-fixed-to-one-array). Levels are chosen by the step's number, anywhere in the step, and a swap of entries raises at the next step. `python.LevelsByTheStep` has the cases that were left, and `python.ReboundEntries` the error. The rest of this page describes the code and the tests that went with that.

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
- After a restore of what `save` made, the next `save` does the same, if it has the restored step's number and the levels' bytes have not changed. A tester of the fixes found this case; `python.SwappedAroundASave` has it. At first a `step` did so too, and another tester found that this took a swap of the work for a putting back.
- A call that is repeated must see the state that it saw the first time. So if the program has only reordered the restored levels, and no byte of them has changed, their values follow the entries, wherever the arrays began.
  That holds for the `step` or `save` that made the checkpoint, for a `step` whose entries a `save` of the same number found as it had, and for step 0 after a return to the initial state.
  Testers of the fixes found both cases: a replacement that skips work which left the entries swapped knows the arrays the other way round, and a loop may save by hand after its `step`.
- If the restore has bound fields to each other's arrays, and the step then exchanges another of them than it did the first time, a survivor ends the job with an error. So the second program is refused, and not made right.
  After a `save`, which a tester of the fixes found to be left out, it compares the entries that are exchanged until the next call or the end of `run`'s work.
- Views of the same bytes each have a record.

**Rejected.** Giving every entry its very array would break a program that swaps variables of its own in step with the entries, which has always been right. Moving the values at an exchange too was built, and taken out: by reading, it would
break one that swaps and exchanges twice to refresh both levels' ghost cells.

Giving each entry its very array only if fixed fields take turns made the second program right. It was undone: a tester of the fixes showed that programs which swap their own variables or views beside such entries, and had been right, were then wrong
in silence whenever an odd step was restored.

**Tests.** `python.SwappedEntries`, in which some cases failed without the fix and the others guard programs that were right, and `test_two_views_of_the_same_bytes_stay_in_place` in `python.Restores`.
`python.ChosenAfterSkippedWork`, `python.ChosenAndSavedByHand` and `python.FieldByItsFirstArrayAndSavedByHand` have the later cases. Of 8,000 random loops of one rank, not all of them valid, those fixes made 838 right and refused 26 that had been wrong. None that had been right changed.

**Cost.** One more copy of such levels after a restore. At each restore, and at the start of `run`, a CRC of each private entry that has the shape and dtype of another. A record of the fields that each of the latest 100,000 steps exchanged.

**What is left, and why.** A program that calls `step` and then chooses the entries by the step's number needs each entry in its very array. One that calls `step` and then swaps the entries and its own variables needs them left alone.
The two make the same calls with the same arrays until the restore, so it cannot serve both. `known_bug.python.ChosenAfterTheStep` shows the first, `known_bug.python.ChosenAfterASave` the same after a `save`, and `known_bug.python.ExchangedBeforeTheStep` an exchange between the choice and `step`. Such a program is right if the state has each level under a name that never changes.

A read between the choice and `step` finds the other level for the same reason: `known_bug.python.ReadBeforeTheStep`, from a tester of the clients. If the value only goes into another entry, that call could put the saved one back. This has not been tried.

A file of 05ac8a8 does not say whether `step` or `save` made it, and after a `save` a swap may be part of the work. So its values are never moved, and a choice by the step's number is as wrong as it was then:
`known_bug.python.ChosenAfterAnOlderSave`, from a tester of the operator's tools. An error would also stop the right programs that swap there.

A restore cannot serve `fa if state.u is a else fb` either. Only a process that has run the restored step before can see that it exchanges another field, and it looks at the next `step`. With replacements alone, or in a job that resumes from files, the result is
still wrong in silence: `known_bug.python.FieldByItsFirstArray`. `fa if fa.array is state.u else fb` is right.

After a `save`, the survivor must have run the step as far as its swap, and the next step's exchange too unless the program repeats that `save`. A first version asked for neither. It caught more, but by reading it would refuse a right program
that exchanges a level at each save only for its output. A loop of the program's own is not checked after its last call.
