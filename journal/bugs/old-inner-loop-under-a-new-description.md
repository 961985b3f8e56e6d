# An inner loop of format 3 was restored inside a loop of another description

**Found by** a model tester of the operator's tools: `upgraded-inner-loops-ignore-the-outer-description`.

**How it showed.** In a `--checkpoint-dir` that 0.2.0 had used, a job with a new outer `description` said that it started afresh. Its inner loops restored the old input's states: 1220 for 2500, with status 0.

**Cause.** [An inner object's name now includes the loops around it](inner-loop-of-another-loop.md), but it always asked for its name of format 3 as well, which does not.

**Fix.** Inside a described loop it asks for that name only if that loop, or one between the two, has itself resumed from format 3 on local disks.

**Test.** `archive.later.Format3`, on files that 3db911ab wrote.

**Cost.** If 0.2.0 was stopped before the described loop's first save, the inner loop begins again.

**The same in a shared `directory`.** If the loop around it had saved nothing, nothing refused the new description. The upgrade now records the outer loops in each inner manifest, where their own files show them beyond doubt.
Otherwise a job with a description around the object is refused, unless it has `HALYARD_SAME_WORK=on`. `archive.upgrade.OtherWork` and `checkpoint.OldInnerLoopOfAnotherModel` test that.

**What has no fix.** Format 3 does not record the outer description. So inner files that 0.2.0 itself wrote for several inputs on one local disk cannot be told apart.

**Tried for that (K25).** Each file does name the run of its job. [A trial](../trials/inner-loop-of-the-same-run.patch) takes an inner checkpoint only if that job also saved the described loop around it, and otherwise starts it afresh with a warning.
Its own test passed, with another job's files on the disk. But it failed `archive.upgrade.InnerLoopsAndTasks`, where a sound inner loop has another run than the loop around it, and must resume. The run alone cannot tell those two apart.
Untried: apply it only where the disk also has an outer loop of that other run.
