# A backup that was copied in beside damaged checkpoints was never tried

**Found by** a tester of operations.

**How it showed.** Both checkpoints in a directory were damaged, and the operator copied an older backup into it. The next job still got `HALYARD_NO_CHECKPOINT`, whose advice was to empty the directory, or it started from step 0 with `start_again_if_lost`.

**Cause.** A restore tried only one checkpoint below the newest, since a run keeps only two.

**Fix.** It tries every saved checkpoint of the lineage, newest first, and its warning names both steps.

**Test.** `checkpoint.OneDirectory`, whose case of a backup failed without the fix.

**Cost.** Files that a crashed host's disk has kept can be the ones that are whole. A job then goes back to those with a warning, where it got an error. The newer files stay until their steps have been saved again.
