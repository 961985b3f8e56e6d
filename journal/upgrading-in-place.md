# Upgrading in place, and removing checkpoints

**The problem.** Format 5 gives every checkpoint a label, and running code reads nothing else. While it also read formats 3 and 4, the choice had a case for each, and two of those were bugs:
[a countdown](bugs/upgraded-countdown.md) and [an inner loop](bugs/old-inner-loop-under-a-new-description.md). But stored work must go on, on local disks too. There a host has only some shards, and may be upgraded weeks after the others.

## What is rewritten

| Option | Verdict |
|---|---|
| Gather all disks, rebuild each part, and write a shared directory, as for formats 1 and 2 | No. The disks of a thousand hosts fit on no one machine. |
| Write converted copies beside the originals | No. It needs twice the room, and two sets of files to explain. |
| Append a new trailer to each file | No. It copies nothing, but a crash in the append leaves a file that neither version can read. |
| **Replace each manifest and trailer by a rename** | Yes. It needs room for one file, and at any moment each file is whole in one format or the other. |

The last three were weighed by reasoning. A part's bytes therefore never change, and new fields of its preamble must be optional. On a local disk the price is one copy of each file. A shared directory's parts are not even read.
The price for the user is that there is no way back. Both old versions were run on upgraded files, in both places: they call them damaged, fail, and remove nothing.

## Where a label comes from

| Field | From | Why |
|---|---|---|
| Work | The lineage | |
| Timeline | The lineage, the run and the incarnation | One incarnation's saves follow each other. A later one may have gone back, so taking the whole lineage for one timeline would let step 15 remove step 60. |
| Ancestry | The parent, which only local disks of format 4 name, and the same job's earlier incarnations | Anything else is a guess, and an ancestor gets removed. So an earlier run's file is a branch of its own, which loses by its distance, and stays. |
| Distance | That of format 4, or else the step. For a countdown, 2^62 less the step. | See below |

Format 3 does not say where a countdown began. These were considered:

| Distance of a countdown | What goes wrong |
|---|---|
| The step, as before | The oldest backup wins. |
| The count of saves, or 0 | A job that has gone on from an old backup beats a file that had counted much further. |
| 2^62 less the step, for format 3 alone | A backup beats its own descendants of format 4, whose files do not show that they are such. |
| The same, for both formats | It beats a further branch that a later job began from nothing, on other disks. That costs a warning and no file. |

The direction is the one thing that a single file cannot show. It takes two saves of one timeline, which a disk nearly always has. Where disks differ the catalog takes the greatest distance, which is that of a disk that has seen the direction.
"Nearly always" was wrong for a job that had resumed and saved once: its two checkpoints have different writers, and the older one won. So where no timeline shows the direction, two saves of
successive counts do. That is a guess, so it never overrules a timeline: a loop that went back and then saved more often leaves such a pair too. `OldLabel` tests both.
An object's latest checkpoint is converted first, so an upgrade that is killed still has the one before to compare it with.

The same old checkpoint has other timelines in a shared directory than on local disks, since the two numbered their runs apart. A job with both [takes them for copies](bugs/upgrades-that-block-a-job.md#fixed).

## What running code keeps

It knows the old magics, so that it can name the cure. Only a whole block counts, or a damaged file would be refused for ever.
A launcher looks at a folder just before it takes that over. Looking at all of them at its start would have made every host read every file of a `--checkpoint-dir` that they share.
At first a spare with old files only warned. It could then write nothing, so a drain to it failed after the whole timeout, and every later save was only in memory. Now a spare or a replacement leaves with status 1, and names the cure.
To let it work beside the old folder was not chosen: its next drain could not hand that folder on.

A checkpoint may still name no command, and an inner loop still asks the store for its former id. The files hold only digests of those, so no upgrade can compute the new ones.

## Removing

`halyard checkpoint remove` does nothing without `--yes`, because an abandoned branch is exactly what saves a user from a wrong choice. It chooses only once it holds the locks that a job would, and reads every byte of the winner first.
At first a sound share of the winner was enough. A model reviewer showed that two old disks of six would then remove the only checkpoint that could be rebuilt. Now the winner must be wholly there, or have been chosen by the user.
Nor does an upgraded countdown's guessed distance abandon another start's branch.
Two more removed wanted work when they were tried: a branch of the same command on another declared input counted as abandoned, and `--step` took that step of two jobs at once.
Parts go before the manifest or the receipts. In a job's own order, a removal that was killed would leave parts that nothing names, and that a second run would not find.

## Tried as a user would

| Trial | Result |
|---|---|
| `upgrade` killed at each sync and rename, and `remove` at each unlink | The next run ends with the files of a calm one. |
| A tmpfs with no free block | `upgrade` fails and changes nothing. `remove` works. |
| A tmpfs with no free inode | `remove` fails in a shared directory, since its claim is an empty file. That stays: without a claim it cannot see a job on a file system that has no locks. |
| Three upgrades at once, 12 times | Two or all three are refused, and the job resumes after another. |
| Beside a live job of 48d5a931, in both places and as a survey | Refused, and nothing changes. Once that job is killed, it resumes. |
| Two programs' files on one disk | Both are converted, and `remove` finds nothing abandoned. In one shared directory, a described inner loop needs `HALYARD_SAME_WORK`, since either program's loop may have been around it. |
| A drain that fails for want of room for another job's files | The manual said to remove them and drain again. But `remove` refuses beside a job, and by then the host's index is the spare's, so that drained the wrong machine. |

## Tests

`tests/archive/old_work.py` has had 3db911ab and 48d5a931 write 32 unfinished jobs, six of them by both in turn. Each must resume at its step, and print what the old version printed in a calm run.
The first set had no compressed part and only empty shards, though its cases were named so: its field was too small, and then too noisy. Look at the files that a fixture really has.
