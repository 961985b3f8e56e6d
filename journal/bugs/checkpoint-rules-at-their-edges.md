# Choices, former inputs, skipped saves and shots go wrong at their edges

**Open.** A model found these, testing 6b79bc46, just after [choices](../a-choice-belongs-to-the-job.md), [former inputs](../former-inputs.md) and [catching up](../catching-up-with-the-directory.md) had landed. The causes come from reading, and no fix has been tried but for the last two.
Each name is a script in [`tests/open`](../../tests/open/README.md), which is expected to fail while its bug is open. Its control passes.

## A result is wrong, with status 0

| Script | How it shows | Cause |
|---|---|---|
| `resume-step-of-a-later-loop-is-forgotten` | A job with `--resume-step second:40` gets `SIGTERM` while it repeats the first loop's last steps. The next job leaves the option out, and takes the rejected step 50. | A choice is recorded only at the named object's restore (`restore.cc`). The loops before it step and save with no trace of it. It is kin to [a waiting task's step](resume-step-of-a-waiting-task-is-forgotten.md). |

## A right job hangs, fails or is refused

| Script | How it shows | Cause |
|---|---|---|
| `restart-makes-a-fetched-file-a-former-input` | Under `HALYARD_TRUST_INPUTS`, each shot fetches its data unless that is there, and removes it afterwards. After one restart, a later job is refused since that file is gone. | A file counts as the job's own only if it has changed since this *process* began (`FormerInputs::add_declared`). |
| `returning-host-is-refused-for-resume-step` | A survey runs with `--resume-step` for a task, and finishes that task. A host that comes back with the same options and `--spare` exits with 1, and advises `--redo`. | `refuse_step_of_done_task` looks at the disk before the launcher knows that it joins the job which has done that task. |

## Work is repeated

| Script | How it shows | Cause |
|---|---|---|
| `chosen-object-starts-afresh-beside-two-others` | After `--resume-step a:80,b:80,c:80`, only a and c save again. The next job starts b afresh, with a warning. | Each object's choice has its own date, and a's later saves carry c's. So b's chosen step seems older than a choice of the object before it. One job's choices should have one number. |

## Fixed

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `finalize-hangs-over-two-skipped-saves` | Two objects are stepped by hand with `directory_interval_steps`. `halyard_finalize` never returns. | Closing such an object now waits for every member (`CatchUp::finish`). `Process::leave` closes the objects in an order that follows their addresses, which differs between ranks. | They are closed in the order in which they were made. |
| `two-groups-shots-share-one-name` | Shots of two groups each make a `Checkpoint` with a `directory` and no name. The job fails with no fault, though 0.3.0 runs it. | Inside a shot the default name has become `shot-` and the sum's digest (`_checkpoint.py`). It lacks the first member's rank, so both groups claim one folder. | It has that rank again. |

`finished-shot-is-checked-at-its-old-path` and `sum-fails-for-good-after-a-full-disk` are [fixed too](inversions-fortran-and-examples.md).

## A test that had lost its case

`Places.AChoiceThatOnlyTheDisksKnowOfLeavesItsAncestorToBeTaken` runs seed 354, which no longer reaches [its case](damaged-choice-gave-way.md). With the line that adds `rival.committed` taken out of `History::best`, all four tests of `Places` pass.
Seed 3908 fails without that line ("it was refused, though it could have had step 44"), and passes with it. The test now runs that seed too.
