# The sealed step, and shorter restarts, at size

## The questions for real machines

A step waits for the slowest machine, and a restart for the slowest in each round, so neither can be judged on a few dozen.

1. On 216 two-core machines with four ranks each, what does a sealed wavefield make over the floor, exact and rounded, [in turns](taking-turns.md)? And beside 48d5a931, and at 0.1% loss?
2. What does the solver make over its twin there?
3. With 4,096 ranks and a host lost each minute, how much of the time is useful, and is the checksum that of a calm run?
4. Which is the largest job that holds 200 steps a second, of 8, 27, 64 and 125 machines?

A first run left 1 to 3 open, so we ask again on 216 machines and three spares, the fewest that the targets allow.

## The answers

| On 216 machines, sealed | Aim | First run, flawed | Second run |
|---|--:|--:|--:|
| An exact wavefield over the floor | 1.6 | 1.49 ± 0.64 | **1.40 ± 0.11** |
| The same over 48d5a931, which does not seal | | 0.68 ± 0.29 | 0.95 ± 0.08 |
| Rounded to 15 bits, over the floor | 2 | 2.02 ± 0.51 | **1.68 ± 0.15** |
| Rounded, over the floor with 4 KiB | 0.85 | 0.72 ± 0.16 | **0.71 ± 0.08** |
| The solver over its twin | 2 | none | **1.11 and 1.31** |
| At 0.1% loss, over the clean rate | 0.85, on quiet machines | none | 0.98 ± 0.13, on crowded ones |

**The four aims for speed were missed, and no gain in steps over 48d5a931 is shown.** The step is now sealed for about the same processor time. The checksum after a lost host was the calm one.
We did not run 4,096 ranks, so question 3 is answered only for 864.

Both sets of machines were crowded. Their processors differ by up to twofold, and their traffic passes through tunnels that use the same two cores. Compare only within one group of rows.
Intervals are of 95%. The turns had compression forced on, and the floor has CUBIC. No byte was wrong in any run. `bench/results/at_size.jsonl` has every turn.

## The first run, at f563a496

| | Steps a second | p50, ms | p99, ms | A rank's µs for a step |
|---|--:|--:|--:|--:|
| **Turns of 25: 14 rounds** | | | | |
| Exact | 37.0 | 14 | 217 | 1,193 |
| Rounded | 50.2 | 12 | 120 | 991 |
| 48d5a931 | 54.3 | 11 | 132 | 622 |
| The floor; with BBR | 24.9; 23.6 | 22; 24 | 267; 338 | 335; 429 |
| The floor with 4 KiB | 69.9 | 7 | 120 | 129 |
| **Turns of 300: 3 rounds** | | | | |
| Exact; the floor | 42.9; 30.7 | 13; 20 | 179; 204 | 1,158; 323 |
| **The network loses 0.1%: 8 rounds** | | | | |
| Exact; rounded | 48.1; 53.8 | 12; 10 | 144; 139 | 1,158; 1,019 |
| 48d5a931; the floor with a short timeout | 51.2; 28.6 | 13; 22 | 107; 236 | 761; 336 |
| **Clean again: 5 rounds** | | | | |
| Exact; rounded | 38.5; 52.6 | 13; 10 | 196; 129 | 1,196; 965 |
| 48d5a931; the floor with a short timeout | 42.7; 27.1 | 12; 18 | 188; 283 | 669; 332 |

The solver made 33.1 steps a second, and 38.1 with rounded strips. Five things went wrong.

- **The floor handicapped our own variants.** It takes a raw pointer in the job that it shares with them, and so their waits woke every 0.5 ms. 48d5a931 had a job of its own, and took half their processor time. 2d1e8c4b ended those sleeps, and in the second run the two are level.
- **Six variants left 14 rounds,** and intervals of up to a half. The long turns gave 1.40 ± 0.76, so whether short ones flatter anybody is still open.
- **Loss and no loss did not take turns,** and the lossy run was the faster.
- **The twin printed no rate in its 45 s.** It prints nothing until its last step, and three ranks failed in a send as the job was ended, so it was still stepping. In the second run it needed 50 and 61 s in all, for fewer steps.
- **Neither run of 8,000 steps finished in its time,** so no checksum was compared.

## The second run, at 8db48f9d

In the first group, the median machine lost 9% of its cores' time to other tenants and was idle for 68%. The worst lost 63%, and the least idle had 16% to spare.

| Turns of 20 | Steps a second | p50, ms | p99, ms | A rank's µs for a step |
|---|--:|--:|--:|--:|
| **160 s: 25 rounds** | | | | |
| Exact, 3.5 times smaller | 34.4 | 22 | 128 | 963 |
| Rounded, 12 times smaller | 41.4 | 19 | 104 | 796 |
| 48d5a931 | 36.1 | 20 | 129 | 1,001 |
| The floor | 24.6 | 32 | 160 | 470 |
| **45 s: 22 rounds** | | | | |
| Rounded | 46.7 | 16 | 93 | 768 |
| The floor with 4 KiB | 65.6 | 11 | 70 | 194 |
| **60 s: 18 rounds** | | | | |
| Exact | 31.4 | 23 | 158 | 983 |
| Exact, with `--loss 0.001` | 30.7 | 23 | 165 | 1,139 |

- **What stops the ratios.** By the two groups together, bare sockets with 4 KiB make only 2.4 times the floor. Rounded strips are nearly as small, but take four times their processor time: 260 µs is the codec, and the benchmark makes and checks every byte, which the floor does not.
  Most machines are idle, so we think that the step is the processor time of the most crowded few. We did not profile them.
- **Rounding gains 1.20 ± 0.12** over the exact exchange.
- **Loss hides in these stalls,** so this says little about quiet machines. The lossy variant had a job of its own, so that it could not slow the clean one's connections. It took 16% more processor time.

### The solver

There were 1,000 steps with default settings and no checkpoints, timed from step 400. In the order of the runs, **the solver made 34.3 steps a second, its twin on MPICH 4.0 30.8, the solver 32.0 and the twin 24.5.** The twin does not seal.
An [earlier crowded set](step-at-size.md#216-machines) gave 1.3, and a quiet one 1.7. The library cut the grid 12x9x8 and the twin 12x12x6. We did not try the library on the twin's cut, which is the next thing to do.

### The largest job that holds 200 steps a second

These had four ranks on each machine, no compute, and turns of 100 for 15 or 20 s. Several jobs ran at once on separate machines, which may have shared hosts.

| Machines | Exact, in each job | Rounded, in the same order |
|--:|---|---|
| 8 | **215**, 143, 106 | **263**, 181, 127 |
| 27 | 82, 81, 64, 47 | 87, 88, 79, 62 |
| 64 | 87, 37 | 97, 42 |
| 125 | 55 | 67 |

**Eight machines did, in one job of three, and no larger job came near.** Which machines a job gets matters as much as how many: [a quieter 27](taking-turns.md#the-question-for-real-machines) made 178 to 189, exactly.

## Lost hosts

The solver saved in memory, and a host was stopped for good. A spare took its place each time.

| | First run: three losses, a minute apart | Second run: one loss |
|---|--:|--:|
| The last verdict, after | 2.2 to 2.4 s | 2.4 s |
| The last rank stepped again, after | 3.7, 3.6 and 3.9 s | 4.1 s |
| A save cost | 0.52 ± 0.16 s | 0.35 ± 0.14 s |
| Saving; standing still; repeated | 6.9%; 4.0%; 2.4% | 5.3%; 8.6%; 11.7% |
| Useful | 86.7% of 218 s | 74.5% of 46 s |
| The checksum | not reached | **that of both calm runs and both twins** |

The second is too short to give a share of useful time: its one loss repeated 158 steps, which is about a whole interval between saves.
