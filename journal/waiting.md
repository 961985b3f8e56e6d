# Spin, yield or sleep

*A rhythm is how often a thread waits. A nap is now called a timed sleep.*

## The problem

With a core for each rank, sleeping is several times slower than spinning. With eight ranks on each core, spinning wastes the core that
the awaited rank needs. A paced job is judged on its CPU. No setting should be needed, and the number of cores is a poor guide: a
launcher may have bound each rank to one, and other jobs may be using the rest.

## The choice: go by the thread's own recent waits

[A wait](../src/agent/waiter.cc) spins for 4 µs, yields for up to 2 ms, and then sleeps. Two things that it measures cut that short.

- **A slow rhythm** sleeps at once. If a step takes milliseconds, a wake-up is a small part of it.
- **A shared core**, seen as a yield that took over 4 µs, skips the spin. If the thread is also polling sockets, it sleeps after three
  such yields.

The variants are in commit `e4b58fd`. Figures are medians of three to six runs, on virtual machines whose speed drifts by a fifth within
minutes, so compare only within a row.

| Work | Staying awake | Sleeping at once |
|---|---|---|
| Shared memory, 216 ranks on 27 cores, steps a second | 415 | 333 |
| TCP, 216 ranks on 27 cores | 134 | 134 |
| TCP, 64 ranks on 8 cores | 374 | 415 |
| Sixteen 2-core machines, CPU µs a step (one run each; the rates were equal) | 942 | 365 |

So yielding wins only where a look at the word costs no system call. On small machines the kernel's own network code needs the core.

Also tried, and not kept:

| Variant | Result |
|---|---|
| Spinning 100 µs rather than 4, on shared memory with pinned ranks | 29,500 against 29,300 steps a second |
| One, two or four yields before each sleep, crowded TCP | 406, 405 and 399, against 415 |

## Stores that wake nobody

Once anyone has a raw pointer into a heap, its owner's sleeping waits must look at their words. They looked every millisecond, and OpenSHMEM's
twice as often, which cost 8% of a core however long the wait. Now a nap is a 32nd of the time waited, from 0.5 ms to 50 ms. A wait that
follows a timeout at once counts the earlier tries, so OpenSHMEM needs no rule of its own.

| `shmem_wait_until` for | CPU before, ms | Now | With no pointer |
|---|--:|--:|--:|
| 10 ms | 2.8 | 2.5 | 2.1 |
| 1 s | 84 | 9.9 | 5.9 |
| 10 s | 814 | 40 | 33 |

Each is one run, and counts every thread. The price is that a store at the end of a long wait is seen up to 50 ms late.

## Wrong guesses

- A wait that followed one that had timed out looked like the next step of a quick rhythm, and stayed awake afresh. OpenSHMEM's waits
  are loops of such, so in 4 s `shmem_wait_until` used 173 ms of CPU, and all 4 s once its PE had called `shmem_ptr`. The next wait now
  carries on where the last left off, which makes those 17 and 322 ms.
- The first rule looked only at how long the caller had been away. A rank on a slow network comes straight back, and so yielded through
  every 5 ms wait.
- The second rule, the length of the whole cycle, had a trap of its own. Crowded TCP ran at 374 steps a second whatever else we changed,
  even with the retained copy removed, and we blamed caches. Its step was just at the threshold: whenever it got faster, it began to yield
  and slowed down again. A figure that will not move is a feedback loop.
