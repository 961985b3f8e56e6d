# Who runs the loop

*The lease is now called the hand-off delay. Its doubling has [since been removed](waiting-modes.md), and it is [zero for a program that polls](cliffs.md#polling-ones-own-memory). Running out with data waiting [no longer shortens it](cost-of-a-step.md).*

## The problem

Writes must land while the program computes, which needs a background thread. But a strip that wakes that thread, which then wakes the
waiter, pays for two wake-ups. And the moments between a program's calls are just when its neighbours' strips arrive.

## The options

1. **Both threads in one `epoll_wait`.** The kernel wakes the background thread whenever the other is busy sending. Rejected on paper.
2. **Hand over at the end of each wait.** The same, for every strip that comes before the next wait. Rejected on paper.
3. **A lease.** The background thread watches the sockets through an outer epoll, which a calling thread can switch off without waking it.
   A timer switches it back on if the caller does not return within 1 ms.
4. **A lease that can cover a whole step.** At 200 steps a second, the third option still woke the background thread in each step, for
   its timer or for an early strip: 7% of all CPU samples.

We kept the fourth: [8 ms](../src/agent/handoff_delay.h), until someone depends on promptness. That is a probe, a request, a quiet, bulk data, a
backlog, a held batch, lossy weather, another sleeping thread, or a lease that ran out with data waiting. It then drops to 1 ms for
50 ms, and for twice as long each time that the need comes straight back.

CPU µs a step, 8 ranks over TCP at 200 steps a second, three runs (commit `e4b58fd`):

| Bare sockets | Long lease | 1 ms lease |
|---|---|---|
| 212, 223, 215 | 312, 332, 292 | 369, 374, 359 |

**The price:** the first quiet or get aimed at a process that has just left the library may wait 8 ms, and later ones 1 ms. A program that
polls a word with plain loads, straight after sending, sees it change that much later.

## When the lease collapsed

With eight ranks on each core, `perf` put a quarter of all samples in the background thread, which should have been asleep. A slow wait
[yields once](cold-caches.md) before it sleeps, and it did so while it held only the lease. On a crowded core that yield can outlast the
lease, which then counted as a program that had not come back. The short lease ran out sooner still, and the caution only ever doubled, up
to a minute. The variants are in commit `c31b121`. Each line adds to the one above; 96 ranks on 12 cores, two runs, on a busy machine:

| | Steps a second | Thousands of sleeps | |
|---|---|---|---|
| As it was | 160, 163 | 265, 264 | |
| Take the loop before yielding | 176, 179 | 142, 144 | kept |
| Excuse a lease that ran out inside a call | 174, 177 | 143, 144 | dropped |
| Let the caution fall again; only an urgent probe shortens the lease | 174, 187 | 145, 133 | kept |
| Stop the lease's timer at every sleep | 175, 191 | 139, 129 | kept |
| Put off the loss timers at each acknowledgement | 173, 188 | 123, 120 | dropped: 15 lines for no more steps |
| Bare sockets | 260, 271 | 99, 98 | |

On a quiet machine, 216 ranks on 27 cores, the sleeps fell as much (491,000 to 205,000), but the rate rose only from 150 to 158. There
the limit was memory, and the cure was [to copy less](retained-copy.md). Leaving the yield out altogether cost 9% more CPU when paced.

## Reading a strip

The header must be read before the payload's place is known. Reading 2 KiB first made TCP send an acknowledgement for that read and
another for the rest. Peeking at the header, and then taking header and payload in one call, took 27 ranks from 1,452 to 1,803 steps a
second (bare sockets: 1,918; medians of six on a noisy machine, ranges 873 to 1,580 and 1,140 to 1,940). A path peeks only if its last
frame was large, so small puts still cost one call.

## Wrong guesses

- The first long lease gained little, because it ended early for any protocol timer, and one fell due every other step. In calm weather
  none of those timers is urgent.
- Keeping the next timer exact after every turn, to avoid needless wake-ups, made no difference that we could measure (376 against 374).
