# Checkpoints in a shared directory

*A synced manifest is the commit, nothing is renamed, and no file system is taken on trust.* [The manual](../docs/checkpoints.md#a-shared-directory) has the
format. This replaced [format 2](files.md).

## The problem

Format 2 served shared and local directories with one protocol, and had no list of a checkpoint's files. It guessed which kind of directory it
had from one look at a marker, and ordered files by a number that it derived from the program's steps. So:

- A file system that showed the marker late was taken for local.
- One without rename reported saves that could not be restored, since a failure to rename was ignored.
- One without locks let a second submission fence the running job.
- [Groups under other launchers](bugs/groups-under-other-launchers.md) began again in silence, and [falling steps](bugs/steps-that-count-down.md) ran out of numbers.

Local disks now belong to the launchers' stores, which leaves this code one case.

## The commit

| Option | Outcome |
|---|---|
| Rename the manifest into place | Not built: it needs rename. |
| A manifest under a checksum, alone | Not built: a torn first manifest must mean "start afresh" and a damaged one "error", and they look alike. |
| That, and then an empty mark in another folder | Chosen. Deleting all the manifests, or all the members' folders, still gives an error that names the step. |
| A folder for each checkpoint | Not built: every member would need to see a name that another had just made, at every save. With a folder for each member, a save needs no such name. |

It costs two more synced files at member 0. These are milliseconds for `halyard_checkpoint_save` and `_wait`, with 4 ranks on 4 cores and ext4,
the memory's share included. The runs alternated, on a machine that was busy with other work.

| State of each rank | Format 2 | Format 3 |
|---|---|---|
| 64 KiB | 4.7, 6.0, 6.0 | 6.1, 7.2, 7.7 |
| 64 MiB | 199, 197, 175 | 202, 156, 192 |

## Writers that wake late

Ordering by incarnation is not enough. An old group that is paused whole can wake, commit two more checkpoints and remove the one that its
successor is reading. So format 2's gates stay, but the old gate is removed and not renamed, and the last one outlives its job. The unit tests
pause an old member at each of its disk calls in turn, and run a successor meanwhile.

A job was first meant to keep its run through its restarts. But a late process might then take a new run, above its successor's. Every opening
now takes a higher run, which it chooses before it makes its claim, and the incarnation breaks a tie.

An NFS client may resolve a removed gate from its cache for a while. A writer still removes only checkpoints that are older than two of its own, and
its own are ordered below its successor's. That has not been tested on NFS: every odd file system here is a mock.

## Second submissions

| Option | Outcome |
|---|---|
| Refuse a file system without locks | It would turn away Lustre as it is often mounted. It would also miss `nolock` and `localflock`, where a lock is granted and other machines do not see it. |
| A claim that the user removes after a crash | A job that a scheduler requeues would never resume. |
| A lock, and a claim that is touched twice a second | Chosen. A live holder shows within 0.7 s. A dead one costs 4 s, but not if the same kernel granted its lock. |
| The launcher holds the claim between incarnations | At first not built, since no control loop may touch a disk. [It now keeps a lock](bugs/claim-between-incarnations.md) without doing so. |

Between two incarnations only launchers touch the claim, and those may be lost. So the earlier job has the right of way: it comes back, and
fences whoever got in. Only a new incarnation may do that. A save may not, since a job that had been given up for dead could then hide days of its
successor's work.

## Is it shared?

The claim is the probe. The wait follows the kind of file system, since NFS may need 60 s and a user with local disks should not.

A group on one host cannot ask anybody, and [connecting to other groups](bugs/groups-under-other-launchers.md) had already failed. Refusing every local
kind of file system would refuse a head node that exports its disk. So such groups look for each other's notes in the directory, and the user can vouch for it.

## Wrong guesses

- *Each member can clear a dead writer's leftovers just before its own first write.* One member's write came before another's removal, and a death just after a
  commit left three checkpoints. The test with room for 3.2 failed within three kills. Clearing is now a collective step.
- *A restarted job can treat a missing directory like a first start.* A job that goes on from memory opens it at every save, and would wait 10 s each time.
  A folder that the job has used is now neither waited for nor made.
- *The old layouts differ from today's only in form.* Format 1 listed entries as they were added, but packed pointers last. Its Python package put the
  grid's block in each name. Both formats held tables of the library's own. The upgrade undoes each, and is tested on files that those commits wrote.

## Open

- An old shard has only a digest of its owner's layout. So the upgrade rebuilds a missing file only if another member's layout is the same.
- The upgrade writes a shared directory, and nothing that `--checkpoint-dir` reads.
- A suspended job whose lock cannot be seen is taken for dead.

## Rare cases

A directory that is removed under a running job is made again, but not after a restart: the job cannot tell that from a spare that lacks it, and goes on with failed writes.

That test proves nothing for a group that runs on only one of the job's hosts. Such a group trusts a network file system. On a local kind, it is
refused unless a group on another host uses the directory within 10 s, or has done so before. If the disk is one that this host exports to the
others, say so by making the empty file `is-shared` in the directory.

| Case | What happens |
|---|---|
| The last job was killed within five minutes, and ran its member 0 on another machine or without locks | The new job watches the old one's claim for 4 s before it resumes. |
| A second job comes while the first is restarting, and sees [no sign of its launchers](bugs/second-job-that-sees-no-lock.md) | It gets in. If the first has a checkpoint on its hosts it takes the directory again, and the second's saves fail. |
| A second job comes while the first is suspended, and cannot see its lock | It takes the first for dead. The first's saves fail once it continues. |

## Format 5

Each object has the folder `NAME.checkpoints`, which only the job's user can read. No file in it is ever changed or renamed.

| Path in that folder | |
|---|---|
| `members/M/ID.part` | Member M's state |
| `ID.manifest` | Whose the checkpoint is, and each part's size and checksum. It is written after all the parts have been synced. Once it is synced itself, the checkpoint is committed. |
| `members/0/ID.saved` | A mark, made next. It is a block with the label, or empty after an upgrade. A manifest that is not whole is damaged if it has a mark, and otherwise was never finished. |
| `writer-*`, here and in each member's folder | An empty folder through which its process reaches the files. A later process removes it, and so fences the earlier one. |
| `claim-*`, `lock` | Empty files by which a job shows that it lives |
| `upgraded-*` | An empty note of each old checkpoint that `upgrade` has seen |

`ID` is `RUN-INCARNATION-COUNT-step-STEP`. The first three numbers order the checkpoints in time, and [the label](one-label-one-rule.md) says which is best. Each start of a job, and each
restart, takes a higher run than any that it finds.

Numbers are little-endian, with no padding between them. A *digest* is XXH3's of 64 bits. A *text* is its length in 8 bytes, and then its
characters. A manifest is one *block*, and a part begins with one:

| Bytes | A block |
|--:|---|
| 8 | `HALYMAN5` for a manifest, `HALYMRK5` for a mark, or `HALYPRT3` for a part |
| 8 | The digest of the rest of the block |
| 8 | The length of the whole block |
| | The values below. A part's block is then padded with zeros to a multiple of 4,096 bytes. |

| Bytes | A manifest's values |
|--:|---|
| 4 x 8 | The run, incarnation, count and step |
| 8 x 8 | The label: its work, job, timeline, count, step, distance, choice and chosen step |
| 8, and 16 each | The length of its ancestry, and for each earlier timeline its id and the last count taken from it |
| | Two texts: the program and the description |
| 8 | After an upgrade from format 2, the digest of the ranks; otherwise 0 |
| 8 | The number of members |
| 28 each | For each member: its rank (4 bytes, and -1 after an upgrade), its part's size, its part's digest, and the digest of its part's block |
| 280 | The command, as `CommandIdentity` lies in memory |
| 8 | A digest of the names and descriptions of the loops around the object, or 0 |

A new value goes at the end of a manifest, or of a part's block, and needs no new format: what a file lacks there is read as zeros. Formats 3 and 4 had `HALYMAN3`, no label and empty marks. Their parts are the same.

| Bytes | A part's values |
|--:|---|
| 4 | 0, or 1 for an upgraded part that lists no grid's blocks, and may list the entries that follow pointers before their turn |
| 4 | The number of entries. The rows below are repeated for each. |
| | A text: the entry's name |
| 8 | Its size. An entry of size 0 only states a fact, such as which block of a grid the member has. |
| 4 | Flags: 1 for a grid's field, 2 for an entry that follows a pointer, and 4 for one with marks |
| 6 x 4 | For a field: its `halyard_field_type`, components and dimensions, and its three axes from the fastest to the slowest |
| 15 x 8 | For a field, each along three axes: the grid's cells, the block's first cell, the block's cells, the array's extent, and the index of the block's first cell in the array |
| 6 x 8 | For a field: its ghost cells, by axis and side |
| 8 | With marks: their number. Each has its kind (0 for a field, 1 for cells, 2 for alike) and its size in 8 bytes each, the three rows of a field, the number of its boxes in 8 bytes, and 6 x 8 for each box's low and high corners. |

The state follows a part's block: each entry's bytes in turn, with no gaps. A field is a dense array of its extent, with its ghost cells. The hosts'
stores keep the same parts.
