# A shared directory deleted a backup that held more work

**Found by** a model tester of the operator's tools: `shared-directory-deletes-a-further-backup`.

**How it showed.** Step 500 was moved to an archive, and two jobs began again in the empty directory. With the files put back, the next job resumed from step 20 with no word, and deleted step 500. It did so even if that was another command's.

**Cause.** Runs count from 1 in an empty directory, and a writer removed every checkpoint with a lower id, unread.

**Fix.** A manifest of format 4 ends with two more numbers, as a label on a local disk has them: its *lineage*, and its *distance* in steps from the initial state.
A writer reads all the manifests when it opens the folder, and removes only those of its own lineage that it has overtaken or found damaged. A member removes a part only once its manifest has gone.
A new job resumes from a checkpoint with a lower id if that is the same work, and has both more steps and more saves behind it. Counts also decide between a directory and the hosts' store, so a checkpoint with fewer saves cannot win.
Any other that is further on is named in a warning, and stays.

A model tester of that fix showed, in `backups`, that manifests with no lineage all counted as one, and that damage led back to the other start.
Such a manifest's lineage now comes from its owner, command and first run, and it stays until its step is passed. A restore tries the latest one's own lineage first.
Format 3 does not record the arguments. So if the backup and the files beside it are both of that format, it counts as the same work, and is not named if it has fewer saves.

[One label and one rule](../one-label-one-rule.md) have since replaced all that: the further backup wins whatever its saves, and no other branch is removed.

**Test.** `archive.ReturnedBackups`.

**Cost.** Each opening reads two more manifests. The checkpoints of a start that a backup has outdone stay until the user removes them.
