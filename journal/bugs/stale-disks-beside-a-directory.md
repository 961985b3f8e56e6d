# Stale local disks won over a further shared directory, and the reverse

**Found by** a model tester of e094c787, whose part was the tools: `stale-local-disks-delete-the-shared-checkpoint` and `stale-shared-directory-deletes-the-local-checkpoint`. They break P13, P58 and P78, with no fault.

**How it showed.** A job had both a `directory` and `--checkpoint-dir`. One held step 300 and the other step 1000, from jobs that had not seen each other's files. It restored 300 in silence, and its next saves removed 1000.

**Cause.** The two were compared by their counts of saves. Those order only the checkpoints of jobs that have seen each other's.

**Fix.** The store says how many steps an earlier job's checkpoint is from the start. One whose steps have only counted up wins over one that has made fewer. A job's own saves still go by count.

**Test.** `archive.BothPlaces`.

**Still open,** in `known_bug.countdown_prefers_stale_disks`: counts decide if the further one's steps have ever gone down, or if either is of format 3. The files do not say at which step a loop began,
so a countdown's distance depends on which step was saved first. A higher step with a greater distance can then be the older checkpoint.

A model tester of the fix found two more cases. No fix has been tried, and they have no test.

| Script | Cause |
|---|---|
| `damaged-manifest-lets-stale-disks-win` | The latest manifest's step is paired with the distance of the one before, so counts decide |
| `going-back-to-the-directory-deletes-the-local-step` | Saves after going back to the directory join the lineage of the local checkpoint that lacked disks, and so seem to overtake it |
