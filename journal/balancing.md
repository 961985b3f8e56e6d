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
promises too much: 65% for 512 blocks, where the first move gave 30%. That job ends at 0.94 of the declared cuts, and the smaller simulated ones above 0.95.

## Slow machines

The search tries new cuts alone, and new numbers of ranks with new cuts. The ranks are seated one by one where they would finish soonest, and the number is chosen with the surface of its blocks, since the best one for the machines
may be a prime. One of eight hosts at half speed gives 30 ranks in place of 32, or 15 in place of 8 if each rank had a core.

**We expected cuts to be useless against one slow host among many.** For 1,024 simulated hosts the search kept the ranks, and thinned the slabs through that host. The other slabs grow by only 3%, and the job gained 65%.

## When to move

There is one policy, with no clock and no I/O. A spare is its first choice, since that changes no bit. Otherwise it chooses better blocks from one window, and holds each later window against those, so that chance cannot both suggest a move and confirm it.

The hard part is noise. A job on noisy machines is really uneven at each moment, and a move made for a spell that then passes loses twice. These are simulated even jobs of ten minutes, with four ranks on two cores for each host. Each host is slow for a fifth of the time,
at 0.5 to 0.9 of its speed, in spells of random length. A spell is *seen* if the launcher's timed calculation shows it, which slow memory would not. Each cell has the runs of 40 that lost steps, and then the mean and the worst against a job that never moves.

| Hosts | Mean spell | Seen | A | B | C | D, chosen |
|--:|--:|---|---|---|---|---|
| 4 | 3 s | yes | 0; 1.000; 1.000 | 0; 1.000; 1.000 | 0; 1.000; 1.000 | 0; 1.000; 1.000 |
| 4 | 3 s | no | 3; 0.997; 0.942 | 1; 1.000; 0.996 | 1; 1.000; 0.996 | 1; 1.000; 0.996 |
| 4 | 10 s | yes | 6; 0.993; 0.880 | 6; 0.996; 0.886 | 0; 1.000; 1.000 | 0; 1.000; 1.000 |
| 4 | 10 s | no | 9; 0.991; 0.873 | 4; 0.998; 0.952 | 1; 0.999; 0.952 | 1; 0.999; 0.952 |
| 4 | 30 s | yes | 19; 0.983; 0.845 | 19; 0.992; 0.886 | 10; 0.993; 0.886 | 12; 0.993; 0.905 |
| 4 | 30 s | no | 18; 0.975; 0.814 | 16; 0.981; 0.814 | 11; 0.988; 0.864 | 10; 0.989; 0.864 |
| 4 | 300 s | yes | 2; 1.060; 0.974 | 2; 1.060; 0.974 | 7; 1.054; 0.956 | 10; 1.051; 0.980 |
| 4 | 300 s | no | 3; 1.061; 0.990 | 3; 1.052; 0.870 | 4; 1.052; 0.989 | 4; 1.053; 0.988 |
| 16 | 3 s | yes | 0; 1.000; 1.000 | 0; 1.000; 1.000 | 0; 1.000; 1.000 | 0; 1.000; 1.000 |
| 16 | 3 s | no | 0; 1.000; 1.000 | 0; 1.000; 1.000 | 0; 1.000; 1.000 | 0; 1.000; 1.000 |
| 16 | 10 s | yes | 0; 1.000; 1.000 | 0; 1.000; 1.000 | 0; 1.000; 1.000 | 0; 1.000; 1.000 |
| 16 | 10 s | no | 4; 0.995; 0.897 | 0; 1.000; 1.000 | 0; 1.000; 1.000 | 0; 1.000; 1.000 |
| 16 | 30 s | yes | 4; 1.000; 0.958 | 4; 1.000; 0.958 | 0; 1.000; 1.000 | 0; 1.000; 1.000 |
| 16 | 30 s | no | 11; 0.991; 0.910 | 5; 0.996; 0.930 | 0; 1.000; 1.000 | 0; 1.000; 1.000 |
| 16 | 300 s | yes | 2; 1.110; 0.993 | 2; 1.110; 0.993 | 3; 1.090; 0.977 | 4; 1.084; 0.960 |
| 16 | 300 s | no | 3; 1.100; 0.938 | 1; 1.096; 0.986 | 2; 1.073; 0.989 | 3; 1.080; 0.980 |

    build/tests/bin/launch_test --gtest_also_run_disabled_tests --gtest_filter='*Table'

- The first rule moved after 9 s for any imbalance that was there from the start and was not the timed machine's, and after 18 s for any other. With spells of 2 and 5 s it lost in 4 runs of 20, by up to 19%. Most of that
  came after the spell: the job stayed in blocks that were a little worse than its first, by too little for another move.
- **A** watches how long each host's spells last, and waits four times the longest. It goes back to the first blocks for 2.5%. It moves early only if the hosts' times are steady.
- **B** also moves early only if a whole slab is dear, down to its cheapest block. A slow machine makes only its own blocks dear.
- **C** waits at least 45 s in place of 18. It gives up a fifth of the gain from long spells on 16 hosts.
- **D** is for real noise, in which C never found dear layers in 87 s. It lets the evidence for dear cells add up over more windows, and gives the median cost to blocks that are within the noise of it. Without the second, a real move cut by the noise, lost 9% and was undone.

So brief noise moves almost nothing, and long spells gain 5% to 8%. **Spells of about half a minute on a few hosts still lose,** 1% on average and 14% at worst: until one has passed, it cannot be told from a slow machine.
A grid that is cut along one axis, with an unseen spell in its first 9 s, is taken for one with dear cells.

The early move assumes that the job will run for two more minutes, since the launchers do not know its length.

## With real processes

With four ranks that sleep in place of computing, on crowded cores, 2 runs of 20 never moved. Their waits were delayed, so their machines seemed slow. A host that uses under a tenth of a core now counts as typical, and 20 runs of 20 moved.

`--balance` raised a launcher's processor time from 0.7% to 1.0% of a core, with four ranks, in one run. The coordinator's share at 1,000 hosts has only been simulated.

An even job on four hosts of one crowded machine, with busy loops in spells of 5 s, made no move in ten minutes. Its rate ranged from 70 to 137 steps a second.

    bench/balancing.py build/bin --hosts 4 --ranks 2 --spells 5 measured -- --size 160x160x112 --steps 100000

On the same four crowded cores, a host with busy loops got fewer ranks after 48 s. That promised 42% and gave 2%. Dear layers were recut after 33 s, which promised 13% and gave 7%. Each is one run, beside other work that took much of those cores.

**On an idle machine of 32 cores, two single runs made no move, and we do not know why.** One had a slow host among eight, for 62 s. The other had layers that cost 4, for 36 s. We have not measured what other cuts
would have gained there. So the gains above 20% are only the simulator's, but for the one below. Look into this first:

    bench/balancing.py build/bin --cores 2 --ranks 4 --slow measured -- --size 336x336x144 --steps 9500
    bench/balancing.py build/bin --cores 2 measured hand=14,16,18,20 -- --size 192x200x200 --blocks 8x1x1 --sponge-cost 4 --steps 3000

### On real machines

The question was whether their noise is of the kind that loses, and whether it hides a real imbalance. **It hides it.** These are single runs on eight shared machines of two cores, whose pace changed two- to threefold within a minute with nothing changed.

| | |
|---|---|
| An even job, 144 s | No move, at 95 to 180 steps a second |
| Busy loops on one host, 105 s | **No move.** It made 43 steps a second, and 56 with no loops. The checksums were equal. |
| Layers that cost 4, three runs of 42 to 83 s | **No move in two.** The third moved after 72 s, for slow machines, and gained 77%. |
| The same with even and with declared cuts, under 20 s each | 15 and 37 steps a second, but even cuts made 8 to 32 in the other runs |

So on such machines the policy is too timid, and declared costs are the better cure. We have no record of why each window failed. Likely causes are that two bad windows end the suspicion of dear cells for good,
and that every spell that passes lengthens the wait, to five minutes. The next thing to try is to judge by each block's least cost over many windows, since noise only adds.
