# In C and Fortran, symmetric levels were restored into other places at different members

**Found by** a tester of the bindings.

**It then stayed open** in part: a program that names such levels ends with an error, and does not finish (`checkpoint.swapped_symmetric_levels`). Two cases cannot be told from a right program, and are still silent.

**How it showed.** Two arrays from `halyard_alloc` swapped at each step, both were given to `halyard_checkpoint_add_pointer`, and each rank read its neighbour's. A kill after an odd number of swaps gave 4,597 for 5,114, with status 0.

**Cause.** That of [the same bug in Python](python-symmetric-levels.md), which was cured only there. A survivor had swapped and a replacement had not.

**Fix.** A restore compares where the members' pointers lead. If they have come to differ, a call that names one of those arrays at a peer gives `HALYARD_MISMATCH`. A program that names none goes on, and is right.

That first check missed three cases.

| Missed | Now |
|---|---|
| A level is named after the object has been destroyed | The finding belongs to the process. It lasts until a restore finds the members alike, or the memory is allocated again. |
| A peer's level is reached through a kept `halyard_pointer_to` | No call sees that, so the restore itself fails at every member, if the levels differ and any member has asked for such a pointer. |
| The pointers differ already at the object's first restore | That counts as a difference if an earlier object found one, or if an earlier object followed them at some member and none did at a replacement. |

**Tried.** The first fix set the pointers back to their first arrays, so that such a program could finish. A tester of that fix broke it twice, with wrong results from programs that had been right:
one swapped structs that also held a pointer to each level's first owned cell, and in one a replacement had skipped a shot that left the levels swapped. The library cannot see what else swaps, so it now writes to no pointer.
That fix had also taken Fortran for Python, and left it out.

**Tests.** `fortran.arguments`, `SymmetricLevels.*` in `checkpoint.calls`, and `checkpoint.Swapping`, which gave 252,840 for 392,960 without the last of those.

**Cost.** Such a program ends with an error at about every second failure. One load in each put, get and atomic, nine more words in a restore's first reduction, and a lock in `halyard_pointer_to` and `halyard_alloc`.
Two kinds of program were right by luck, and now get the error too, if a failure has parted their levels: one that sets its pointers back after the object's end and names a level before its next restore, and one that asked for a pointer to a peer's level and no longer uses it.
Each makes the same calls as a wrong one, and a wrong result is the worse bug.

**What the check cannot see.** Swaps that a replacement skips, and that came before any object followed the pointers. The members then add pointers that lead to different places, and name them.
A right program in which even ranks begin with one array and odd ranks with the other makes the very same calls, as `ThatWereAddedInAnotherOrderAreJudgedByWhereTheyAreNow` does. `checkpoint.levels_swapped_before_any_object` shows it.
Nor does it see a pointer to other memory from which the program computes the address of a peer's level (`checkpoint.level_reached_from_another_pointer`).

**What removed it.** Every rank now starts again from the top, so all have swapped alike. The checks that compared their pointers have gone ([the design](../checkpoint-loop.md)). The expected failures that are named above have gone, and its tests are in `checkpoint.Swapping`.
