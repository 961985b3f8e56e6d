# With `directory_interval_steps`, a job ended without its latest saves

**Found by** models, testing 37323776.

| Script | How it showed |
|---|---|
| `notice-in-a-shot-drops-the-saved-sums`, `notice-leaves-the-outer-loop-out-of-the-directory` | At a notice only the inner loop was written. The next job repeated the finished shots in silence. |
| `restart-takes-a-destroyed-loop-back-in-silence` | The hosts forgot step 90 of a destroyed loop, and a restart took step 10 from the directory. |
| `last-save-on-no-disk-ends-with-0` | The last save skipped the directory and missed a full local disk, and the status was 0. |

**Cause.** Nothing ever wrote a save that had skipped the directory.

**Fix.** The members keep it, and write it at a move, at the loop's end and at the object's destruction. A failure is reported as a failed save. [Catching up](../catching-up-with-the-directory.md) has the design and the costs.

**A small one beside it.** In `in-directory-is-reported-for-an-unmounted-directory`, a directory that could not be opened was taken for none, so that the local disks counted in its place. The option now decides.

**Tests.** `archive.rules.SkippedSaves`, and `test_a_save_is_not_said_to_be_in_a_directory_that_has_gone` in `archive.rules.Disks`.
