# Fields that outlive their decomposition

## The problem

A checkpoint was a list of each member's bytes. One from four hosts was refused on three, because the blocks follow the hosts, and on any other number of ranks. Under `--checkpoint-dir` a job of
another size started afresh. A part already recorded where a grid's field lay, but nothing read that. Python's `gather` gave every member every block, and C and Fortran had nothing.

## Saving stays as it was, and the restore cuts anew

| Option | |
|---|---|
| Save one global array | Every save would pay for a shuffle that one restore in thousands needs. Not built. |
| Each old part is read once, and its cells are sent to their new members | The least reading. It needs an all-to-all with flow control on the restore's thread, which has only control messages. Not built. |
| **Each member reads the old parts that touch its block** | No new transport: a file, or the store's fetch. A part is checked whole, so it is read once for the survey and once by each member that needs it. |

The survey is one round for each group's worth of parts. A part's facts have a fixed size: a box in fractions of its grids, which serves for several grids at once, and 16 digests of what is held alike.
A member then counts the cells that it was given, and refuses unless each came once. So a wrong box can cost a refusal, but not an answer.

The bad case is slabs along one axis into slabs along another, where every member reads every part.

## What each byte gets

- **Ghost cells.** Leaving them alone is wrong for a program that exchanges at the end of its step, and for `halyard-seismic --exchange-every 2`, which computes its own. An exchange after the restore
  misses the other time levels, and what a program writes beyond an open end. The rule is now that a member gets a window on the array of a job of one rank. It needs no knowledge of which axes wrap. Ghost cells that [stand for nothing](bugs/recut-fills-unused-ghost-cells.md) came later.
- **Padding.** Filling it like ghost cells breaks a sum over zero padding. Leaving it alone breaks a staggered grid that keeps its last face there. So it is left alone if the saved padding was all one
  value, and otherwise the checkpoint is refused. The same holds for marked cells outside the block, which were at first dropped: a program that gave local indices would have lost its traces in silence.
- **Pointers.** An entry is matched by its name and turn, so a role stays a role. Nothing is inferred from a size or an address in C. In Python an array that is a field's own is marked without asking.
- **What is held alike** is compared among the old parts, and not at each save. So the mark costs a save nothing, and can be added after a refusal.

**A wrong guess:** that fields and alike entries would do for `halyard-seismic`. Its traces are neither. Holding them at every rank multiplies a save, and a grid of receivers cannot follow the wave's
blocks. Hence marks for cells. Its stored checkpoints also have a time level and the traces in one entry, so an entry takes several marks in turn.

## Identity

The stores knew an object by its members. Looking for "the same object with other members" would leave two lines of checkpoints, and four ranks, then three, then four would go back to the first in
silence. So the whole job's object now has one identity at every size, and the former one is only read. A smaller group's default name is its first rank, which is another group's at another size.
Such a group needs a name and a directory.

Parts of ranks that the new job lacks would all have gone to the last host, so they go round the hosts again.

## Scatter, gather and files

Member 0 streams a file in slabs of 2 MiB. Members that each write their own rows would need a shared file system, would make a call for each short row, and could tear pages on NFS. The price is one
member's bandwidth.

A sender packs a piece in its arena and the receiver gets it. With puts, a failure would leave writes in flight, and the memory would need a quarantine.

That memory was at first taken for each call. Making and wiping its pages cost 1.26 ms for a scatter of 1 MiB. The grid now keeps it, and that alone gave 0.07 ms.

## Measurements

Four ranks on four cores of a shared machine, a cube of floats with one ghost cell, in milliseconds. Each run takes the median of 101 calls, or of 5 for the largest, and the table has the range of three runs.
Open MPI uses subarray types with sends and receives, and MPI-IO with a sync. Both write to a local disk.

| Cells | | Scatter | Gather | Write | Read |
|---|---|---|---|---|---|
| 16^3 | C | 0.018-0.021 | 0.019-0.024 | 0.8-1.2 | 0.03-0.04 |
| | Fortran | 0.021-0.027 | 0.023-0.029 | 0.8-1.8 | 0.03-0.04 |
| | Python | 0.041-0.042 | 0.041-0.043 | 0.9-1.2 | 0.05-0.06 |
| | Open MPI | 0.003-0.005 | 0.003-0.004 | 1.5-3.6 | 0.5-2.2 |
| 64^3 | C | 0.07-0.09 | 0.13-0.14 | 1.9-2.4 | 0.13 |
| | Open MPI | 0.04-0.07 | 0.03-0.09 | 1.7-3.9 | 0.6-2.6 |
| 400^3 | C | 29-34 | 29-33 | 100-123 | 28-33 |
| | Fortran | 28-32 | 31-34 | 103-119 | 30-38 |
| | Python | 29-32 | 39-41 | 109-118 | 30-37 |
| | Open MPI | 21-25 | 19-31 | 130-147 | 70-79 |
| 400^3, over TCP | C | 69-86 | 69-82 | 161-184 | 69-78 |
| | Open MPI | 53-61 | 41-47 | 147-161 | 117-126 |

Files are level with MPI-IO or ahead. Scatter and gather are behind: each piece costs two control messages, which take a socket even on one host, and the receiver copies it twice. They are made a few times in a job,
so that was left.

Restoring that field of 256 MB, as saved by 8 ranks, took 0.15 to 0.16 s on 8 ranks, 0.27 to 0.30 s on 6, 0.23 to 0.37 s on 3 and 0.61 to 0.73 s on 16, in two runs each on the same four cores. Nothing was measured across machines.
