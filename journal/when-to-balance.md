# When to move a job to other blocks

[Balancing](balancing.md) can choose blocks for any measurement. This page is about which measurements to believe.

## The first policy passed its simulator, and never moved a real job

We logged each window of the solver on an otherwise idle virtual machine of 32 AMD cores, in six runs of 60 to 75 s. None moved. **An idle virtual machine is not quiet.** Equal blocks took from 0.50 to 0.78 of a step, with no time stolen or waited for,
and a host's time changed by 11 to 15% from one window to the next. The launcher's timed calculation showed none of it. We take it to be shared caches, memory and hardware threads. The simulator had 2% between spells.

| What the logs showed | Now |
|---|---|
| Better blocks were chosen from one window, so they fitted its noise. Their gain went from 63% to -11% beside a host at 0.43 of the speed, and three bad windows began the wait again. | Blocks are chosen for what has lasted. |
| Any fall of 20% ended a "spell" as long as the host's previous level, even a normal one. The job then waited four times that: 240 s after 65 s. | A spell is time above the typical host's, and counts only against a gain of its own size. |
| The speed was the mean of its samples. On a crowded machine one stretched sample made a block seem three times cheaper. | The median |
| All stolen time was charged to the ranks, so a host with more work seemed faster. | They get their share of it. |
| Work was capped by busy time times that speed. Processor time was steady to 2% where busy time swung by 20%. | Processor time, unless waits spin or the work is sleep |
| The job with "dear layers" had hardly any. Every slab of 248x248 cells has its own layers, and a repeated sweep finds its cells in the cache, so the outer ones cost 1.2 to 1.3. | The example has larger slabs. |

Nothing had said which test failed, so the launcher now says why the job stays, and logs each window.

## The policy

It has no clock and no I/O. A spare is its first choice, since that changes no bit. Otherwise it keeps five minutes of windows, and has four ways to find blocks. Each result is then tried on those windows as they really were.

| Blocks for | Evidence | Least gain |
|---|---|--:|
| Dear cells | Three windows since the shape began, in whole slabs, on at least two hosts. Two windows suffice to correct such a move. | 5%, 2.5%, or the noise |
| Whatever has lasted | Six of seven windows over 45 s or 2 min, or half of them over 5 min. It waits for four times the longest spell of that strength, or twice if the host has been slow all along. | 10% |
| Whatever recurs | With 32 hosts or more, blocks for the mean of 45 s gain in the next 45 s. | 15% |
| The first shape | The cause has gone. | 2.5% |

A block or a machine counts as typical unless it differs by more than three times the mean change between windows. The machines get the blame for dear blocks if the cost jumps where the host changes and not within hosts, since only then can fewer ranks be chosen for slow memory.
If going back loses too, all machines had slowed down, and the move may be made again.

### What each part gains, in the simulator

Speeds now wander by 14% with a memory of 15 s, unseen, as measured. These are ten minutes on eight hosts against a job that never moves, as the mean and the worst of 20 seeds. The other hosts' swings limit the gain to about 1.45.

| | The first policy | Doubt of one change | Chosen |
|---|---|---|---|
| One host at half speed, with one rank each | 1.21; 1.03 | 1.34; 1.26 | 1.36; 1.29 |
| The same, unseen | 1.15; 1.00 | 1.20; 1.07 | 1.24; 1.11 |
| With four ranks on two cores | 1.26; 1.00 | 1.43; 1.29 | 1.43; 1.31 |
| The same, unseen | 1.14; 0.99 | 1.41; 1.18 | 1.44; 1.37 |
| An even job in slabs | 0.999; 0.987 | 0.994; 0.972 | 1; 1 |
| An even job, with swings of 25% and 30% in common | 0.997; 0.953 | 0.985; 0.914 | 0.998; 0.986 |

- **A wrong guess:** that noise averages out from window to window. With a doubt of one change, falling as the root of the windows, half of the even jobs in slabs moved. Two changes left 1 or 2 of 20, and three none. Four found layers later: 0.91 of the declared cuts in two dimensions, against 0.97.
- **Another:** that a block should be drawn towards the median *work*. That freezes an earlier move's error, and ended at 0.88 of the declared cuts on noisy slabs. Drawn towards the median cost of a cell, and with the wider doubt, it is 0.95.
- A curve that is steeper at the grid's ends gains 1% on slabs, and nothing in three dimensions.
- Corrections after a move for slow machines only chased noise: a simulated job of 512 hosts moved nine times in 20 minutes, for no gain.
- A second timed calculation that fills the core did not follow the solver's time on a crowded Intel machine (a correlation of 0.12), where that was steady anyway. It was not tried on the others.

**Two bounds of the simulator's tests had been set low.** A job whose slow machine has recovered now regains all its pace, where 0.93 was asked. For 512 blocks with dear layers the bound rises from 0.92 to 0.94, and not to 0.95: the mean of 20 seeds is 0.956, and the worst 0.948.
The outer blocks stop at 35 cells. A face block gains nothing more until it is thinner than its layer of 24, and a smooth curve cannot see across that plateau.

With spells, as in [the first policy's table](#the-first-policys-options), long ones now gain 7 to 12% in place of 5 to 8%. **Spells of half a minute still lose,** in 7 to 10 runs of 40: up to 0.5% on average, and 17% at worst. On 16 hosts they did not before.
All these tables were made before the noise was weighed by each block's work.

    build/tests/bin/launch_test --gtest_also_run_disabled_tests --gtest_filter='*Table*'

## With the solver

Eight launchers on loopback, in groups of one machine's cores. The blocks that were found took turns with the others, in the same job.

| | Aim | Intel, shared; one run | AMD, with three jobs at once; three runs |
|---|--:|---|---|
| Layers that cost 4: over the best hand cuts, after 30 s | 0.95 | 1.09, and 1.37 over even cuts | Even cuts beat every hand cut in the two runs that finished |
| Layers that cost 10 | 0.95 | | 1.41 with no move, 0.89, 1.07 |
| A host at half speed, one rank each | 1.4 | 1.59, moving after 48 s | 0.94, no move in 57 s, 1.42 |
| The same with four ranks on two cores | 1.4 | | 1.69, 1.59, 1.14 |

The AMD machine had up to 7% of its time stolen and was bound by its memory. A shape's rate changed up to threefold between turns, and most figures are of one turn, so that column says little.

    bench/balancing.py build/bin --turns 14,18,22,even --seconds 70 measured -- --size 192x320x320 --blocks 8x1x1 --sponge-cost 4
    bench/balancing.py build/bin --slow --turns even --after 62 --seconds 80 measured -- --size 336x336x144

**An overloaded machine still hides dear cells.** With sixteen jobs of sleeping ranks on eight cores, beside other work, 20 of 100 made no move in two minutes. A cheap rank's delays exceeded its busy time, so its work seemed to swing by up to 197%, and that set the doubt for all.
The noise is now weighed by each block's work, and a sleeper's work is at least three quarters of its busy time. At a load average of 570 the tests then passed in 4 runs of 10, and with the first policy in 1. At 115, all 23 did.

## On real machines

The questions were whether their noise still hides an imbalance, whether it causes moves that lose, and what fewer ranks for slow machines gain among dozens. They were written here only after the run had begun.
These are single runs on shared machines of two cores, so crowded that an even job's pace ranged from 33 to 183 steps a second.

| Eight hosts | Aim | |
|---|---|---|
| Layers that cost 10 | 0.95 of the best by hand, in 30 s | **1.13.** It moved after 12 and 21 s, and made 20.9 steps a second in turns with 18.5 for the best of three hand cuts and 13.3 for even ones. |
| Layers that cost 4 | The same | 0.96 of even cuts, which beat every hand cut, since a slow machine set the pace. One turn of each. |
| Busy loops on one host | 1.4 | **Missed: no move in 110 s.** It saw a gain of 31 to 95%, but other hosts' spells had raised its patience to 156 s. That is now halved for a host that has always been slow, which only the simulator has tried. |
| An even job, 10 min | No move that loses | Four moves, which changed the pace by +72%, +1%, +7% and +32%. The second did not pay for its 0.9 s. It was an early move for dear cells, which can no longer follow one for slow machines. |

### Among dozens of hosts

With 48 hosts of eight ranks, we gave each host 2 to 12 ranks by its mean time over 16 s, and kept their total. In turns **the job made 44, 46 and 37 steps a second, against 34, 24 and 17.** One machine was four times as slow as the median. Each change stood for 3.1 to 3.7 s.

With 64 hosts, the slowest took 3.3 times as long as the median in the mean window, but it was one of twelve machines in 49 windows. The policy waited, since nothing lasted, and so it did with busy loops on six hosts. We replayed those speeds.

| Ranks are chosen from 45 s by each host's | Gain in those 45 s | Afterwards | Afterwards, with the loops |
|---|--:|--:|--:|
| Time in six of seven windows | 1.01 | 1.11 | 1.36 |
| Median time | 1.26 | 1.15 | 1.23 |
| **Mean time** | 1.56 | 1.25 | 1.46 |

So some machines are the slowest more often, and the third way above was added for them. On the two replays it moves after 102 and 93 s, and gains 1.26 and 1.95 over the few windows that remain. **It has not run on real machines.**
With 32 simulated hosts, of which 2, 4 or 8 are three times as slow in two of five spells, it gains 1.4, 1.6 and 1.6 over ten minutes, and 1.08 at worst, where the policy without it gained 1.03. With none or half of them so, it loses up to 2%.

### 512 hosts

Measuring costs the coordinator one message of about 450 bytes for each host in 3 s. One late report used to void the window, and now the one before stands in for it. A search for 4,096 ranks takes about 0.15 s of the launcher's loop, so there is at most one for each window, and each way rests for 20 s.

These are simulated, with speeds from 0.5 to 1, for 20 minutes with restarts of 4 s. Each cell is one run's steps against a job that never moves, before and now.

| Ranks on two cores | Speeds | Steady | Swings of 7% | Swings of 14% |
|--:|---|---|---|---|
| 4 | Seen | 1.19; 1.18 | **1.12; 1.06** | **1.06; 1.00** |
| 4 | Unseen | 1.00; 1.16 | 0.99; 1.02 | 1.00; 1.00 |
| 8 | Seen | 1.23; 1.21 | 1.16; 1.13 | 1.06; 1.08 |
| 8 | Unseen | 1.04; 1.23 | 1.00; 1.12 | 1.00; 1.06 |

Where the speeds are seen exactly, blaming the machines mixes the unseen noise into them, and the first policy did better.

The model leaves out that uneven shares put more faces between hosts. On 490 real machines a handful were on all of the critical path, at three times the median's time. That is the case of the replays, so we expect 1.25 to 1.7 there.
To deal the *same* blocks unevenly would change no bit, and so could be the default. That is not built: a move to other shares is still a recut.

## Faults

`tests/resize/balanced_test.py` makes a move that loses, and so is undone. A kill, a cut, a lost host or a lost coordinator came at each of five moments of both moves, and all 20 jobs ended in their first blocks with every cell right. Programs in Fortran and Python are balanced there too. These depend on a real measurement, and so are run by hand.

## The first policy's options

It chose better blocks from one window, and held each later window against those.

The hard part is noise. A job on noisy machines is really uneven at each moment, and a move made for a spell that then passes loses twice. These are simulated even jobs of ten minutes, with four ranks on two cores for each host. Each host is slow for a fifth of the time,
at 0.5 to 0.9 of its speed, in spells of random length. A spell is *seen* if the launcher's timed calculation shows it, which slow memory would not. Each cell has the runs of 40 that lost steps, and then the mean and the worst against a job that never moves.

| Hosts | Mean spell | Seen | A | B | C | D |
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

- The first rule moved after 9 s for any imbalance that was there from the start and was not the timed machine's, and after 18 s for any other. With spells of 2 and 5 s it lost in 4 runs of 20, by up to 19%. Most of that
  came after the spell: the job stayed in blocks that were a little worse than its first, by too little for another move.
- **A** watches how long each host's spells last, and waits four times the longest. It goes back to the first blocks for 2.5%. It moves early only if the hosts' times are steady.
- **B** also moves early only if a whole slab is dear, down to its cheapest block. A slow machine makes only its own blocks dear.
- **C** waits at least 45 s in place of 18. It gives up a fifth of the gain from long spells on 16 hosts.
- **D** is for real noise, in which C never found dear layers in 87 s. It lets the evidence for dear cells add up over more windows, and gives the median cost to blocks that are within the noise of it. Without the second, a real move cut by the noise, lost 9% and was undone.

So brief noise moves almost nothing, and long spells gain 5% to 8%. **Spells of about half a minute on a few hosts still lose,** 1% on average and 14% at worst: until one has passed, it cannot be told from a slow machine.
A grid that is cut along one axis, with an unseen spell in its first 9 s, is taken for one with dear cells.

The early move assumes that the job will run for two more minutes, since the launchers do not know its length.

On eight real machines D made no move in 105 s with busy loops on one host, nor in two of three runs with dear layers.
