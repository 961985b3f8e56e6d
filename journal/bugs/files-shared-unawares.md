# Two jobs, groups or loops shared files, and a replaced process could change them

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** They removed or resumed from each other's checkpoints, with status 0: `two-jobs-on-one-directory`, `groups-share-a-name`, `next-loop-resumes-last-loops-files`. K3. In
`split-brain-by-spreading-cut`, processes that had been replaced removed their replacements' files.

**Cause.** There was no lock, a file did not name its group's ranks, and nothing fenced a disk.

**Fix.** [A lock and a gate](../files.md#one-writer), and the ranks in each file. A loop refuses a lineage in which this job has finished a loop.

**Tried.** Giving the second loop files of its own, in silence. But a program may have meant to go on from the first one's checkpoint, and would then have got step 0 with the memory of the last step.
Doing so only when both loops begin from the same memory was built too, and undone. A second phase that is given zeroed memory, to be filled from the first one's files, then began at step 0 and gave a wrong result with status 0.
Up to its first step it makes the same calls as a second shot, so only the program can tell them apart, by a `name`. The manual at `1ca4a8b` asked for that, and for a `description` for each loop, so a program that is refused now broke both rules.
At first only a job's first processes were refused, here and for [files that are elsewhere](files-on-other-machines.md). They exited, and their replacements went ahead.

**Cost.** A stopped process of an earlier job keeps the next from starting. The refusal comes after 2 s. A finished job that is run again on new input still resumes, as the manual says: only its `description` can show the difference.

**Tests.** `checkpoint.OneDirectory`, and `Writers` in `checkpoint`.
Every case of the first fails against the library and launcher of `1ca4a8b`.
