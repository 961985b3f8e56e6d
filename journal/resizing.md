# Other ranks, hosts and blocks for a running job

## The problem

The record fixed a job's ranks and hosts at its founding. New machines sat idle beside it. After a loss with no spare, one host ran two blocks, and in lock-step that halves the pace.
A *later* job could already [resume on other ranks](fields.md), but only from files: compressed parts in memory were refused.

## A resizing is a move

Nothing changes while ranks run. The ranks save and stand still, as for a drain, and the entry that opens the next incarnation carries another *shape*: the ranks of each host index, and any cuts.
After a loss the restart itself takes the new shape, so shrinking costs no second stop.

The store needed almost nothing. A new shape is a new layout, and the old checkpoint is repaired onto it as any other is, until the new shape's first save replaces it.

Three things had silently depended on the size. A lease grows with the hosts, so it now follows the most that the job has ever had, or a leader could outwait a straggler too briefly.
A process that rejoins has its old size in its variables, so it is killed. And a host's notes on time levels have a digest of a rank's cells, which another block would contradict.

## Knowing that the state can be recut

| Option | |
|---|---|
| Try it, and go back at a refusal | A smaller group's checkpoint is not refused: it has another identity, and starts afresh. Nor are files of single ranks. |
| A flag in each checkpoint's label | It is exact, but changes what is stored, and every repair must carry it. Not built. |
| **The members vote at each save, and one tells its launcher** | The word leaves on the socket ahead of the part, so it is in every report that could commit the save. The planner's first rule notes it, and it stands for the rest of the job. |

A shape changes only at an opening, when nothing can be committed any more. So there is no race with a save that brings an obstacle, such as a file that was opened late.
A job that has never saved is asked to, and the move is called off if the answer is no.

**A judgement:** a file that only rank 0 of several writes is taken to be the job's. Refusing it would rule out nearly every program, and a resumption on other ranks already allows it.

## Going back

A shape is on trial until it has saved new work. Programs refuse a size in every way: by an error, after `halyard_finalize`, by an abort, or by printing their usage and exiting with 0.
All but the first would end the job, and with it a checkpoint that is only in memory. So before the new ranks have stepped, each counts as an ordinary failure. An error on a machine that has never worked is put down to the machine.

**A wrong guess:** that every misfit shows as an error. A description with the number of ranks in it names another object, so the new shape would begin again at step 0, with a right answer and all the work lost.
The store now refuses an object on trial whose namesake has a checkpoint. A *name* with the size in it took [another rule](bugs/name-with-the-size.md).

**Another:** that ranks which step have started. A finished loop repeats its last steps before a later one restores, so a refused restore now ends a trial whenever it comes.

Later testers found [three more ways](bugs/new-shape-could-not-go-back.md) in which a trial ended too soon.

## Reading each part once

The first version did as a resumption from files does: each member fetched, checked and decoded every part that touches its block. Ghost cells make that up to 27 parts, for one layer of cells from most of them.

| Option | |
|---|---|
| Each member fetches the parts that it touches | The simplest, and still used for a shared directory. Commit 5b00a99f has it for the stores. |
| Fetch ranges of a part | A coded field is one stream for each column of its planes, with no index, and a face across the fastest axis touches every block. Not built. |
| **One member reads each part, and sends the others their cells** | Each byte is decoded once and travels at most once. A host that keeps its ranks has its parts already, and a new rank asks its store for none. |

The cells go as control messages, uncompressed, though slabs of zeros are left out. A mailbox holds 64 MiB, and two members that each waited in a send could have filled each other's, so receivers grant messages.

In a profile of that, the recut's thread spent over a third of its time on fresh pages, and a seventh in a map of the example's snapshot cells. Huge pages, and copying a lone box of cells by rows, remove both.

## Measurements

Each host is a launcher on loopback with cores of its own, on a virtual machine with 32 AMD cores. There were three runs of each, and all are shown.

**Standing still** is the longest time between two steps, with the save in it. `bench/resize.py BIN stand --ranks 2 --window 2 --warm-up 200` has 8 hosts of 2 ranks and a model of 300^3.
The two builds ran in turn. The later has other work in it too, so compare each with its own drains. No step was repeated in any.

| Seconds | Each member fetches its parts | Each part is read once |
|---|---|---|
| A drain, the mean of two | 0.53, 0.48, 0.49 | 0.51, 0.49, 0.34 |
| 8 hosts to 7 | 1.29, 0.94, 0.94 | 0.74, 0.67, 0.51 |
| 7 to 8 | 1.38, 1.14, 1.06 | 0.74, 0.69, 0.55 |
| 8 to 16 | 1.30, 1.06, 1.02 | 0.72, 0.76, 0.48 |
| 16 to 8 | 0.94, 0.81, 0.82 | 0.97, 0.78, 0.54 |
| Times a drain | 1.7 to 2.6 | 1.4 to 1.9 |

Huge pages and rows of cells are in the second column. By themselves they were timed only on a crowded machine, where noise hid them.

**The rate afterwards,** over the rate before, with one rank on each host. The aims were 1.7 within 10 s of doubling the hosts, and 0.8 after losing one of eight.

| `bench/resize.py BIN` | `grow` | `lose` | `lose --no-range`, with a guest |
|---|---|---|---|
| 8 hosts, 300^3 | 1.42, 1.63, 1.10 | 1.33, 1.18, 1.04 | 0.71, 0.47, 0.60, in the earlier build |
| 8 hosts, `--size 100x100x100 --solver "--sponge-cost 30 --cut-by-cost"` | 1.60, 1.61, 1.27 | 1.13, 0.86, 0.92 | 0.89, 0.79, 0.91 |
| 2 hosts, the same with a cost of 8, on four cores of a shared machine | 1.85, 1.68, 2.43 | | |

A grown job was stepping 1.4 to 2.2 s after its spares were started, of which 1 s is the wait for further spares. After a loss it stood for 3.3 s, as it does with a guest.

**From 8 hosts to 16 the aim was missed, and the ratios are rough.** The rate before the change varied by over half from run to run, and a job cannot really gain by losing a host.
The large model never passed 34 steps a second on any number of hosts, so it was probably bound by the one machine's memory. No job was started afresh on 16 hosts, which would show whether the recut leaves anything behind.

### Again, with a long thin model, and on real machines

`--size 2400x40x40 --window 4`, with other jobs on the machine's other cores. The real machines had two ranks on two crowded cores, and a model of 6000x60x60, or 300^3 for standing still.

| | Aim | One machine | Real machines |
|---|--:|---|---|
| From 8 hosts to 16 | 1.7 in 10 s | 1.43, 1.74, 1.61; stepping after 2.0 to 2.3 s | 1.1 and 1.1 |
| One of eight lost | 0.8 | 1.06, 0.93, 0.73 | 0.65 and 0.8 |
| Standing still, over a drain | under 2 | 1.3 to 1.9 | 0.9 to 1.3 |

The eight real machines that were added ran this job at 28 steps a second by themselves, and the first eight at 50. So the grown job's 46 to 55 is 1.6 to 2 times what its slower half allows.
A model with one cell along y took 5 s to start and 7 s to be recut, with 4 million cells for each rank. Its snapshot is the whole plane, so we suspect the marks of cells.

## What is left

- When the job shrinks, some members read two parts in turn, which doubles the recut's longest path.
- The repair of the old checkpoint competes with the recut, though the next save makes it needless.
- A field that every group holds alike comes from the first group only, whose members send it once for each new group.

## Tests

`record_sim resizing` and the store's simulator change the shape with a kill, a pause, a cut or a loss at a random moment. `tests/resize` holds real ranks at each of five moments for the same faults,
and its `campaign.py` strikes at random inside recuts of a larger grid.
