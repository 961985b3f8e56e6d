# The seismic example refused its next shot on used disks

**Found by** a model tester of the operator's tools, with `seismic-refuses-its-next-shot-on-used-disks`.

**How it showed.** After one shot of a `--model` file under `--checkpoint-dir`, a shot with another source ended with "this start and an earlier one have read different models".

**Cause.** The digest by which a restart checks its input is in a checkpoint of one fixed name, which outlives the job on local disks.

**Fix.** A job's first incarnation replaces a digest that differs, and says that it does not go on from the last job. The shots' own checkpoints have the digest in their description.

**What stays.** If that incarnation fails before it has saved the digest, the restart is still refused, and the job must be started again. A program has no way to learn which job saved a checkpoint.
`known_bug.seismic.EarlyCrashOnUsedDisks` shows it.

**Test.** `seismic.DifferingModels`. **Cost.** None.
