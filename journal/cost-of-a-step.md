# What does a step cost on a machine with one core?

## The problem

On sixteen machines of one core, with four ranks on each, 64-byte strips made 223 steps a second, and bare sockets 312. So 1.3 ms of each step was ours, whatever the
size of the strips. We counted what one rank does in one step, with `perf record -a -e raw_syscalls:sys_enter -e sched:sched_switch -e net:net_dev_xmit` on one of the machines.
Each rank has four neighbours on other machines. "Before" is `084932a`, and "after" is `f0c99de` for the wavefield, and the swap of paths with the first form of the other cures for 64 bytes.

| For one rank and one step | Bare sockets, 64 bytes | Before, 64 bytes | After, 64 bytes | Before, a wavefield | After, a wavefield |
|---|--:|--:|--:|--:|--:|
| Packets sent, without heartbeats | 4.0 | **5.1** | 4.0 | 4.5 | 4.1 |
| Calls that send | 4.0 | 1.1 | 1.1 | 1.0 | 1.1 |
| Reads | 4.0 | 3.0 | 4.1 | 4.3 | 4.0 |
| of those, by the background thread | | 0 | 0 | **3.4** | 0 |
| Calls that wait or look, and futexes | 2.5 | 1.7 | 1.2 | 9.3 | 7.9 |
| Yields | 0 | 0.8 | 0.8 | 4.8 | 0.9 |
| Timers set, and changes to an epoll set | 0 | 1.5 | 1.5 | 7.6 | 1.8 |
| Readings of TCP's counts | 0 | 0.2 | 0.3 | 0.6 | 1.2 |
| Context switches | 5.6 | 4.2 | 2.8 | 11.2 | 6.0 |

These machines' traffic passes through a tunnel, which takes about 65 µs of the one core for each packet that goes out and one that comes in.

## A packet for nothing

A neighbour may be one step ahead. Two of its strips then arrive on one socket before we send one, and TCP acknowledges them with a packet of its own. The bare sockets
escape with small strips only because they leave the second one unread.

| Option | |
|---|---|
| Peek at the second strip, and remove it from the socket after our next send | Rejected on paper. It does nothing for a strip of a whole packet, which is acknowledged on arrival. |
| Send on whichever path owes the oldest acknowledgement | Rejected on paper. Two ends that start on the same path stay on it. |
| **The two ends swap paths at every step, in opposite phase** | Chosen. Each socket then carries one strip at a time, in alternate directions. It needs no state, only the step's parity. |

| Steps a second, three or four runs in turn | One path | Swapping | Bare sockets |
|---|--:|--:|--:|
| 64-byte strips | 199 (193 to 207) | 232 (225 to 237) | 291 (286 to 298) |
| A wavefield, compressed to about 30 KB | 85 (84 to 94) | 89 (81 to 95) | |
| The same at 0.1% loss | 66 (59 to 77) | 63 (61 to 71) | |

The price is that the next strip no longer follows a lost one on its socket, so TCP does not see the gap. The paths therefore stop swapping while the loss estimate is above zero, and
the first loss after a clean spell waits for our own probe. Strips that are [halved](halved-strips.md) use both paths at every step, and would need four to gain in this way. Only the halo and
grid objects swap, since plain puts have no step number.

## A background thread that never went back to sleep

With compression on, the background thread read four strips in five. There were two causes.

- The halo object made its predictions between tests, and yielded between them. To the [hand-off delay](who-runs-the-loop.md) that was a program outside the library. The predictions are now
  *idle work* inside the wait, so the thread keeps the event loop. The yields between them gained nothing (91 without, 89 with), and are gone.
- A delay that ran out with data waiting was made short for 50 ms. On a shared core the short delay always runs out, so one stall kept it short for good. Now only a peer that asks
  for an answer shortens it.

Together with the swap they took the wavefield from 85 (76 to 92) to 91 (86 to 92). The machines' own drift is as large as that, so the counts are the better evidence.

## What gained nothing

| 64-byte strips, four runs in turn | Steps a second | CPU µs a step |
|---|--:|--:|
| As it is | 243 (240 to 247) | 133 |
| The hand-off timer set at one step in 64 (unsafe: only a bound) | 237 (227 to 243) | 132 |
| No timeout on the sleep for most of the run (likewise) | 236 (204 to 240) | 136 |
| No yield before sleeping | 235 (227 to 244) | 138 |
| A failure timeout of 20 s, for fewer heartbeats | 233 (227 to 246) | 139 |
| A call for each send, without io_uring | 226 (215 to 232) | 153 |
| Bare sockets | 306 (290 to 313) | 23 to 54, by series |

What remains is about 0.8 ms a step. In the profile the library's own code is 50 µs for a rank and a step, and no function has a tenth of that. It looks like cache and TLB misses after each
context switch, but these machines have no counters to show it. Packing the hot code and data into fewer pages is the next thing to try.

## The loss on one machine

Against `c4cb0f9`, the exchange on one machine had lost 3% to 6%.

Sixteen one-core machines each ran the old and the new code in turn, by themselves. The cells are medians of their sixteen ratios to `c4cb0f9`.

| | `084932a` | `f0c99de` | The same, with compression off |
|---|--:|--:|--:|
| Shared memory, one word in each 4 KiB | 1.01 | 0.95 | |
| TCP | 0.97 | 1.00 | |
| TCP, blocking puts | 1.03 | 1.00 | |
| Four launchers, 300 steps of random bytes | 0.88 | 0.94 | 1.02 |

- **Between launchers it is the codec's trials on noise.** They touch every page of the histories, and they fall in the first few hundred steps. We rejected a test of the exponents that would skip them,
  since it would recognise a benchmark's random bits and no real field. With the later work on reads, sixteen launchers on sixteen cores make 482 steps a second (465 to 568) over 2,000 steps, where the old code makes 378 (359 to 497).
- **Within one launcher no single cause showed.** With 27 ranks and every byte checked, shared memory is at -2% and TCP at -3%, by the medians of six runs whose ranges overlap. The two profiles have the same shape.
- The 0.95 on shared memory came with a change to waiting that was [taken back](waiting-modes.md#a-shared-core).

### The comparison with other libraries

`bench/compare` has these scenarios. These are medians of three runs on an idle 32-core machine, at `114bd9c`, which still had that change to waiting. They were not repeated without it; an earlier series without it had shared memory at -4%.

| | Now | `c4cb0f9` | Floor | Best peer | |
|---|--:|--:|--:|--:|---|
| Shared memory, steps a second | 26,600 | 28,500 | 30,900 | 28,600 | **lost 7%** |
| The same, 216 ranks | 580 | 577 | 360 | 469 | |
| TCP | 3,210 | 3,250 | 2,210 | 1,990 | |
| The same, 216 ranks | 190 | 194 | 186 | 143 | **1.33x the peer; the aim is 1.5x** |
| CPU µs a step at 200 steps a second | 440 (391 to 473) | 384 (373 to 459) | 381 | 570 | |
| 1% of strips lost | 1,900 | 2,010 | 786 | 603 | **lost 5%** |
| 1% of 1,500-byte packets lost | 415 | 457 | 332 | 304 | **lost 9%** |
| Latency on shared memory, µs | 0.32 | 0.14 (to 0.32) | | 0.35 | it depends twofold on the cores that the ranks get |
| Millions of puts a second, shared memory | 33 (26 to 43) | 37 (36 to 43) | | 8.8 | |
| Latency over TCP, µs | 7.5 | 8.4 | | 7.9 | |
| Millions of puts a second, TCP | 2.4 (2.3 to 3.1) | 3.0 | | 0.15 | **lost 20%**, and 13% in a series before that change |
| Starting 216 ranks, s | 0.44 | 0.44 | | 3.9 | |

Most of these losses were [later traced and mended](one-machine-losses.md). With 216 ranks over TCP we are at the speed of bare sockets, and [the variants that we tried](crowded-tcp.md) found only one that goes
further, by leaving the strips out of the cache for a program that does not read them.

Loading Highway's library ran a timing loop of 3 ms in every process. The codec now uses only its headers, and chooses the instruction set itself.

## Wrong guesses

- That the timers were dear, since each that reprograms the clock is an exit from the virtual machine. Few of them do, because the next tick is nearly always sooner.
- That the gap was system calls. We already made fewer than the bare sockets do. It was packets.
