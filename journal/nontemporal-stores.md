# Many ranks, one memory

## The problem

With 216 ranks on 27 cores, the exchange on shared memory was at 0.93x the best peer. We had looked for the time in the scheduler, and it
is not there. The strips take 330 MB, and at 400 steps a second the ranks copy 34 GB/s. An ordinary store first fetches the line that
it overwrites, so three times that goes to and from memory, whatever the order in which the ranks run.

## Four approaches

They are behind switches in commits `c94fcc7` and `007408d`. Steps a second: the median and range of three runs, in turn, on an idle
machine. *Stamped* writes and checks one word in each 4 KiB, and *dense* every word.

| | Stamped | Dense | `--uneven --shuffle` |
|---|---|---|---|
| As it was | 408 (380 to 425) | 239 (207 to 242) | 201 (186 to 210) |
| Sleeping at once, not yielding | 355 (322 to 385) | | |
| Neighbours pinned to one core | 415 (382 to 469) | | |
| Huge pages, at allocation | 401 (391 to 425) | | |
| Huge pages, for parts that prove busy | 432 (385 to 460) | 241 (209 to 247) | 208 (194 to 215) |
| **Streaming stores** | 574 (564 to 614) | | |
| Streaming, and huge pages for busy parts | 641 (601 to 669) | 281 (244 to 305) | 231 (216 to 254) |
| Floor | 387 (344 to 415) | | |
| Best peer | 461 (430 to 481) | | |

**Streaming stores are kept**: they fetch nothing. On another day, with the rule below and no huge pages, the stamped exchange made 676
(646 to 706, six runs) and the best peer 506 (467 to 543), which is 1.33x.

**Huge pages were the wrong guess.** With 64 ranks on 8 cores they had given 13% to 24%, so I built a careful version. At full size the gain
was within the noise, and `MADV_COLLAPSE` held one step up for 60 ms. They may add a tenth beside streaming, which is not worth that pause.

On 8 cores, an AVX2 loop of ordinary stores was 10% slower than `rep movsq`, and with prefetching 19%.

## When to stream

Streaming everything is ruinous where the strips do fit in the cache: 27 ranks fell from 26,000 steps a second to 9,000. Medians of six,
from commit `f482d96`, with a last-level cache of 32 MiB:

| Ranks, strip | Written in a step | Stamped: ordinary, streamed | Dense: ordinary, streamed |
|---|---|---|---|
| 27, 128 KiB | 20 MiB | **7,270**, 4,780 | 1,370, **2,150** |
| 54, 64 KiB | 20 MiB | 2,920, **3,340** | 1,140, **1,530** |
| 100, 64 KiB | 38 MiB | 1,250, **1,730** | 560, **870** |
| 27, 256 KiB | 41 MiB | 1,480, **2,130** | 490, **840** |

So a rank [streams](../src/memory/working_set.h) when what it writes between two waits, times the ranks on its host, exceeds that cache.
Above that size streaming won every case, and it won by more where every word is written and read. Below it some gain was left unused, [and much more than we thought](fresh-strips.md).

The rule reads no clock. One that went by the length of a step, or of a copy, would be changed by its own decision, and
[we have met such a loop before](waiting.md#wrong-guesses). It takes the other ranks to write as much as this one, so a lone heavy writer among many
idle ranks streams too soon. That case was not measured, nor was any processor but this one.
