# Time levels that swap were restored into the wrong roles

**Found by** the review of `1ca4a8b`, which wrote the script.

**Closed** as [a stated limit](../../docs/semantics.md#conditions), which [a rehearsal](../rehearsal.md) finds. `rehearsal.InC`, `.InFortran` and `.InPython` take the place of the expected failures named below. [A check within one job](swapped-levels-at-a-restart.md) has since come back. The rest of this page tells how it stood before.

It is now an error where a grid exchanges the levels (`known-swapped-pointers`, `known-python-swapped-variables`). It is still silent where none does
(`swapped-pointers`), and only a warning in a new job that resumes from files (K4).

**Cause.** A restore gives back arrays, and not the program's variables that point to them.

**Fix.** For the step after each save, a member notes which kept arrays its grids exchange, and tells its neighbours in the group's tree. When that step is made again, the
two sets must have something in common. If not, the next restore gives every member an error. The neighbours are the witnesses for a replacement, which was not there
the first time. Fortran has gained `halyard_checkpoint_add_pointer`, which follows pointers and `move_alloc`.

A group with no survivor had no witness, so a new job drew a warning at most, and a group of replacements nothing. The record now goes with the checkpoint too: as the name of an empty file beside it,
and with a part that is handed over. Within one job a difference is the same error. In a new job it is a warning, now in Python too.

An error there was built, and undone. It refused right programs: one that is resumed to run backwards, and one that is extended beyond a last step in which it only exchanged a level for output. So a note counts only for the same
arguments, and is written only once the next step has begun. But a job that is told by a file to run backwards still makes the same calls as one with the mistake, so no error is sound.

**Why the check is safe.** It never compares values, so a program may be random. It asks only what the manual does: that the choice of level follows from the step's number and the
saved state. Exchanging more in one run than in the other is allowed. A program that binds one field to one or another of its kept arrays by chance, with a generator that it does not save, would fail.

**Rejected.** Comparing the values in repeated steps fails a program that is not deterministic. Making the warning about a broken rotation an error fails one that changes its
scheme at that step. Raising the error at one member only would get that member replaced, and its records lost.

**Why the rest cannot be caught.** With no grid, the library sees only steps and the bytes of the kept arrays `a` and `b`.

| | A step |
|---|---|
| Wrong | `old += now`, and the variables swap. So `b` and `a` change in turn. After a restore at the wrong parity, `a` changes where `b` did. |
| Right | A coin that is not saved chooses between `b += a` and `a += b`. |

Whatever the first does, before and after a failure, is a possible run of the second, with the same calls and bytes. A long strict alternation makes the second unlikely, but never impossible, and
watching for one would mean reading the state at every step.

In Python the binding could also look at the program's variables, but that changes nothing: the coin may be `random.shuffle(levels)`. Nor may it put the variables back as they were at the save.
A program that keeps `levels` and a flag that says which way round they are, and saves neither, is right until the binding puts back just one of them.

The check with a grid also misses if a member dies before its record has left it, and every survivor happens to have its levels the right way round.
And it misses if the whole job ends before it has completed the step after its last save, since no record of that step can exist. The warning remains for that.

**Why Fortran's plain `halyard_checkpoint_add` cannot follow the variable.** A dummy of any type does not say whether it was given an allocatable, a pointer or a section, and a generic cannot have both forms.
Following pointers would also break the manual's own example, which points them at the levels by the step's number.

**Cost.** A message of 96 bytes along each edge of the tree, both ways, at each save of a program that has a grid. With a directory, also a thread and an empty file for each member.

**Tests.** `RotatingLevels` in `checkpoint.calls`, `python.Mistakes`, and `fortran.random.1` for the new call. Both cases of a mistake in `python.SwapsWithNoSurvivor` failed without the record's keeping. `known_bug.checkpoint.SwappedWithoutAGrid` shows what is open.
