# The replay check ended a correct job whose step numbers began again in each pass

**Found by** a tester of the core. It came with [the check](swapped-levels.md), so 1ca4a8b does not have it.

**How it showed.** Passes of 100 steps exchanged one of two kept arrays in turn. Step 8 of one pass was saved, the next pass went through its own step 8, and a rank died. The restore was right, but the loop ended with
"exchanged another time level in step 8" (P82).

**Cause.** The check watched every step that had the saved one's number, and kept its records by that number.

**Fix.** It watches only the step that begins from a snapshot or a restore, and keeps the record by the checkpoint's id. A restore saves the same state again under a new id, and so may a move or the program,
so each member remembers which checkpoint saved that state first.

**Tests.** `Passes` in `checkpoint.calls`. Both cases failed without the fix. The second needs the id: the record of a pass's last step outlived that pass.

**Cost.** 8 bytes in each record.
