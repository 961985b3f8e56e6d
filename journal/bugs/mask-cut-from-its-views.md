# A checkpoint cut a masked array off from its views

**Found by** a model tester of 3db911ab, whose part was python: `checkpoint-cuts-a-masked-array-from-its-views`.

**How it showed.** With no fault, cells that were masked through a view of the set-up stayed unmasked in the array.

**Cause.** Each restore gave the array a new mask, even at step 0.

**Fix.** The mask is restored in place. It is replaced only if it is read-only, or if two entries share it and were saved with different masks.

**Test.** `python.Masks`.

**Cost.** One more comparison of each mask at a restore.
