# A step was saved while its output still waited on the host

**Found by** a model tester of the fixes to 3db911ab, whose part was the tools. The scripts are `hostfile-loses-saved-steps-output-with-status-0` and `hostfile-receipt-for-a-line-with-no-end`.

**How it showed.** With a slow reader, a drain, a notice or a crash lost 2,000 lines from before the checkpoint, with status 0. And a task whose last line had no newline was done, though that line was never printed.

**Cause.** Only a rank's end waited for [the receipts](output-that-was-not-delivered.md). A receipt covered a line that the command still held back.

**Fix.** Before a member hands over its part of a save, it waits until what it has printed is delivered. That holds under `--hostfile`, and in any job of several hosts with `--restarts`. A task's last line is given its newline.

It first waited there only if the launcher knew of a backlog. A model tester showed, in `first-save-after-a-stall-outruns-its-output`, that a rank can look before its launcher has read the line.

That was too little in one way. In a model tester's `resubmitted-job-loses-saved-steps-output`, a job ended at a notice, and the next resumed beyond lines that nobody had read. So a save to any disk waits too.
A launcher now also tells of a failed write when its status is not 0 for another reason. Such a write fails no save, since the ranks are promised to run on.

And it was too much in another. `notice-with-a-stalled-reader-never-ends` could no longer save, though only its wrapper had printed. Every start prints again what comes before `halyard_init`, so that alone holds up no save.
Under `--hostfile` it still does, since no lost launcher's status is seen there.

**Test.** `checkpoint.StalledReader`. `checkpoint.BesideAStalledReader` has a notice, a drain, a crash and a new job: each goes on from the last save, and prints every line. Two cases of `hostfile.Delivery`. The first script now cannot set up, since it waits for a save beyond the stalled output. Its control passes.

**Cost.** In such jobs, a message to the launcher at each save, and under `--hostfile` a round trip over ssh if a rank has printed. A reader that stalls now holds up the saves, and so the job, and a notice then repeats steps: `known_bug.checkpoint.SavesBesideAStalledReader`.
A drain waits for its deadline first. The standard error is not waited for, and [an unfinished line](unfinished-line-at-a-save.md) not always.
