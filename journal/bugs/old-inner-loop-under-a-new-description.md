# An inner loop of format 3 was restored inside a loop of another description

**Found by** a model tester of the operator's tools: `upgraded-inner-loops-ignore-the-outer-description`.

**How it showed.** In a `--checkpoint-dir` that 0.2.0 had used, a job with a new outer `description` said that it started afresh. Its inner loops restored the old input's states: 1220 for 2500, with status 0.

**Cause.** [An inner object's name now includes the loops around it](inner-loop-of-another-loop.md), but it always asked for its name of format 3 as well, which does not.

**Fix.** Inside a described loop it asks for that name only if that loop, or one between the two, has itself resumed from format 3 on local disks.

**Test.** `archive.later.Format3`, on files that 3db911ab wrote.

**Cost.** If 0.2.0 was stopped before the described loop's first save, the inner loop begins again.

**The same in a shared `directory`.** If the loop around it had saved nothing, nothing refused the new description. The upgrade now records the outer loops in each inner manifest, where their own files show them beyond doubt.
Otherwise a job with a description around the object is refused, unless it has `HALYARD_SAME_WORK=on`. `archive.upgrade.OtherWork` and `checkpoint.OldInnerLoopOfAnotherModel` test that.

**Several inputs on one local disk (K25).** Format 3 does not record the outer description, and this page said that such inner files cannot be told apart. But each names the run of its job.
An inner checkpoint is now taken only if that job also saved the described loop around it. Otherwise it starts afresh with a warning, unless the job has `HALYARD_SAME_WORK=on`.
That costs one inner loop, if the old job had been resumed and had not saved the outer loop since. The test is another case of `archive.later.Format3`.
