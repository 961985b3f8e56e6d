# Status 0 from a job that never ran, failed, or lost its output

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `second-launch-exits-0`: a second job's launchers became spares of the first, and shared its 0. `idle-spare-exits-0`: the only launcher that could name a
lost rank had gone, and an idle spare exited with 0. `drained-host-loses-output`: nobody said that a drained host's output was lost. `sbatch-counts-drained-launchers` (K12): the batch
script took drained launchers for a majority that had ended well.

**Cause.** Each status was worked out from what one launcher happened to know.

**Fix.** A launcher that asked for an index which the job never lost, and ran nothing, exits with 1. Hosts report the ranks that they know to be given up, whether or not they know why.
Lost output is announced at once, and every launcher repeats it to every hub. The event log says `succeeded` when a launcher knows that the job has, and the script looks for that.

A launcher with the same command, secret and rendezvous, and the index of a host that *was* lost, has [a page of its own](second-job-shares-the-status.md).

**Test.** `launch.Statuses` has one for each of the first three, and `launch.BatchScript` for the last.

**Cost.** The script keeps an event log in each node's temporary folder. Lost output no longer ends the other hosts' ranks early; the job fails at its end.
