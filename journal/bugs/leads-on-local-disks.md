# Leads and known gaps of local disks

**Found by** model testers of 3db911ab, mostly by reading the code and the journal. None had a script. The tests in `Damage` and `History` are in the store's simulator.

## Reproduced, and fixed

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On one host, a disk that spoilt what it was given cost every checkpoint within two saves. | Only a file's trailer was read back. | A job with no other machine reads all of it back, from the disk. | `Damage.AFileThatHasNoCopy...` |
| An inner loop that resumed from format 3 kept two old checkpoints for ever. | It saves under a new name, so nothing overtook them. | They go once the ranks that accepted them have that work on the disks further on. | `History.TheFilesOfAFormerName...` |
| A done task was not noted after a full disk had room again, and so ran again in the next job. | Only the next task's end caused another write. | A failed write is repeated at each of the ledger's intervals. | `archive.later.FullDisks` |
| Another user's folder `job.123` made the launcher refuse the directory. | It has the form of a folder of 0.1. | The launcher passes over it. The tools, which must read all, still fail. | `archive.later.Strangers` |
| The record took some 40 bytes for each rank of each object that was being resumed or handed on. With 4,096 ranks, a hundred objects would pass the 16 MiB that a launcher can send, and crash the leader. | It listed the sources of each part. | Ranks with the same sources share an entry. | `LargeResumption.*` |

**Cost.** On a single host, each save under `--checkpoint-dir` also reads the state from the disk once.

## Removed by earlier fixes

| Lead | Why it no longer happens | Test |
|---|---|---|
| With a step's receipts gone, a job went back in silence, or failed. | [A whole checkpoint needs no receipt](../who-owns-a-file.md), and each file names its disk. | `Damage.AWholeCheckpointNeedsNoReceipts` |
| A job that had shrunk warned of disks that were there as spares. | [Every job waits for its spares](furthest-work-passed-over.md) before it chooses. | `Damage.AJobThatHasShrunk...` |
| With over 64 ranks on a host, a save overflowed the queue to a holder. | [What is in flight is bounded for each pair of hosts](slow-link-loses-a-checkpoint.md). | `sick.SlowLink` |
| A slow disk failed a save, since a store acknowledges only after its backlog. | [Its launcher answers for it](busy-store-counts-as-lost.md). | `sick.BusyDisk` |

## On other pages

| Lead or known gap | Outcome |
|---|---|
| A new job passes over later work on absent machines, late spares, or fewer hosts | [Fixed, within the limits that the page gives](furthest-work-passed-over.md) |
| A refused job moves files | [Fixed](refused-job-moves-files.md) |
| Other arguments resume the state, or a renamed program starts afresh | Fixed: [the first](another-commands-state.md), and [the second](files-of-other-work.md) |
| Hundreds of objects pass a launcher's longest message | [Reproduced, and fixed](many-objects-crash-a-launcher.md) |
| Two gaps in Paxos | [Reproduced in the simulator, and fixed](gaps-in-paxos.md) |
| Cached files count as used memory; departures evict each other | [Fixed](small-counts-in-the-launcher.md) |
| A task bounces between two broken hosts | [Fixed](failed-starts-stay-on-a-host.md) |
| A fetch takes the first source that offers | [Fixed](fetch-keeps-its-first-source.md) |
| A spare's arrival restarts a job with no checkpoint loop | [See its page](moves-that-cost-work.md) |
| A save that a full disk has refused counts as saved | [Fixed](saved-but-not-on-the-disk.md) |
| A drain beside a full disk never returns | It fails after `HALYARD_STARTUP_TIMEOUT`, as [beside any repair that cannot end](repairs-that-cannot-end.md) |
| Two hosts lose one before their spare has its vote | [Fixed](host-lost-before-the-spares-vote.md) |
| `--restarts` runs out between two saves | [Fixed](lost-hosts-use-up-restarts.md) |
| A second job gets in during a restart; a removed directory is not made again | [Fixed](claim-between-incarnations.md), but for [a suspended job](second-job-that-sees-no-lock.md) |
| Saves land under a bind mount's bare mount point | [Fixed](mounts-and-cached-names.md) |
| Making or destroying an object waits for a stalled disk | [Fixed](destroy-on-a-stalled-disk.md) |
| A launcher's note is not synced | [Fixed](note-was-not-synced.md) |

## Limits

- One stalled disk of two hosts with no spare fails the other's saves too, as the loss of that host would end the job. [Only a minority can be routed round](sick-holder-fails-every-save.md), or the stalled disk alone could later resume an old step. That is **open,** in `known_bug.stalled_disk_of_two_hosts`.
- A file whose trailer cannot be read at the launcher's start is not tried again in that job. Nothing is lost: the job warns, and rebuilds it, goes back or fails, and the file stays for the next.
- A done task runs again if the only disk that has noted it is lost within seconds, and the whole pool with it. A task can run twice anyway, as the manual says, and its checkpoint goes only from disks that have the note.
- Inner loops that had *finished* under format 3 keep their files, which do not say what loop was around them.
- A group's first save in a resumed job waits up to 5 s for another group's files to be laid out. If that takes longer, a disk with only the documented room can be full for that save, which then stays in memory with a warning.
- On NFS, a fenced writer might reach its removed gate through the client's cache. That was never seen, and no real NFS has been tried. Such a writer removes only checkpoints that it knew of and has itself overtaken.
