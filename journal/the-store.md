# The hosts' store

## The problem

Checkpoints lived in the ranks, and nobody had a list of them. All nine open bugs that lost data came from that. Four data shards and one parity shard also lost
the checkpoint in 7 of 24 runs in which a tenth of 40 to 64 hosts went at once. [The manual](../docs/checkpoints.md) says what the store does now.

## One path for a save, a repair and a resumption

A *layout* says which hosts should hold what of each rank's part. Every launcher works it out from the record, so the entry that makes one has no content. A store
spreads a part as the current layout says and reports that, and the leader commits the checkpoint under that layout once it has heard of every part. The entry does
not grow with the job. A repair is the same, after the part's new owner has fetched it. So is a resumption, whose ranks are answered only after that commit:
otherwise one member could get step 30 while another found it damaged and got step 20.

A commit under any layout but the one that the record calls for is refused. That one rule covers a holder that leaves between its acknowledgement and the commit.

## The code

The chance of losing a checkpoint on 1,000 hosts, each lost with a chance of a tenth, by calculation:

| | Sent | Lost |
|---|---|---|
| The owner's copy, and 4 + 1 | 1.25 | 99.7% |
| 16 + 9 in disjoint sets of hosts, as first planned | 1.56 | 0.2% |
| The owner's copy, and 16 + 9 round a ring | 1.56 | 0.8% |
| **The owner's copy, and 16 + 10 round a ring** | 1.63 | 0.2% |
| The owner's copy, and 8 + 7 | 1.88 | 0.3% |

Disjoint sets must be dealt again as hosts go, and were not built. The ring costs one more shard, and a loss moves only the lost host's shards. In 2,000 draws at
each of eight sizes from 40 to 1,000 hosts, 99.9 to 100% survived the loss of exactly a tenth, and 99.7 to 100% that of each host by chance. Jobs under 32 hosts keep
4 + 1: 8 + 2 costs the same and survives three hosts, but a shorter run of adjacent ones.

The old shards were quarters of the state, so a change to one quarter changed all the parity. Now they are striped in blocks of 16 KiB. With a tenth of the state
changed, a save sends 0.125 times the state in place of 1.25. Changes are found by the blocks' checksums, so the earlier part may be on a disk.

## Memory

On six hosts the state, two snapshots and two sets of shards make 5.5 times the state. With 1 GiB for each rank the peak was 5,648 MiB a host, which is that and
16 MiB. No code for one part does better while any two of six hosts may go. Parity across hosts' parts would need 4 times, but send twice the state, and read four
parts to restore one; it was not built. With a directory, shards go straight to files, and the rank gets its one snapshot back at the commit: 2.01 times.

Of the processor time of a large save, 38% was the launchers' proof of each message, 19% the kernel clearing pages for new shards, 5% checksums and 1% parity.
Keeping freed shards for the next save would gain the 19%, and hold the peak all the time in place of 4.25 times. It [came later](large-saves.md).

## A save's processor time

Four ranks of 3 MiB on each of 32 hosts, on four cores, in the tests' build, which optimizes little. Milliseconds for each host, in three alternating runs. About 20 are
the test program's own.

| | |
|---|---|
| As it was | 179, 200, 192 |
| Small shards from the heap, in place of a mapping each | 173, 189, 180 |
| And Poly1305, under a key for each message, in place of keyed BLAKE2b | 134, 125, 129 |
| And fewer copies of each piece, with a heap that keeps 32 MiB of freed pages | 137, 111, 116 |

Of the rest, a fifth is still the proofs, a sixth the sockets, 8% parity and 6% checksums. Working out all the parity shards in one pass was not tried. Nor was
compression: it would have to take less than the 5 ms or so that a MiB sent costs in all, on real wavefields.

## State that does not change

Only the program knows that cheaply. Write protection needs a signal handler or a recent kernel, and comparing reads as much as copying does. A call that *freezes* a
range would be safe to forget, but the slots that are yet to be written would still be copied, and it would have to be repeated after a restore. So the program
names its *changes*, and each save samples 64 bytes in 64 KiB to catch a forgotten slot. With a hundredth of 1 GiB changed, the pause fell from 0.22 s to 0.008 s.

Holders had copied all that was unchanged. They now share it in chunks of 2 MiB, and with a sixty-fourth changed the peak fell from 359 to 291 MiB for 64 MiB of state.
The owner still reads its whole part for the checksums, in 0.3 s for each GiB, and files are still written whole.

## The pause

It was 1.55 times one copy. We had assumed that `memcpy` bypasses the cache for a slice of 64 MiB, and on this processor it does so from 75 MiB. Our own streaming
stores made it 1.03 times. The first two saves were slow because their pages had yet to be made. A first incarnation now waits for the first snapshot's pages before
its loop, and makes the second's during the first save. That moves 0.6 s for each GiB to the start, and saves nothing, so a restart does not wait. There, with saves
back to back on six hosts, the second paused for 1.14 s where the others took 0.35 to 0.38 s. The first save frees the memory file from which the rank was restored,
so the rank now takes that as its second snapshot. Making another in advance would have raised the peak to 6.5 times the state. The pause has not been timed since on idle cores.

## Disks

A shared directory is used as if it were local disks: each launcher has a folder, and takes over those of ended launchers by a rename, which only one can win. That
writes shards which a shared disk does not need, but there is one mode, and nothing has to find out whether a directory is shared.

**A disk that takes writes and fails reads** was distrusted only for the checkpoint whose read had failed. So each later save was reported as on disk, and replaced the
files before it. Reading every file back whole would double a save's use of the disk, so a store reads only the trailer until the disk has failed once. A bad sector
elsewhere is still found only at a restore, and the shards cover that. A holder keeps no copy of what it has written, so it asks the sender to begin again, into memory.
A file that failed was also forgotten: it was never read again, nor removed. It is now set aside, and both are done. One whose trailer cannot be read when the
launcher starts is still not tried again in that job.

One limit stays. If every host of a small job is lost in turn, and a new job has only the machines that were lost, their disks can look like those of a job that
was killed earlier. It resumes from them if they are within what was promised, and warns if any disk of that checkpoint is missing. That limit went when [receipts came to name the disks](who-owns-a-file.md).

## What the simulation found

`tests/store/simulation` runs real nodes and stores through random losses, drains, notices, cuts, full disks, losses of power and resumptions.

| Wrong guess | What happened | Now |
|---|---|---|
| Write the new receipt, then remove the old | The removal was not synced. The old one came back, and six drained machines passed for the latest. | A rename replaces it. |
| The calendar makes a run unique | Two jobs had one run, and a stranger's part was restored. | A run ends in digits of the job's id. |
| Half of a checkpoint's disks are its quorum | That refused resumptions which were within the reported `hosts_lost`. | A receipt says how many may be missing, and no more are reported. |
| A resumption need wait only for spares | A cut of 16 s during one made it fail. | It waits for lost hosts as any restore does. |
| A keeper that is heard is alive | A crash, and a drain within 2 s, left the keepers with no majority. | The new keepers must be heard afresh. |

It also holds each store to the record at every step. Its cut of four tenths later caught the couriers: a healthy host whose two couriers were both cut off took the
leader's summonses for a sign that all was well, and was lost. It now answers them.

The tests of real jobs found one more: a job said "nothing was saved" before the spares that had been started first, with all the files, had called again.

## Further rules

A large job that has fewer hosts left than its code needs uses 4 + 1. A job on one or two hosts uses up to three holders.

A save sends only those blocks of 16 KiB that have changed, and a shard in memory shares each unchanged 2 MiB with the one before. Files and whole copies are written anew. At most `HALYARD_CHECKPOINT_WINDOW` bytes of each part are in flight, so a strip never queues behind more.
A save fails, with `HALYARD_NO_RESOURCES` at every member, if a holder has no memory for its shard, or takes none of it for `HALYARD_STARTUP_TIMEOUT`. The
checkpoint before then stays.

Without `--restarts` the stores take no more saves after the first failure. A group that has lost nobody goes on, and its saves are skipped with a warning.
In such a job a group's parts stay on their own hosts, and `hosts_lost` is 0, unless there is a `--checkpoint-dir`. With one, a group's save can wait for about 4 s when another group's host is lost.

A file counts as on disk only once its last block has been read back, past the cache. After one failed read, a store reads all of each new file back.
A file that the job needs and cannot read is tried again every 2 s.

## What it costs

These are for six launchers with one rank each, which shared four cores of a busy machine. `STATE_MIB=1024 ctest --test-dir build -V -R store.Memory` measures the first row.

| | In memory | With `--checkpoint-dir` |
|---|---|---|
| Peak memory with 1 GiB for each rank, counting the state itself | 5.52 times the state | 2.01 times |
| A save of a few bytes, from the call until it is saved | 3 ms | 23 ms |

The next come from `store_large_state MIB SAVES [SLOTS]` of the tests, on the same cores, in memory.

| | |
|---|---|
| The pause at a save of 1 GiB, where one copy takes 0.143 s | 0.144 to 0.148 s, from the first |
| The same if it is [tracked](../docs/checkpoints.md#large-arrays-that-change-little), and a hundredth has changed | 0.008 s, from the third |
| Making the pages for that copy, in the loop's first call | 0.6 s. After a restart it is done in the background, and a save that comes sooner pauses longer. |
| A host's processor time for a save of four ranks of 3 MiB, on 32 hosts | 0.11 to 0.14 s |

A save is one entry in the launchers' record. On 1,000 simulated hosts with 4,000 ranks, their leader receives 282 kB for it and sends 10 kB
(`STORE_HOSTS=1000 store_simulation_test --gtest_filter='*Leader*'`).

## The files of `--checkpoint-dir`

Each launcher writes only in its own folder, `store-JOB-INDEX-MACHINE-TOKEN`, and holds the file `lock` in it. At its start it moves in the files of launchers that
have ended. A file's name ends in `.new` until it is whole and synced. Names are for people: a job goes by what is inside.

| Name, after `TASK-OBJECT-ID.` | |
|---|---|
| `rank-R.part` | Rank R's part |
| `rank-R.K-I.shard` | Shard I of a code with K data shards. The part is cut into blocks of 16 KiB, and block S of a data shard is the part's block S x K + I. That of a parity shard is the sum over J of the part's block S x K + J, padded with zeros and divided by I xor J, in ISA-L's GF(256). |
| `TOKEN.receipt` | A note that the checkpoint was committed, and of how many hosts held it |

Those bytes are followed by a block with the mark `HALYSTR3`, padded to a multiple of 8 bytes, and then by that block's length in 8 bytes. The block has one text:

| Bytes | |
|--:|---|
| 4 + 8 | The task, and a digest of the object's identity |
| 4 x 8 | The run, incarnation, count and step. A run is the second at which its job began, and six random digits, or else above every run that the job found. |
| 2 x 4 | The object's members, and the job's ranks |
| 2 + 1 | `hosts_lost` as the program gave it, and whether it asked for copies |
| 8 | The job that began this work from its initial state |
| 4 + 1 + 1 | R, K and I. A whole part has K = 1 and I = 0. |
| 2 x 8 | The part's size, and the digest of its blocks' digests |
| 8 | The digest of the command |
| 1 | 1 for a receipt, which alone has the next row |
| 2 x 8 + 3 x 4 + 1 | Two numbers that order receipts; the holders, those of them that stood for a host index, and how many may be missing; and whether this host was no holder (0), another holder (1) or one of those (2) |
| 4 + 8 each | The number of the file's blocks, and the digest of each |

## One group's save beside another's first repair

`archive.local.SmallDisks` failed once in the whole suite, and 15 times in 512 on crowded cores. Two groups had resumed on each other's disks. One had restored, and saved again, while the other still had its files in both the old layout and the new.
That passed the room for three checkpoints that the manual asks for, so the save stayed in memory, with its warning. Nothing was lost.
A restore now waits, for up to 5 s, until the world's other objects have been laid out too. Holding back the pieces at a full disk was the other choice, but it needs a deadline in the path of every save.
