# In C and Fortran, symmetric levels were restored into other places at different members

**Found by** a tester of the bindings.

**Open.** In part: the check misses three cases, which still give a wrong result in silence.

**How it showed.** Two arrays from `halyard_alloc` swapped at each step, both were given to `halyard_checkpoint_add_pointer`, and each rank read its neighbour's. A kill after an odd number of swaps gave 4,597 for 5,114, with status 0.

**Cause.** That of [the same bug in Python](python-symmetric-levels.md), which was cured only there. A survivor had swapped and a replacement had not.

**Fix.** A restore compares where the members' pointers lead. If they have come to differ, a call that names one of those arrays at a peer gives `HALYARD_MISMATCH`. A program that names none goes on, and is right.

**Tried.** The first fix set the pointers back to their first arrays, so that such a program could finish. A tester of that fix broke it twice, with wrong results from programs that had been right:
one swapped structs that also held a pointer to each level's first owned cell, and in one a replacement had skipped a shot that left the levels swapped. The library cannot see what else swaps, so it now writes to no pointer.
That fix had also taken Fortran for Python, and left it out.

**Tests.** `fortran.arguments`, and `SymmetricLevels.*` in `checkpoint.calls`.

**Cost.** Such a program ends with an error at about every second failure. One load in each put, get and atomic, and five more words in a restore's first reduction.

**What the check does not see.** Pointers that already differ when the object is first restored, an address from `halyard_pointer_to` that was kept, and a level that is named after the object has been destroyed.
They are [mistakes with swapped levels](swapped-levels.md) that remain. `known_bug.checkpoint.level_named_after_the_object` shows the last.
