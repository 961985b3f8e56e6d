# A call that one member refused, or that named no group, put it one call behind

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `refused-collective-shifts-the-rest`: after one `HALYARD_INVALID_ARGUMENT`, each of that member's broadcasts returned `HALYARD_OK` with the data of the one before.
So they did after a bad handle, `halyard_free(NULL)` where the others freed a block, a second commit of a grid, and a call that was refused because another thread was in one.

**Cause.** Such a call returned before the round in which members compare their calls, and left no trace.

**Fix,** since replaced by [a simpler rule](../final-mistakes.md). It still returns at once, but is counted, by its kind (`collective/left_out_calls.h`). A bad handle counts in all of the process's groups, and that of a group which was lately destroyed in those of the same ranks. The counts ride on the next round.
If they differ, and either the calls differ or the present call could pass for one that was left out, every member gets `HALYARD_MISMATCH`. So does each later collective call on the group, until
`halyard_recover`. If the member makes no further call, those that wait in the one it left out learn of it by gossip, after 10 s. The Python and Fortran modules pass their own refusals on to the library.

These work as they always did: a refusal at every member; a refusal at one, if the members' next call is of another kind; and repeating `halyard_free` or `halyard_halo_destroy` alone, since their
argument can be that of no later call.

**Tests.** `collective.LeftOut.*`, and the like in `tests/python/agreement_test.py` and `tests/fortran/types_test.f90`.

**Cost.** Any other call cannot be repeated by one member alone. No design can allow it. Take a loop of broadcasts, in which one member's first is refused. A program that repeats it, and one that goes on to
its second, make the same calls with the same arguments until the loop ends. Whatever lets the first succeed gives the second old data with `HALYARD_OK`.

**An attempt that failed.** At first a refusal took its turn in the round, with a call of its own kind. That got the second program right and the first wrong: if the others went on after their error, the
repeated call returned their next one's data. A refusal that nobody else shared also waited for 10 s and broke the group, and a bad handle could take no turn.

A call that [the program never makes](left-out-collective.md) leaves nothing to count.
