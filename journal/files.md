# Whose is a checkpoint file?

*A file is restored only into the run, ranks and blocks that it belongs to. A good file is removed only by a run that has superseded it.* The
[first design](checkpoint-directory.md) compared serial numbers, and looked only on the group's own machines. This is what replaced it.

## The name says it all

A file's name holds a digest of every member's program, description, ranks and layout, its lineage, its run and its step. So files are chosen and removed with
no read, a damaged file still shows whose it is, and a launcher can list files that it does not understand.

A file is `.tmp` until the vote has ended, and `.ckpt` after. One `.ckpt` thus proves that the checkpoint was saved. That needs no manifest, no room on a full disk, and
one more sync of the folder for each save. Without that sync a power loss could make a saved checkpoint look like an interrupted one, which the next job removes if it is not whole. A restore tries `.tmp` files too, since the vote may have ended at another member.

Within a lineage, checkpoints are ordered by step, and not by serial number: two runs may have resumed from one checkpoint without seeing each other, and the later may have got
less far. A program may also give a lower step than before, so what is ordered is the step plus all that has been taken off it.

## Which lineage

| The group | Takes |
|---|---|
| has a member that restored before | that member's |
| is all replacements | the one that the launchers were told of. They also know whether it has saved since it left a disk, which is then out of date. |
| is of a new job | one with the same arguments, and then the one that ran last; from spares alone only with the same arguments |

The last row is a judgement. "The hosts came back empty, and the spares ran last" and "the hosts were emptied to start afresh, and a spare was forgotten" leave the same disks.
The arguments tell most of those apart. Where they do not, the manual's rule holds that the same command resumes. Refusing would have stopped every job that was given a used spare.

## Other machines

Spares run no program, so launchers serve the files, through the hubs. A port of their own would be faster, but would need a hole in the firewall and one more
handshake to defend. Each launcher has one chunk of 128 KiB on its way, so a hub's link bounds the rate when *all* files are on other groups' machines. The server reads on the launcher's loop: a disk that hangs stalls
that launcher, as it would the ranks there. A group on several machines that share the directory asks nobody.

Nobody knows how many spares are still to come. They get 0.4 s, and 10 s more if a file or a note shows that something is missing. A host that does not answer
[is waited for](bugs/unanswered-listing.md), unless it is lost.

**What cannot be known.** If every machine of the new job was lost by a crash before the group went on elsewhere, its disks are byte for byte those of a job that was killed then. No
design can tell. A drain leaves a note, but only if some member stays: when all get notice at once, as at a time limit, the job may just as well have ended, and a note would refuse every resumption.
So there the launcher writes it, once it has heard that a replacement has saved, and [so do spares](bugs/files-on-absent-machines.md).

## One writer

An exclusive lock would let a paused process shut its replacement out. So a group's processes share a lock on one byte of `NAME.lock`, and look whether any other byte is locked.

Within the group, a check before each write leaves a gap in which a process can be paused. So the check is the write: every path leads through an empty folder that is named for the incarnation,
`writer-N/../FILE`, and a replacement renames that folder. An NFS client may go on seeing the old name until its cache expires. It can then remove only what is older than a checkpoint that it saw saved.
A symbolic link to `.` would do the same, but makes `cp -L` loop.
