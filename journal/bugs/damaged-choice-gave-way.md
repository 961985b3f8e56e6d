# A damaged choice gave way to the branch that the user had left

**Found by** a model, as a user.

**How it showed.** A mistake was saved at step 200, and `--resume-step 100` went back. With the choice's copy damaged, the next job took step 200, and ended with a wrong answer and status 0.

**Cause.** The rule only ranked the checkpoints, so the rejected branch was the next best.

**Fix.** While a label of the latest choice can be read, a checkpoint with an earlier choice is taken only if it is that label's ancestor (`archive/rejection.h`). Otherwise the restore fails.
Work that goes on from such an ancestor, or starts afresh after the loss, carries the choice on. Without that the next job would reject it in turn.

**With no label left.** If every file of the choice was emptied or deleted, nothing showed that the other branch was rejected. So a choice now also leaves a *note* in each place: an empty file, whose name is a short label.
It has no bytes to damage, is never removed with a checkpoint, and a drain hands it on. A store passes it to the ranks as the checkpoint that it has passed over, and they refuse by the rule that they had.
Work that starts afresh beside a note carries its choice on. Only an object that was itself chosen has one, or every inner loop would leave a file.

| Option | Why not |
|---|---|
| Refuse beside any later checkpoint with no label | A job's first save after an ordinary resumption could then never fall back. And deleted files leave no sign. |
| The choice in each file's name | It goes with the files. |
| Mark the rejected checkpoints | Some are on disks that the choosing job does not have. |

**The tools** ranked checkpoints without the rule. `list` said that a job takes the rejected branch, `export` read it, and `remove` could have taken the choice's only whole ancestor for an abandoned branch. They now call `is_rejected` too.
A rejected branch is not removed as abandoned until the chosen one is whole.

**Tests.** `test_a_damaged_...`, `test_nor_does_...` and `test_the_tools_...` in `archive.chosen`, for each kind of place.

**What has no fix.** A place from which the note has been deleted too looks as it did before the choice (K24). A step that was chosen by name now also leaves [an ask](../a-choice-belongs-to-the-job.md#a-choice-that-the-job-never-comes-to) outside the object's folder, which still sends the next job back.
A mark on the rejected checkpoints would be one more file of the kind. To write it into their manifests would need a rename, which a shared directory may lack, and a backup of that folder would undo it all the same.

**A choice that only the hosts know of.** A review found that the simulator's judge allowed a refusal beside a whole ancestor. Once it did not, `Places` 354 failed: the directory gave its best checkpoint, which a choice on the disks had rejected, and the job was refused.
The directory is now told what the hosts know (`Rival::committed`), and leaves such checkpoints out. If nothing else is whole, the job is refused as before. The judge also took any error for that refusal, and now demands its status and its words.
