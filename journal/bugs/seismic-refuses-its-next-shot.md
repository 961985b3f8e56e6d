# The seismic example refused its next shot on used disks

**Found by** a model tester of the operator's tools, with `seismic-refuses-its-next-shot-on-used-disks`.

**How it showed.** After one shot of a `--model` file under `--checkpoint-dir`, a shot with another source ended with "this start and an earlier one have read different models".

**Cause.** The digest by which a restart checks its input is in a checkpoint of one fixed name, which outlives the job on local disks.

**Fix.** A job's first incarnation replaces a digest that differs, and says that it does not go on from the last job. The shots' own checkpoints have the digest in their description.

**That missed** a job whose first incarnation fails before it has saved the digest: its restart was refused. The example now asks the library whether another job saved what it has restored.
That is a private call, since no public one says so. To mark the old digest as stale before reading the model would only have narrowed the window.

**Tests.** `seismic.DifferingModels` and `seismic.EarlyCrashOnUsedDisks`. **Cost.** None.
