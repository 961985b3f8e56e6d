# A job that has only machines which had crashed resumes from an old step

**Found by:** not recorded.

**Open until `d20d084`.** In part, with no fix. Each host of a group with local directories crashes in turn, and spares take over. The job is then started on the old machines alone. It resumes from the last step
that those disks have, with a warning. The newer files are not harmed, and a later job that has the spares takes whichever checkpoint is further on.

**Why that cannot be refused.** A machine that crashes writes nothing. So those disks are, byte for byte, what a job leaves that was killed just as its last old host crashed, and whose spares are gone for good. That is within
its level, and must resume. Nothing can be written in advance either, since both jobs are the same until then. Only a machine that saw the group go on could tell them apart, and none is there.
It needs the disks of the last old hosts to hold a checkpoint that can be restored by themselves, so the spares that ran beside them must be within its level. If they are more, as when six hosts crash one by one,
every member gets `HALYARD_NO_CHECKPOINT`. Refusing the rest would break the promise that a job resumes with two empty disks.
A host that is lost while the job starts is as absent as those spares, and is named in a warning, [though if it was replaced before the group looked, only when nothing is found](host-with-files-lost-in-set-up.md).

**What that argument did not cover.** These resumed from an old step in silence too, and are fixed.

| The new job | What is done now |
|---|---|
| Has a machine that a whole group had left in a drain. The ranks leave a note only if some stay, since all may be ending together. | The launcher, which stays until the replacements have saved, writes the note. |
| Has spares, or other groups' hosts, from whose files an earlier job had resumed | Their launchers write the note when they hear that the lineage has got further. |
| Has hosts that had crashed, and had come back as spares | Such a launcher asks for the job's runs when it joins, and does the same. |
| Has the right spares, but they join over 0.4 s late | A group on local disks goes on only by a restore, which writes a checkpoint on its old and new machines together. So the newest one on the old disks lacks a file. The job then waits 10 s for spares, and warns if the file does not come. |

With a note, every member gets `HALYARD_NO_RESOURCES` unless the newer files are found. No wait can cover a spare that comes later still, which cannot be told from one that never comes.
There is no warning if the last old host crashed during that restore, before it had written. The disks are then those of a job that was killed before any spare ran.

**Tests.** `checkpoint.MachinesLeftBehind` and `checkpoint.LateSpares`, whose five cases all failed without the fix. What is left: `known_bug.checkpoint.absent_machines`.

**Cost.** A job with restarts that resumes from local disks, of which one is empty or old, starts 10 s later. A job that has only the old machine of a drained group is refused, even if the group was killed before it had made a further step.
The launchers have one more message, and two have changed. Other cases are [found or refused](files-on-other-machines.md), and a shared directory has none.

**Removed** by the hosts' store, whose record lists every checkpoint and its holders. The old machines alone now get an error, but for [one limit](../the-store.md#disks). `test_it_is_told_if_they_never_come` in `archive.local.LateSpares` is the test.
That limit went when [receipts came to name the disks](furthest-work-passed-over.md).
