# A save counted though it had not reached its disk

**Found by** model testers of 3db911ab, whose parts were `operator`, `resume` and the clients. The scripts are `restart-leaves-the-last-save-out-of-the-directory`, `notice-hides-a-failed-last-save`,
`full-disk-loses-the-last-saves-with-status-0` and `unwritten-save-is-reported-as-saved`.

**How it showed.** A job logged a step as saved, or ended with 0, and the next job went back to an earlier step with no word.

**Cause.** A checkpoint in memory counted as saved, wherever the user had asked for it.

**Fix.** A restore from memory saves that step again if its disk lacks it. The event log and the metrics count only saves that are where they were asked for. A save for a move, after which the ranks may be ended, warns if its write failed.
If an outermost object's last save has missed `--checkpoint-dir`, its destruction fails. A failed write with no store is no save, and `halyard_checkpoint_wait` says so each time.

**Test.** `checkpoint.FailedWrites`. The second script changes an argument between its jobs, so it needs `HALYARD_SAME_WORK=on`.

**Cost.** One copy of the state in a restart that finds its disk behind.
