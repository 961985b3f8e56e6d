# The upgrade corrupted format 1 if a pointer came before a grid, and could not be repeated

**Found by** a model tester of 3db911ab, whose part was `operator`, with `upgrade-corrupts-a-pointer-added-before-the-grid`, `upgrade-ignores-levels-the-second-time` and `killed-upgrade-leaves-no-room-to-run-again`.

**Cause.** Format 1 lists entries as they were added, packs pointers last, and does not say which those are. The upgrade cut the library's own table out at its listed place.
It also took its notes to mean that nothing more could be wanted, and never removed what a killed attempt had written.

**Fix.** The upgrade looks for the table at each place that some choice of pointers would give, and knows it by its form. That is a guess, so the part records the place, and a restore checks it against the program's own pointers.
A part that 3db911ab upgraded counts as cut at the listed place, so a corrupted one is now refused. `--again`, or `--levels`, repeats an upgrade. An unfinished one's files are removed first.

A model tester of this fix found a program with no pointer whose array of -1 passed for the table. So zeros at the listed place are believed at first, and only `--again` looks further.
A few states fit neither reading. They are refused, and need version 0.1 to resume and save once.

**Rejected.** Leaving the table in the part, for the restore to drop: every path of a restore would then need a second layout.

**Not covered.** A job that has already resumed from a corrupted part has saved wrong states of its own, and nothing shows that.

**Tests.** `archive.upgrade.InAnyOrder`, on eight orders of arrays, pointers and grids that 1ca4a8b and d20d084 wrote, and one that 3db911ab upgraded. **Cost.** The upgrade holds one more copy of a member's state.
