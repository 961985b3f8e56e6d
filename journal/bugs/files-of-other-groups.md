# Files that other groups had left filled a local disk of the documented size

**Found by** a tester of operations.

**How it showed.** Two groups resumed on each other's machines, or a drained machine came back as a spare and joined the other group. Each disk kept the old group's two files beside its own three, a write failed,
and the job ended (P94). Each further group would have added two more.

**Cause.** A member removes only its own object's files. The launcher knew that the others were superseded, but only noted that.

**Fix.** A member whose write finds the disk full asks its launcher for room, and tries again. The launcher touches only that disk, and only lineages that run in this job. It removes a file only if that run has restored or saved a later step.

| First | Each folder's files before its newest saved one, if the group has saved a later step elsewhere, or has resumed in this job and does not write there |
|---|---|
| If the disk is still full | The rest, if the group has saved a later step elsewhere, and once the note that says so is durable |

So nothing goes while there is room. A later job that has only such a disk is told, as before.

**Open until `d20d084`.** A group's last file stays until the group has saved a later step, since until then it is one of the group's two newest. Until then a write on a disk with room for just three can fail, and says so. Another job's files are never removed,
nor are any under other launchers.

**An attempt that was undone.** A resumed group saves its restored step again at once. That save was reported to the launchers, and the old file of the same step then counted as superseded. The other group's writes all succeeded,
and `checkpoint.FilesOfOtherGroups` passed. But the slow group was left with one checkpoint in all, and two later jobs that resume from step 30 today did not:

| The later job | With the attempt |
|---|---|
| Has all four machines, and the slow group's new files are damaged | `HALYARD_NO_CHECKPOINT`: its work is lost |
| Has only the slow group's first machines | Is told that the ranks went on elsewhere, and has no file left to resume from |

A write that fails and says so is the lesser harm.

**Tests.** `checkpoint.FilesOfOtherGroups`. Two cases failed without the fix, and the other three show what must stay. `known_bug.checkpoint.file_of_a_slow_group` shows what is open.

**Cost.** After a disk has been full, removing the `*.left` notes may no longer bring back the superseded checkpoint. A write to a full disk costs two queries to the launcher, and two more tries if that has ever made room.

**Removed** by the hosts' store, whose record lists every checkpoint and its holders. `archive.local.SmallDisks` is the test.
