# The Slurm script, `make install` and `halyard trace` each failed in one setting

**Fixed.** Models found these, testing 37323776. No fix has a cost.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `slurm-script-fails-under-export-none` | Under `sbatch --export=NONE` or a list, the job never started, and was requeued until its count was used. | `srun` inherits that choice, so its tasks lacked the script's own variables. | `srun --export=ALL` |
| `make-install-fails-with-a-space-in-the-prefix` | It said "Cannot write", and left two stray folders. | The prefix was not quoted. | It is, and the Makefile expands a leading `~` itself. |
| `trace-misses-the-stall-of-a-frozen-host` | `--slower-than` said nothing when a machine froze for good. After a kill it blamed a healthy rank, and wrote no operations. | A look waited 1 s for the silent host, and the tool then rested four times as long, until the old ranks had gone. | For 5 s after a host falls silent it keeps its pace and takes whole traces. If all that it sees were waiting, it names that host. |
