# `--resume-step` for a task is forgotten if the survey is stopped before that task's turn

**Found by** a model, testing 37323776.

**How it showed.** Task 1's step 50 holds a mistake. The user gives `--resume-step main.task-1:40`. That job ends in good order at a time limit while task 0 runs, and says nothing of the unused option. The next job leaves it out, as the manual demands, takes up the rejected step 50, and ends with 0 and the mistaken result.

**Cause.** a choice is recorded only by the chosen object's next save (src/checkpoint/storage/choices.cc). Unlike `--redo`, it is not in the ledger. It is kin to `choice-is-forgotten-on-a-full-disk` and `resume-step-of-a-done-task-is-ignored`, but noting the choice at the restore would not cure it, since the task never starts.

**Fix.** Before its first step a job leaves [an ask](../a-choice-belongs-to-the-job.md#a-choice-that-the-job-never-comes-to) in each place, and the next job carries it out, with a warning.

**Test.** [`resume-step-of-a-waiting-task-is-forgotten`](../../tests/open/disks/resume-step-of-a-waiting-task-is-forgotten.py), which showed it in 3 of 3 runs.
