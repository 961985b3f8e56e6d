# Which of the waiting, batching and copying modes earn their place?

Each adaptive mode was switched off in turn, and was to go if it gained under 3% and mended no fault. These are the nine outside loss recovery. Commit `394b01f` has
the switches, and `bench/patterns/modes` in it runs them. The doubling was measured with an earlier form of them; `681fe54` has the doubling itself.

Figures are medians of three runs in turn, or of nine where marked, on 27 cores of an idle virtual machine. They are steps a second unless they say otherwise. **None was taken on several
machines.** For those, the older entries have figures for the hand-off delay and for sleeping.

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
| A preferred core | Shared-memory halo, nine runs | 5,618 | 5,441 | **removed** |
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

## Wrong guesses

- The first series showed no gain from noticing a shared core, and it was nearly removed. With 216 ranks a step is so slow that threads sleep at once anyway. It is worth 17% to 43% where a crowded
  job steps quickly. A mode must be measured on the case that it was made for.
- We expected the two rules for non-temporal stores to be one too many. With 216 ranks the trial alone makes 245, the rule alone 283, and neither 225. With 27 it is the other way round.
- The work on [cliffs](cliffs.md) added as many rules as this removed: a delay of zero for a program that polls, a longer one for a program with many peers, and the merging of strided puts.
