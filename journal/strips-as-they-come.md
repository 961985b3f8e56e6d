# Strips as they come

## The problem

On two-core machines the cores are idle for over half of a step. Yet a rank expanded nothing until its last strip had come, and sent nothing until it had compressed all. So eight passes of the codec, of about 45 µs each, lay between one rank's last arrival and the next's.

**The question for real machines:** what does it gain to move that work into the wait? One machine cannot say, since it has no tunnel and no stolen time. 27 are the fewest on which a host has six neighbours.

## Options

[One patch](trials/work-in-the-wait.patch) has a switch for each. The figures are rates over that of the library as it was, with a sealed, compressed wavefield, in turns.
The first two columns are three runs each on a quiet 32-core EPYC, as sixteen hosts of two cores and four ranks; each ratio is good to 0.02 to 0.09. The last two are of 27 crowded machines, three of which lost 37% to 49% of their time to other tenants.

| | Imitated | The same, with packets delayed by 1 to 2 ms | Real, four ranks each; a rank's µs (818 before) | Real, eight each (658) |
|---|---|---|---|---|
| **Take each strip when it comes** | 1.04, 1.02, 1.01 | 1.02, 1.03, 1.05 | | 0.93 ± 0.20; 695 |
| Send each strip when it is compressed | 1.02, 1.01, 1.03 | 1.02, 1.01, 1.02 | 0.94 ± 0.11; 856 | |
| Both | 1.04, 1.06, 1.07 | 1.05, 1.04, 1.05 | 1.11 ± 0.10; 847 | 0.96 ± 0.20; 701 |
| Both, with a yield after each send | | | 1.06 ± 0.19; 880 | |
| Both, but expand early into a buffer and unpack in order | 0.96, 0.99, 0.99 | 0.97, 0.95, 0.98 | 1.08 ± 0.13; 869 | |
| Both, and predict the next strips while idle | 1.00, 1.01, 1.00 | 0.97, 0.96, 0.99 | 1.04 ± 0.12; 902 | 0.85 ± 0.17; 754 |
| That, with a yield before each prediction | | | 1.00 ± 0.14; 925 | |
| Both, and keep no original (unsafe: only a bound) | 1.12, 1.14, 1.12 | 1.11, 1.11, 1.11 | | 0.94 ± 0.17; 698 |

**We guessed a gain of a fifth, and were wrong.** [The run on 490 machines](where-the-time-goes.md) shows why. The pace is set by a few machines that are never idle, and those find their strips waiting. Only their processor time counts, so [packets were the better aim](packets-in-a-slow-step.md).

## The choice

- **A strip is taken when it comes,** if any of the rank's edges is on a socket. A host that is behind pays nothing for that. Each strip's signal sets its edge's bit in [the step's counter](../src/memory/arrivals.h), so there is still one word to wait on.
- **The grid and the inboxes do so unasked, and a function must ask,** by `halyard_halo_wait_each`. The old call promises that all strips have arrived, and a function that adds them up would get other bits in each run. A buffer that kept the order cost more than it gained.
- That work is not counted as waiting. A fast host would otherwise seem to have less to do than a slow one, and the launchers judge hosts by that.
- **Strips still leave together.** Each send wakes the tunnel, and the host that sets the pace would pay for that.
- Predicting ahead takes a sixth off the codec's passes on the critical path, and adds 7% to a rank's time.
- **The original stays.** It is 6% where memory is the limit, and 1.4% of a real machine's busy time. The newest strip of the history could stand in for it. But the sender may be a step ahead, a restart or a history of two overwrites that strip, and it lacks NaNs and huge values.

## Raw strips, sealed

These are steps a second of `bench/peers.c`, with eight ranks on eight quiet EPYC cores over TCP, as means of six runs. Single runs lay up to a tenth from them.

| | Not sealed | Sealed |
|---|--:|--:|
| As it was | 3,980 | 2,820 |
| Each strip taken when it comes | 4,120 | 2,890 |
| And packed straight into its outbox, with no copy for a resend; **kept when sealed** | 4,140 | 3,180 |
| And sent as between hosts, and encrypted from where it lies | 4,210 | 3,240 |

Between hosts a strip is now encrypted from where it lies. On a busy Xeon that took a raw step from 474 µs to 449, and on the EPYC it gained nothing that we could see.
With 27 ranks on eight cores and stamped strips, none of these changed the rate, and neither did staging every strip.

## The solver's blocks

On 216 machines [the library had cut 12x9x8 blocks, and the twin 12x12x6](second-run-at-size.md#the-solver). That is not why the solver led by so little. With four ranks a host, the library's choice sends 4% less between hosts, in as many strips, by calculation.
With 27 blocks of each kind on one machine, the stencil and the copies together took 29,800 and 30,700 samples for the cubes, against 29,200 and 32,100. With a tenth more cells it was 35,600 for both.

## Where one machine stands

Three runs on a quiet 32-core EPYC, with 705be7d8 in turns. Ratios are good to 0.03 to 0.1, unless a row says otherwise.

| | Aim | Now | Over 705be7d8 |
|---|--:|---|---|
| 27 ranks on eight cores over TCP, of the floor | 1.1 | 0.68, 0.73, 0.70 | 0.99, 0.99, 1.03 |
| The same, sealed | 0.95 | 0.59, 0.54, 0.56 | 1.06, 1.02, 1.05 |
| 216 ranks, compression on over off | 0.55 | 0.41, 0.43, 0.43 | |
| The same, sealed | 0.55 | 0.59, 0.59, 0.60 | |
| The grid object, over the fastest of 14 ways of its peers in each single round | 1.3 | 0.95, 1.23, 0.89 | 0.80, 1.17, 1.11 |
| The same, sealed | 1.1 | 0.81, 0.76, 0.80 | 1.08, 1.10, 1.09 |
| Sixteen imitated hosts, compressed | | | 0.94 ± 0.17, 1.05, 1.04 |
| 27 ranks on 32 cores: TCP; shared memory | | | 1.03, 0.95, 1.01; 0.97, 1.04, 1.02 |
| 8 ranks on shared memory, with strips of 64 bytes | | | 1.01, 0.93, 0.94, each ± 0.15 |

By the medians the grid object made 3,580 steps a second, or 2,860 sealed, Open MPI 3,530, MPICH 3,120 and PETSc 3,010.
The last row may be the price of clearing the counter at each step, which is one more locked instruction in a step of 3 µs.

- **Sealing adds 9% to 27% to a rank's time in the first row's job.** On a Xeon the cipher alone was 96 µs beside a floor of 195, so no library could pass 0.67 of that floor.
- **Unsealed, the kernel copies as much for us as for the floor:** 85 µs each on the Xeon. With strips of 64 bytes a step took 75 µs against 38, and no function of ours had over 1% of the samples. To pass the floor, a strip would have to cost the kernel less than a bare send and read.
- Compression on over off is [at the memory's limit](cheaper-exact-strips.md#processor-time).

## A test that began to fail

`halo.damaged` then failed in 3 of 51 loaded runs, with no strip fetched again. `HALYARD_IMPAIR` drew for each edge as its strip was opened, so the order of arrival chose which edges a seed damaged, and all of a rank's three hits could fall on edges that only send.
We first took it for bad luck in too few steps, and a reviewer pointed out that the seed is fixed. The draws are now made for all edges at once, in their earlier order. The unchanged test passed 72 of 72.
