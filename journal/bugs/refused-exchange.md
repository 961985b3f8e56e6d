# An exchange that one member refused, and did not repeat, shifted the rest

**Found by:** not recorded.

**Removed** by [making a detected mistake final](../final-mistakes.md). `grid.OfCellsThatDoNotChangeShiftsNoLaterOne` shows it. The rest of this page tells how it stood before.

**How it showed.** One member's `halyard_grid_exchange` or `halyard_halo_start` returned `HALYARD_INVALID_ARGUMENT`, and it went on to its next step. From then on its exchanges returned
`HALYARD_OK` with the cells of the step before, and its neighbours' with those of the step after. The mismatch came only at the end. [A refused creation of a group](refused-creation.md) did the like.

**Cause.** As with [collective calls](refused-collective.md), the refusal left no trace. Counting it is not enough here, because a member may repeat a refused start alone.

**Fix.** A repeat sends the cells that the refused start would have sent. So a refusal takes a digest of each field's outgoing cells, and the next start compares its own with that (`halo/refused_starts.h`). This gives bounds:
the member has missed at least as many steps as the cells have changed, and at most as many as it has had refusals. The bounds go to each neighbour ahead of the strip. If those of an edge's two ends do not overlap, both waits
fail before a cell is unpacked, and the group is broken until `halyard_recover`.

The first fix compared each edge by itself. A member that may have missed a step or not then agreed both with a neighbour that had and with one that had not, and the shift lasted to the job's end. A developer found that by reading the proof below.
Now a member keeps what all its neighbours' bounds have in common, and fails if that is nothing. If they have narrowed its own, it passes them on with its next strips, so the error comes even if many such members lie between.

| The refused start | Counts for |
|---|---|
| named the object | that object |
| had a handle that names nothing | the object that its thread starts next |
| came during an exchange, with the cells that were on their way already | nothing: it only doubled the present start |

The kernel reads the cells, since an array of a field that was not meant may be unmapped, or in use by another thread. Python passes its own refusals on. Fortran has none for a start, but did not pass on those of
`halyard_halo_create`, and now does.

These work as they always did: a repeat by one member alone, however often it is refused; a step that every member skips; and a doubled start.

**Tests.** `grid.AStartThatIsNotRepeatedShiftsNoLaterOne`, `grid.ThatIsNotRepeatedIsNotHidden*`, `collective.LeftOut.ARefusedExchangeShiftsNoLaterOne`, and the like in `tests/python/agreement_test.py` and `tests/fortran/types_test.f90`.
`tests/grid/job/repeated_start_test.cc` has what must still work.

**Cost.** Each exchange reads one more word for each edge, and a bind takes an uncontended lock. A member that has had a refusal may send a note with a few later exchanges too. A refusal reads the outgoing cells, of every object if its handle was bad. A member that makes a refused start which is
nobody's step, changes its cells, and then makes the same step as the others, now gets `HALYARD_MISMATCH`. It makes the same calls with the same bytes as one that has skipped a step.

## What remains, and why no fix is possible

The member's next start sends the same cells as the refused one would have, as in a region that the wave has not reached; or, after a bad handle, its next start is of another object whose cells have not changed. One program
repeats its refused start, and another goes on to its next step. Up to and including that start they make the same calls and hold the same bytes, and the first must succeed. So the second gets the old cells too, and from then on
it is a program that [has skipped an exchange](left-out-collective.md). Its neighbours' last wait fails, so the job does not end well. `known_bug.refused_exchange` shows it.

Or every other member has had a refusal of its own before the same exchange, and repeats it. Those cannot be told from members that skip the step too, with cells that do not change, and a step that all skip must go on working.
If only those near it have, their exchanges succeed until the bounds of one that has not have come, by one edge in each step; a further refusal on the way drops them. Until then each has seen just what it would see if all had skipped the step. It cannot wait for
more: a wait needs only its neighbours' starts, and a correct program may hold the other members back until it has returned. Such a refusal counts even if it had a bad handle and was meant for another object. Random refusals found this case, and no other: without it, 16 jobs of 150 rounds, with kills and lossy paths, had no wrong cell and no false error.

Likewise a wait after a start that was refused during an exchange completes that earlier exchange, as it must for a program that means it to.
