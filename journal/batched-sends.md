# One system call for a step's strips

The *salvo* is now `SendBatch`, to *load* is to add to the batch, the *lease* is the hand-off delay, and the *floor* is the bare-socket baseline.

## The problem

On 1,000 one-core machines the exchange made 0.83x of the floor, and on 27 it made 0.85x to 0.91x, though it sent [fewer packets](halved-strips.md). A trace of every system call and switch
showed what [the profile](cpu-limited-machines.md) had not. Each send wakes the tunnel that carries the machine's packets, which has the higher priority and takes the core as the call returns. A rank
with eight halves to send lost its core eight times in a step. The tunnel went to sleep after each packet, and both came back to cold caches.

## Options

First came bounds, on 27 one-core machines with four ranks each. They are medians of three or four runs in shuffled order, with the range. The switches for them are in commit `2885052`.

| Steps a second | First series | Second |
|---|---|---|
| Floor, CUBIC | 62 (60 to 63) | 62 (61 to 64) |
| Halyard as it was | 53 (52 to 55) | 56 (56 to 57) |
| A tenth of the heartbeats | 55 (52 to 57) | |
| A lease of 100 ms | 57 (55 to 58) | |
| No yield before a sleep; later probes; receive buffers of 1 MiB; or `nice -n -10` | 54 to 55 | |
| The whole job at real-time priority, so that the tunnel cannot interrupt it | **69** (65 to 69) | |
| Real-time priority only inside `halyard_halo_start` | | **70** (64 to 70) |
| The floor at real-time priority | | 72 |

So nearly all of it was in the sends. A library should not raise its caller's priority, and mostly may not. But these kernels do not preempt a system call, and io_uring can send on many sockets in one.

| Steps a second | Before | Salvo | Floor |
|---|---|---|---|
| 27 one-core machines, no loss | 57 (56 to 63) | **66** (65 to 68); with io_uring off, 60 | 65 (63 to 67) |
| The same, 0.1% loss | 60 (56 to 60) | **69** (68 to 71) | 68 (64 to 69) |
| The same, in a later series | | 60 (58 to 64) | 62 (62 to 64) |
| The same, 1% loss | 47 (46 to 47) | **53** (52 to 53) | 60 (60 to 61) |
| The same, 0.1% loss, 120 ranks, every byte checked | 51 (47 to 51) | **56** (55 to 57) | |
| 16 two-core machines, no loss | 149 (142 to 163) | **166** (161 to 171) | 154 (146 to 161) |
| The same, one rank each, paced at 200 with 3 ms of compute | 198 (190 to 200) | 199 (184 to 200) | |

In the first row a rank's processor time fell from 528 µs a step to 406, and a machine's switches by a sixth. Later, with no old code beside it, it made 1.11x of the floor on 300 machines and 1.02x on 1,000,
where other machines had given 0.93x and 0.83x. On a second set of sixteen it made 0.99x, and so did blocking puts, which have no salvo.

## The choice, and its price

The halo object loads its strips for other hosts into their paths under one hold of the lock, and one call sends them all. No send may wait, so the call is synchronous, and the ring holds nothing between steps.
Whatever it leaves goes by the ordinary flush. That is also the whole of the fallback, where io_uring is forbidden or `HALYARD_IO_URING` is off.

- **Only to other hosts, and only strips of one fragment.** We first did it for all TCP. On one machine, in four turns, strips of 1 and 16 KiB gained 7% and 64 KiB nothing. But 1 MiB lost 4%, and
  a lossy job with compute had 26 late steps of 2,400 against 3.
- **Only the halo object.** Separate puts would have to be held back in the hope of company, which costs a program that computes next. OpenSHMEM programs therefore gain nothing. That was not built.
- It needs liburing, and a descriptor.
- Bare sockets could do the same. The floor in our tables does not, as it does not halve.
- A kernel that preempts system calls should gain less. We had none to try.

With the salvo in place, four more changes were within the noise of 60 (58 to 64): copies on the host first, 61; no yield, 61; both, 60; the long lease, 62. Without halving it made 57.

## What review found

- Closing a ring interrupts each thread that used it, 30 ms later. So a program's `epoll_wait` failed with `EINTR` after `halyard_finalize`. The ring's few pages now stay mapped, which keeps the kernel from freeing it.
- If a flush threw, the list of loaded connections could outlive one of them.

## Wrong guesses

- That the ranks' extra time was our own code, spread thin. It was mostly that code run cold, eight times a step.
- That [shorter turns or `SCHED_BATCH`](halved-strips.md#options) had ruled out batching. They change when a rank may take the core from the tunnel, and not when the tunnel takes it from a rank.
