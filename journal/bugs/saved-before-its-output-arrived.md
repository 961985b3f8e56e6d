# A step was saved while its output still waited on the host

**Found by** a model tester of the fixes to 3db911ab, whose part was the tools. The scripts are `hostfile-loses-saved-steps-output-with-status-0` and `hostfile-receipt-for-a-line-with-no-end`.

**How it showed.** With a slow reader, a drain, a notice or a crash lost 2,000 lines from before the checkpoint, with status 0. And a task whose last line had no newline was done, though that line was never printed.

**Cause.** Only a rank's end waited for [the receipts](output-that-was-not-delivered.md). A receipt covered a line that the command still held back.

**Fix.** Before the members vote on a save, each waits until what it has printed is delivered. That holds under `--hostfile`, and in any job of several hosts with `--restarts`. A task's last line is given its newline.

It first waited there only if the launcher knew of a backlog. A model tester showed, in `first-save-after-a-stall-outruns-its-output`, that a rank can look before its launcher has read the line.

**Test.** `checkpoint.StalledReader`. Two cases of `hostfile.Delivery`. The first script now cannot set up, since it waits for a save beyond the stalled output. Its control passes.

**Cost.** In such jobs, a message to the launcher at each save, and under `--hostfile` a round trip over ssh if a rank has printed. A reader that stalls now holds up the saves, and so the job, and a notice then repeats steps.
The standard error, and a line that is unfinished at the save, are not waited for.
