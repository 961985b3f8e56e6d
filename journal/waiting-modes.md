# Which of the waiting, batching and copying modes earn their place?

Each adaptive mode was switched off in turn, and was to go if it gained under 3% and mended no fault. These are the nine outside loss recovery. Commit `394b01f` has
the switches, and `bench/patterns/modes` in it runs them. The doubling was measured with an earlier form of them; `681fe54` has the doubling itself.

Figures are medians of three runs in turn, or of nine where marked, on 27 cores of an idle virtual machine. They are steps a second unless they say otherwise. [Sixteen machines](#on-sixteen-machines) are below.

| Mode | Workload | On | Off | |
|---|---|--:|--:|---|
| Batching | Millions of small puts a second, TCP | 3.15 | 0.16 | kept |
| The hand-off delay | TCP halo | 2,541 | 1,068 | kept |
| Its long form | CPU µs a step, TCP at 200 steps a second | 524 | 704 | kept |
| Doubling the time for which it stays short | The same | 524 | 525 | **removed** |
| | TCP halo; and with 216 ranks | 2,541; 138 | 2,358; 137 | |
| Staying awake between frequent waits | Shared-memory halo | 6,421 | 2,567 | kept |
| Sleeping at once between slow ones | CPU µs a step, TCP | 524 | 665 | kept |
| Noticing a shared core | 216 ranks: shared memory; TCP | 274; 138 | 273; 142 | |
| | 64 ranks on 8 cores, 16 KiB strips, nine runs: shared memory; TCP | 5,652; 738 | 4,259; 585 | kept |
| | 4 ranks on 2 cores, likewise | 48,526; 6,224 | 33,956; 5,335 | |
| A preferred core | Shared-memory halo, nine runs | 5,618 | 5,441 | **removed**, and [later restored](one-machine-losses.md#shared-memory) |
| | The same, one word in each 4 KiB | 26,350 | 26,184 | |
| | TCP halo, nine runs | 2,612 | 2,489 | |
| Non-temporal stores when the cache overflows | 216 ranks on shared memory | 274 | 245 | kept |
| The timed trial of those stores | Shared-memory halo | 6,421 | 2,701 | kept |
| Backing off from a rising counter | Millions of small puts a second, shared memory, nine runs | 35.2 | 24.2 | kept |
| Timed sleeps once a raw pointer is out | Not switched off: a store through `shmem_ptr` would never end a wait | | | kept |

## The two close calls

**The preferred core.** Its medians lead by 1% to 5%, but single runs spread by 20%, and the means lead by -1%, 2% and 3%. An earlier series of three had it at +15%, +1% and 0%. It acted only when a
host had exactly one rank for each core, which the main job does not, and it changed the program's affinity behind its back, which had already caused one bug. `--bind` remains.

**The doubling.** The flat-out halo's median was 7% lower without it, but the ranges overlap (2,255 to 2,533 against 2,430 to 2,566), and the paced halo, for which it was made, did not move. The
later runs without it made 2,358 to 2,778.

## On sixteen machines

The main job ran as 64 ranks on sixteen one-core machines, with a wavefield, at `084932a` with the same switches. These are medians of three runs in turn. It uses neither batching nor the back-off,
so their rows show the noise. A longer series on later code was lost with the machine that held its records.

| Switched off | Steps a second | CPU µs a step |
|---|--:|--:|
| Nothing | 82 (80 to 85) | 739 |
| Batching | 89 (84 to 92) | 730 |
| Backing off from a rising counter | 85 (84 to 88) | 729 |
| The hand-off delay | 91 (84 to 94) | 724 |
| Its long form | 86 (84 to 90) | 745 |
| Sleeping at once between slow waits | 86 (80 to 87) | **925** |
| The yield before that sleep | 88 (86 to 89) | 717 |
| Noticing a shared core | 86 (85 to 94) | 713 |
| Non-temporal stores when the cache overflows | 87 (80 to 90) | 727 |
| The timed trial of those stores | 89 (87 to 93) | 726 |

None shows in the rate there. That the hand-off delay gained nothing was a defect, [since mended](cost-of-a-step.md#a-background-thread-that-never-went-back-to-sleep). The eight stay for what they gain on one machine,
which is from 12% to twentyfold, or for the fault that one of them mends. With [the network's thirteen](network-modes.md) that makes 21 of the 26, where the aim was 13. With the preferred core restored it is 22.

## Three tries at doing without a mode

Switching a mode off shows only that something is needed. So we built a simpler design for three of them.

### A shared core

`35aaaab` spins for only 1 µs, and yields after each look for frames, so that it need not know whether its core is shared. Four runs showed it level or ahead, and it was merged. Six more showed otherwise, and it was taken back.

| Steps a second | First series: with the mode; without | Second series: `c4cb0f9`, which has it; without |
|---|--:|--:|
| Shared memory, 27 ranks on 27 cores, one word in each 4 KiB | 25,400; 24,600 | 27,700; 24,600 |
| 64 ranks on 8 cores, shared memory | 4,610; 3,880 | 5,300; 3,750 |
| The same over TCP | 593; 695 | 615; 523 |
| 4 ranks on 2 cores: shared memory, and TCP | 51,900; 55,200, and 6,370; 7,950 | |

### The back-off

A pause of a quarter of the time waited so far, up to 1 µs, needs no knowledge of counters. It made 32 million puts a second, against 42 with the mode and 24 with nothing.

### One rule for non-temporal stores

With the trial choosing them at any lead, and no rule about the cache, 216 ranks made 540 steps a second, against 601 with both modes and 418 with the trial as it is. With every byte checked they made 227, 236 and 222.

## Wrong guesses

- The first series showed no gain from noticing a shared core, and it was nearly removed. With 216 ranks a step is so slow that threads sleep at once anyway. It is worth 17% to 43% where a crowded
  job steps quickly. A mode must be measured on the case that it was made for.
- We expected the two rules for non-temporal stores to be one too many. With 216 ranks the trial alone makes 245, the rule alone 283, and neither 225. With 27 it is the other way round.
- The work on [cliffs](cliffs.md) added as many rules as this removed: a delay of zero for a program that polls, a longer one for a program with many peers, and the merging of strided puts.
