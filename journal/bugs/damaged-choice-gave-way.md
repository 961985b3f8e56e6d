# A damaged choice gave way to the branch that the user had left

**Found by** a model, as a user.

**How it showed.** A mistake was saved at step 200, and `--resume-step 100` went back. With the choice's copy damaged, the next job took step 200, and ended with a wrong answer and status 0.

**Cause.** The rule only ranked the checkpoints, so the rejected branch was the next best.

**Fix.** While a label of the latest choice can be read, a checkpoint with an earlier choice is taken only if it is that label's ancestor (`archive/rejection.h`). Otherwise the restore fails.
Work that goes on from such an ancestor, or starts afresh after the loss, carries the choice on. Without that the next job would reject it in turn.

**Tests.** `test_a_damaged_choice_...` and `test_a_damaged_branch_...` in `archive.chosen`, for each kind of place.

**Open.**

- If no label of the choice can be read, nothing shows that the other branch was rejected.
- `halyard checkpoint list` and `remove` do not apply this rule. Until a job has saved again, `list` may say that a job takes the rejected branch.
- The judge of `Places` in `store_simulation` still wants the best whole checkpoint, even a rejected one. Its usual seeds pass. Seeds 205 and 403 fail for that reason, and one between 301 and 400 at the new refusal.
