# Launchers and spares that never ended

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `notice-in-finalize-hangs-all`: a spare took an index just as the job finalized, and it and the hosts waited for each other. `spares-hang-after-preemption`: spares held every index, and asked each
other for a table that none had. `spare-waits-for-ever`: the job went while a spare held an index with no ranks. `sigterm-with-stalled-reader`: the launcher waited for its reader. `orphaned-rank`: a rank that
`timeout` had put in another process group outlived its launcher.

**Cause.** These waits had no end. The orphan killer knew only process groups.

**Fix.** A host that has finalized says so to a spare that asks, which ends the job. Asking has a deadline. A launcher with no ranks watches for the job whether or not it holds an index.
A signalled launcher leaves its output behind at its ranks' deadline. The orphan killer is handed each wrapped rank's pidfd. [Every wait is listed](../launcher-waits.md).

**Test.** `launch_takeover` plays a job to a real spare. `launch.Waits` has the last two.

**Cost.** One descriptor in the orphan killer for each wrapped rank. Spares that are left alone by a preemption exit with 1; they do not carry the job on.
