# Choices, former inputs, skipped saves and shots went wrong at their edges

**Found by** a model, testing 6b79bc46, just after [choices](../a-choice-belongs-to-the-job.md), [former inputs](../former-inputs.md) and [catching up](../catching-up-with-the-directory.md) had landed.
Each name is a script in [`tests/open`](../../tests/open/README.md).

## Fixed

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `finalize-hangs-over-two-skipped-saves` | Two objects are stepped by hand with `directory_interval_steps`. `halyard_finalize` never returns. | Closing such an object now waits for every member (`CatchUp::finish`). `Process::leave` closes the objects in an order that follows their addresses, which differs between ranks. | They are closed in the order in which they were made. |
| `resume-step-of-a-later-loop-is-forgotten` | A job with `--resume-step second:40` got `SIGTERM` in the first loop. The next job took the rejected step 50, with status 0. | A choice was recorded only at the named object's restore. | [An ask](../a-choice-belongs-to-the-job.md#a-choice-that-the-job-never-comes-to) records it before any step. |
| Seed 710233 of the random histories | A job was refused, since its local disk had no room for the chosen step. The next one went back all the same. | The directory had taken it. | A choice is recorded in both places or in none. `archive.chosen` tests it. |
| `chosen-object-starts-afresh-beside-two-others` | After `--resume-step a:80,b:80,c:80`, b started afresh. | Each choice had its own date, and a's later saves carried c's. | One job's choices have one number. |
| `restart-makes-a-fetched-file-a-former-input` | Under `HALYARD_TRUST_INPUTS`, a later job was refused for a file that a shot had fetched and removed. | A file was the job's own only if it had changed since this *process* began. | Since the job began. A host that joined later knows that time to a second, and errs towards the refusal. |
| `returning-host-is-refused-for-resume-step` | A spare with the survey's `--resume-step` exited with 1 once that task was done. | It judged its disk before it knew that it joins the job which had done the task. | Only a host that founds the job does. |
| `two-groups-shots-share-one-name` | Shots of two groups each make a `Checkpoint` with a `directory` and no name. The job fails with no fault, though 0.3.0 runs it. | Inside a shot the default name has become `shot-` and the sum's digest (`_checkpoint.py`). It lacks the first member's rank, so both groups claim one folder. | It has that rank again. |

`finished-shot-is-checked-at-its-old-path` and `sum-fails-for-good-after-a-full-disk` are [fixed too](inversions-fortran-and-examples.md).

## A test that had lost its case

`Places.AChoiceThatOnlyTheDisksKnowOfLeavesItsAncestorToBeTaken` runs seed 354, which no longer reaches [its case](damaged-choice-gave-way.md). With the line that adds `rival.committed` taken out of `History::best`, all four tests of `Places` pass.
Seed 3908 fails without that line ("it was refused, though it could have had step 44"), and passes with it. The test now runs that seed too.
