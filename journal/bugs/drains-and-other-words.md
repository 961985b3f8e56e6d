# Drains lost checkpoints that had been saved under other words

**Found by** a model tester of the operator's tools: `drains-lose-an-upgraded-surveys-checkpoints` and `drains-lose-a-scripts-second-program`.

**How it showed.** A job was resumed with other words at the launcher, and all its hosts were drained in turn. Each drain succeeded.

| Case | Result | Cause | Fix |
|---|---|---|---|
| A survey of format 3, with `HALYARD_SAME_WORK=on` | Its waiting tasks started afresh in silence | Format 3 was never handed on, since a copy would have passed for the work of the job that made it | Its label carries the digest of the words that saved it, in a field that was zero. So it is handed on as format 4 is. |
| The same survey, resumed again without the setting or any drain | Its waiting tasks were given up | An unknown command got no note | The note names that digest. A job also remembers the notes of disks that it has drained. |
| `./first && ./second`, drained while `first` ran | `second` got `HALYARD_NO_CHECKPOINT` | Only files of an accepted program were handed on | So are those that share a job with a checkpoint that has been resumed |

**Not chosen.** Handing on every program's files would fill shared scratch disks with strangers' copies. Letting the launcher's `HALYARD_SAME_WORK` decide misses described programs, and the job after.

**A model tester broke the first version twice.** A copy of format 3 that an earlier build had written has no words in its label, so a second copy passed for the copier's own: `copy-of-a-copy-passes-for-own`. Such a file is not handed on under other words.
And a common working directory counted as a tie, so a stranger's checkpoint failed a drain onto a small disk: `unrelated-checkpoint-fills-the-spare`. It no longer counts.

**That still lost a script's later program,** if the earlier one had started afresh, or if no one job had begun both. Each clause was a guess about whose work a file is, made before any rank could say.

**The fix that holds.** Nobody guesses. A host that leaves [hands on every file as it is](../handing-on-a-disk.md), and `may_be_own_work` and `is_replaced` are gone.

**Tests.** `Drains` and `Upgrade` in `store_simulation`, and `archive.local.OtherWork`.
