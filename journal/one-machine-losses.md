# Why had one machine become slower?

## The problem

After a round of work on many hosts, [the comparison](cost-of-a-step.md#the-comparison-with-other-libraries) was behind `c4cb0f9` in five scenarios, and 4,096 ranks over TCP on 32 cores made 0.29 steps a second against 5.2.
There were five causes. Two were removals of modes that had been judged on noisy runs, or on another workload. The cures are `0c659c3`, `862cd1f`, `e66f2db`, `dc99417` and `d249335`.

Figures are from an idle 32-core virtual machine unless they say otherwise, as medians and ranges of runs in shuffled order. Compare only within a table. [The record](performance-record.md#after-the-work-on-many-hosts) has the final runs.

## Thousands of ranks over TCP

512 ranks on four cores of a busy machine showed it in ten seconds. The median step was as quick as before, and one step took 5 s.

- **A huge page for each rank, all in one step.** The staging buffer is allocated once 2 MiB have been sent, which is in the sixth step. This virtual machine takes 20 ms to supply a huge page, and that was 24% of the profile. The old
  code never staged a borrowed source after a pause, and that rule went with [the cold copy](network-modes.md). Now borrowed sources get the page only if they would fill it within 10 ms. Below that rate staging them saves nothing.
- **Waiters that polled the lock.** Each tried again every 2 ms, in case the one that was woken had no core. With the holder preempted, 128 background threads on each core did so, and took 15% of the time against 4%.
  The first waiter is the one that an unlock wakes, so it now sleeps until then. Only those behind it, and those that report a failure, try again.

| 512 ranks on 4 cores, single runs | Steps a second | Slowest step, s |
|---|--:|--:|
| `c4cb0f9`, 10 steps | 7.7, 7.8 | 0.4, 0.3 |
| Before, 10 steps | 1.6, 1.1 | 5.3, 8.2 |
| The lock alone, 30 steps | 3.9 | 4.6 |
| Both, 10 steps | 7.7, 6.4 | 0.3, 0.3 |

4,096 ranks now make 5.5 steps a second, against 6.3. The rest is not traced.

We rejected allocating the page only after many more bytes. That would move the stall out of a short benchmark and into a real job. Blocking puts must be copied anyway, so they still get the page at any rate, as they did at `c4cb0f9`.

## Loss on loopback

The round trip that [the estimator](one-estimator.md) measures includes the time that the peer takes to read. On loopback that is nearly all of it, but the kernel acknowledges at once, so a loss can be seen much sooner.

| The first probe leaves after | 1% of 1,500-byte packets lost | 1% of strips lost | The same, 216 ranks, two runs |
|---|--:|--:|--:|
| *First series* | | | |
| `c4cb0f9` | 442 (438 to 462) | 1,932 (1,817 to 2,020) | |
| The estimate | 393 (391 to 398) | 1,867 (1,778 to 1,934) | |
| The same, from the oldest fragment and not the newest | 418 (401 to 431) | 1,881 (1,762 to 1,930) | |
| At most 200 µs | 446 (440 to 459) | 1,953 (1,825 to 1,999) | |
| At most 100 µs | 438 (424 to 445) | 1,874 (1,619 to 1,884) | |
| *Second series* | | | |
| `c4cb0f9` | 464 (458 to 473) | 2,014 (1,604 to 2,059) | 154, 167 |
| The estimate | | | 162, 164 |
| At most 200 µs | 488 (454 to 493) | 1,907 (1,874 to 1,952) | **133, 146** |
| The same, with later probes by the estimate | 470 (461 to 477) | 1,828 (1,769 to 2,052) | 146, 162 |
| **At most 200 µs or a quarter of the round trip** | 490 (470 to 504) | 1,863 (1,856 to 2,024) | 158, 160 |

The last row was chosen, for peers whose minimum round trip is within 100 µs. Other peers' timers are as they were. A third series of seven runs had it at 2,100 (2,019 to 2,126) with strips lost, against 2,095 (1,919 to 2,172).

Its first form failed the simulator's test of a slow link with a short minimum round trip, with 2.8 probes for each strip. So it now applies only while the round trip is under 8 ms, which is the longest that a peer leaves a frame unread.

## Shared memory

The cause was the removal of [the preferred core](binding.md#a-home-core-without-pinning). With `--bind` the new code was level with the old or ahead (29,600 against 28,200), and with a spare core, where the old code does not use that mode, it was 3% behind, within the noise.

| 27 ranks on 27 cores, twelve runs | Steps a second |
|---|--:|
| `c4cb0f9` | 28,600 (26,300 to 30,000) |
| Without the mode | 25,800 (23,100 to 27,100) |
| Sleep when a yield shows a shared core, so that the wake-up finds an idle one | 25,000 (22,800 to 26,400) |
| The same after three such yields | 26,000 (24,500 to 27,500) |
| **With the mode** | 28,200 (27,400 to 30,400) |

It gains 9%, where a mode must gain 3%, so it is back. The two designs that leave the program's affinity alone gained nothing.

## Small puts over TCP

Callgrind counted 11% more instructions for each put, spread over the new header fields, the write combiner and the timeouts. The scenario lasts 70 ms; one that is eight times as long had the loss at 8%, not 20%.
Each put also worked out its connection's timers, though the first of a batch has already queued the connection for service. The others now skip that. The rate went from 2.71 million a second against 2.94 to 2.91 against 2.98, in ten and twelve runs.

## Processor time when paced

Six more runs gave 414 µs a step (400 to 475) against 408 (383 to 420), before any of these changes. The final runs gave 393 against 374, again with ranges that overlap. We found no cause.

## Wrong guesses

- That the collapse was a storm of probes, or the detector. The old code sends as many probes, and its detector takes as much time.
- That the loss scenarios lost their time at the start, while the estimate is still zero. A long warm-up changed nothing.
