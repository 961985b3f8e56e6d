# A job with half of the disks resumed from an old step

**Found by** a model developer, with [the fix that made receipts name their disks](furthest-work-passed-over.md).

**How it showed.** A job on disks A and B saved step 5. The next had only B, and saved step 10. A third had only A, and went on from step 5, with a warning that a later checkpoint might be on the other disk.

**Cause.** Exactly half of the keepers were a quorum for a resumption, so two halves could each go on.

**Fix.** It takes more than half. The promise of `hosts_lost` is untouched, since that never reaches half: one or two hosts promise 0, three or four promise 1.
The refusal names the absent machines, and the step that `HALYARD_FORCE_RESUME=on` would go on from. A forced job removes nothing as unfinished, since it cannot know that.

| Option | Why not |
|---|---|
| The half with the first host wins | It is safe, and refuses half as often. But whether a job resumes would depend on which disk had died, and the other half would need the option anyway. |
| `--resume-step` as the only way | It names one loop's step. A survey has thousands, and later loops would start afresh. A chosen step does need no quorum, since the user wants nothing later. |

**Cost.** A job of two hosts that has lost a disk for good needs the setting once. Disk A has the same bytes whether B went on or was destroyed, so only the user can tell.

**Tests.** `checkpoint.OneOfTwoDisks`, and `AbsentDisks.HalfAreTooFew...` and `AsManyAsWerePromised...` in `store_simulation`.
