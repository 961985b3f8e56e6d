# Under other launchers, groups that came back on each other's machines began again in silence

**Found by** a tester of the clients.

**How it showed.** Two shots of `halyard-seismic` ran under `mpirun`, with a directory on each machine's own disk. The same command, with the machines in another order, began both at step 0, with status 0.

**Cause.** Other machines' files are read through `halyard run`. With no such launcher the list of them was empty, as if every machine had been asked.

**The first fix, in part.** The group is told. Each rank leaves a note on its disk. A group that finds nothing is refused if one of its ranks is new to a disk which has a checkpoint of the same command, and the note of a rank that now runs outside
the group's machines. Another group's files alone would not show that: it may share the machine or the directory, and have saved first.
A tester of the fixes showed that this missed a machine which had only gained ranks. So a note also has a digest of the ranks on its machine, and one that differs counts too.

**Removed by** refusing a `directory` that is not shared, at the first restore, even for a group on one host: see [the shared directory](../shared-directory.md#is-it-shared).
Local disks now need `halyard run --checkpoint-dir`, whose stores find a group's files on any machine of the job. The notes are gone.

**Tried.** Ranks served their own disks by control messages, from their first restore until the job's last barrier, and left a `.left` note beside each file that they gave out. A group asked one rank of every other machine, for up to 10 s.

| A group asked | What worked | What broke |
|---|---|---|
| Only where it is now refused | The known bug's case, swapping back and forth, and two groups of two machines | It was still refused, 10 s later, if the other machine's group had a set-up of 13 s or no checkpoint object this time. A group on a new machine still began at step 0 in silence. |
| Whenever it found nothing | A group on a new machine resumed too | Every first job waited 10 s. And after a job in a wrong order had failed, the right order was refused, since one group had taken its files away. |

Both were undone. The first cures only cases that get an error today, and takes away that error's promise that the earlier order resumes: it then depends on another group's set-up.
A server in every process from `halyard_init` would not depend on that. But each group's first restore would then connect to every machine of the job, and a cut from any of them could evict it. That has not been built.

**Tests.** `launch.Reordered`, `archive.NotShared` and `archive.local.OtherMachines`.

**Cost.** Under other launchers, checkpoints on disk need a shared file system.
