# Stale local disks won over a further shared directory, and the reverse

**Found by** a model tester of e094c787, whose part was the tools: `stale-local-disks-delete-the-shared-checkpoint` and `stale-shared-directory-deletes-the-local-checkpoint`. They break P13, P58 and P78, with no fault.

**How it showed.** A job had both a `directory` and `--checkpoint-dir`. One held step 300 and the other step 1000, from jobs that had not seen each other's files. It restored 300 in silence, and its next saves removed 1000.

**Cause.** The two were compared by their counts of saves. Those order only the checkpoints of jobs that have seen each other's.

**The first fix** had the store say how many steps an earlier job's checkpoint was from the start. One whose steps had only counted up won over one that had made fewer, and counts decided the rest. Three cases were left:

| Case | Cause |
|---|---|
| `countdown_prefers_stale_disks` | Each place measured the distance from save to save, so a countdown's depended on which step was saved first. Counts decided. |
| `damaged-manifest-lets-stale-disks-win` | The latest manifest's step was paired with the distance of the one before. Counts decided, and the next saves removed steps 40 and 60. |
| `going-back-to-the-directory-deletes-the-local-step` | Saves after going back to the directory joined the lineage of the local checkpoint that lacked disks, and so seemed to overtake it. |

**Fix.** [One label and one rule](../one-label-one-rule.md). The ranks count the distance at their step calls and write the ancestry, and a job removes only its own ancestors.

**Tests.** `archive.BothPlaces`, `archive.Countdown`, and `Places` in `store_simulation`.

**Cost.** A branch that has lost takes room until the user removes it.
