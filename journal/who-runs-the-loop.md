# Who runs the loop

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

We kept the fourth: [8 ms](../src/agent/lease.h), until someone depends on promptness. That is a probe, a request, a quiet, bulk data, a
backlog, a held batch, lossy weather, another sleeping thread, or a lease that ran out with data waiting. It then drops to 1 ms, for twice
as long each time.

CPU µs a step, 8 ranks over TCP at 200 steps a second, three runs (commit `e4b58fd`):

| Bare sockets | Long lease | 1 ms lease |
|---|---|---|
| 212, 223, 215 | 312, 332, 292 | 369, 374, 359 |

**The price:** the first quiet or get aimed at a process that has just left the library may wait 8 ms, and later ones 1 ms. A program that
polls a word with plain loads, straight after sending, sees it change that much later.

## Reading a strip

The header must be read before the payload's place is known. Reading 2 KiB first made TCP send an acknowledgement for that read and
another for the rest. Peeking at the header, and then taking header and payload in one call, took 27 ranks from 1,452 to 1,803 steps a
second (bare sockets: 1,918; medians of six on a noisy machine, ranges 873 to 1,580 and 1,140 to 1,940). A path peeks only if its last
frame was large, so small puts still cost one call.

## Wrong guesses

- The first long lease gained little, because it ended early for any protocol timer, and one fell due every other step. In calm weather
  none of those timers is urgent.
- Keeping the next timer exact after every turn, to avoid needless wake-ups, made no difference that we could measure (376 against 374).
