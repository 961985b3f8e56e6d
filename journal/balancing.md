# Balancing a job

## The problem

In lock-step the slowest rank sets the pace. Cuts that were chosen by hand made jobs with dear outer layers, or with one slow machine, a third faster. [Resizing](resizing.md) can give a running job any
cuts and any number of ranks on each host. What is left is to choose them, and to know when to ask.

## Declared costs

| The program gives | |
|---|---|
| A function of the cell | It would be called for each of 10⁹ cells, or sampled, and is awkward from Fortran and slow from Python. |
| A profile along each axis | It cannot say that a corner costs no more than a face. |
| A coarse array | A layer's edge falls inside an element. |
| **Up to 32 boxes, each with a cost** | Chosen. Two describe the layers exactly. Rough topography is left to measurement. |

A cut runs through the whole grid, so the best cuts are a hard problem, and the usual method improves one axis at a time. **We guessed that this would do, and it did not.** A corner block can only be relieved by
shortening it along all three axes at once. The table has the dearest block over that of the best symmetric cuts, for a cube with 64 cells to a block and layers of 24 cells that cost 4.

| Blocks along each axis | 4 | 6 | 8 | 16 |
|---|--:|--:|--:|--:|
| Make each slab's slowest block equal, one axis at a time | 1.045 | | 1.103 | 1.232 |
| The same, all axes from one measurement | 1.045 | | 1.103 | 1.258 |
| First make the slabs' cheapest blocks equal | 1.008 | 1.024 | 1.033 | 1.180 |
| First make their geometric means equal | 1.000 | 1.055 | 1.038 | 1.045 |
| First make their sums equal | 1.000 | 1.055 | 1.037 | 1.029 |
| **That, and search the line from the even cuts through those** | under 1.02 | under 1.02 | under 1.02 | under 1.02 |

The best outer length jumps from 52 cells with 6 blocks to 23 with 8, so there are two valleys. The number of blocks along each axis is still chosen by surface alone.

## What is measured

The ranks do nothing new for it, but to show their block on the status page. Each launcher already reads its ranks' waits and its machine's speed [for slow hosts](slow-hosts.md). Under `--balance` all do so, and send the coordinator
one message in 3 s, of about 150 bytes and 36 for each rank.

A block's work is the lesser of two numbers. Time outside waits is too much where ranks share a core, and processor time is too much where waits spin. Reading the thread's processor clock around each wait would be
exact, but puts two system calls into it. The work is then scaled by the machine's speed, so that slow machines and dear cells are separate inputs of one model of the step.

For `halyard top`, a step call reads the clock three times.

## Where in a block the cost lies

One measurement gives only each block's total. Take four blocks of 60 cells, with layers of 24 that cost 4, where the best outer length is 24.

| The cost within a block is taken to be | Outer length after each move |
|---|---|
| Even, and the earlier shapes are remembered (on paper) | 44, 36, 32 |
| **A smooth curve through the totals of all the shapes so far** (simulated) | 39, 31, 27, 24 |

A slab's share of the work does not depend on the other axes' cuts, so each shape adds points to one curve for each axis. The model multiplies the three curves, while layers really overlap, so in three dimensions it
promises too much: 65% for 512 blocks, where the first move gave 30%. That job ends at 0.95 of the declared cuts, and the smaller simulated ones above 0.95.

## Slow machines

The search tries new cuts alone, and new numbers of ranks with new cuts. The ranks are seated one by one where they would finish soonest, and the number is chosen with the surface of its blocks, since the best one for the machines
may be a prime. One of eight hosts at half speed gives 30 ranks in place of 32, or 15 in place of 8 if each rank had a core.

**We expected cuts to be useless against one slow host among many.** For 1,024 simulated hosts the search kept the ranks, and thinned the slabs through that host. The other slabs grow by only 3%, and the job gained 65%.

## When to move

That has [a page of its own](when-to-balance.md), with the solver's results.

## With real processes

With four ranks that sleep in place of computing, on crowded cores, 2 runs of 20 never moved. Their waits were delayed, so their machines seemed slow. A host that uses under a tenth of a core now counts as typical, and 20 runs of 20 moved.

`--balance` raised a launcher's processor time from 0.7% to 1.0% of a core, with four ranks, in one run. The coordinator's share at 1,000 hosts has only been simulated.
