# An inner loop restored the state of another loop's

**Found by** model testers of 3db911ab, whose parts were `store`, `resume` and the clients. The scripts are `inner-loop-gets-another-loops-state`, `inner-loops-ignore-the-outer-description` and `skipped-shot-hides-later-checkpoints`.

**How it showed.** After a restart, or with another input, inner loops got states that had been saved inside another outer loop. The result was wrong, with status 0.

**Cause.** An inner object was known by the steps of the loops around it, but not by which loops those were. And a Python loop that an exception had left still counted as being around later objects.

**Fix.** The names and descriptions of those loops are part of its identity in the store, and a manifest records their digest. `Checkpoint.run` says when its body has been left.

**Tests.** `checkpoint.InnerLoops`, and a case of `checkpoint.OwnRestarts`.

**Cost.** None. Inner loops' files of format 3 resume on what they have.
