# An array that was left out of the checkpoint

**Found by** the review of `1ca4a8b`, which wrote the script.

**Closed** as [a stated limit](../../docs/semantics.md#conditions), which [a rehearsal](../rehearsal.md) finds. `rehearsal.InC`, `.InFortran` and `.InPython` take the place of the expected failures named below. The rest of this page tells how it stood before.

An array that no grid exchanges can still be left out in silence (K21). A field's time level that is left out now draws a warning in Python, and often an error
(`known-array-left-out`). `halyard_checkpoint_add_grid` always makes it an error in C and Fortran.

**Fix, in Python.** C's rule, that a field must be bound to kept memory at each save, would refuse Python programs that exchange scratch arrays or copies. So the binding looks for
more. A field must spend whole steps on the state's arrays, and others on one outside it. That array must have changed since it was last exchanged, but not in the present step, and must not
be a copy of an entry. That draws a warning within a few steps. It is an error if a repeated step exchanges that array as the failure left it, and it held something else the first time.
If the program writes to it before that, the write may be a rebuilding from the state, and only the warning remains.

**Tried.** Raising in place of the warning. That failed a correct program, which derives the array from the state again after each restore.

**Cost.** A digest of such an outside array at each step.

**Why a leapfrog only warns.** If the step after the save exchanges the kept level, the other one is read and then overwritten before the library sees it again.

| | The step after the restore |
|---|---|
| Wrong | `other = 2 * now - other + ...`, with `other` as the failure left it |
| Right | `other = f(now) + noise`, which does not read `other` |

Both exchange `now`, and then an `other` that differs from the first time. Only filling `other` with a poison at the restore would show which one reads it. That would break a third, right, program, which
takes `other` as the first guess of an iteration. Saving `other` unasked does not help either: a replacement has not yet shown it to the library when it must be restored. Python could find it by its variable's name,
but it may be a cache, whose key is not saved either. Putting back just the array would make that right program wrong.

**Why an array that no grid exchanges cannot be caught.** The library never learns that it exists. After a restore only the values differ, as they do between two runs of a random program.
In Python a search of the variables would find it, and could see that it changes and is read before it is written. So is a table of timings, or the first guess of an iteration, and those are rightly left out.

**Tests.** `python.Mistakes`. `known_bug.python.LeftOutWithoutAGrid` and `.LeapfrogLevelLeftOut` show what is open.
