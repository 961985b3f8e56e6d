# In C and Fortran, symmetric levels were restored into other places at different members

**Found by** a tester of the bindings.

**How it showed.** Two arrays from `halyard_alloc` swapped at each step, both were given to `halyard_checkpoint_add_pointer`, and each rank read its neighbour's. A kill after an odd number of swaps gave 4,597 for 5,114, with status 0.

**Cause.** That of [the same bug in Python](python-symmetric-levels.md), which was cured only there. A survivor had swapped and a replacement had not.

**Fix.** A restore compares where the members' pointers lead. If they differ, and some member has named one of those arrays at a peer, each pointer goes back to the array that it had when it was added.
If none has, or the pointers take turns with an array that is not followed, they stay, and a call that names one of those arrays gives `HALYARD_MISMATCH`.

**Rejected.** Always setting the pointers back would break a program that swaps other variables in step with them, and names no level. Always refusing would end that program too.

**Tried.** The first fix took Fortran for Python, and left it out. A tester of the fix found that.

**Tests.** `fortran.arguments`, and `SymmetricLevels.*` in `checkpoint.calls`. The last, in which all have swapped alike, guards what held before.

**Cost.** One load in each put, get and atomic, and a mutex in each until such an array is first named. Four more words in a restore's first reduction. A restore may now write to the program's pointers.
A program is refused after such a restore if it first names a level only then, or if the only rank that had done so was lost. The check ends with the object.
