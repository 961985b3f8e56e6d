# What does a step cost on a machine with one core?

## The problem

On sixteen machines of one core, with four ranks on each, 64-byte strips made 223 steps a second, and bare sockets 312. So 1.3 ms of each step was ours, whatever the
size of the strips. We counted what one rank does in one step, with `perf record -a -e raw_syscalls:sys_enter -e sched:sched_switch -e net:net_dev_xmit` on one of the machines.
Each rank has four neighbours on other machines. "Before" is `084932a`, and "after" is `f0c99de` or the variant that led to it.

| For one rank and one step | Bare sockets, 64 bytes | Before, 64 bytes | After, 64 bytes | Before, a wavefield | After, a wavefield |
|---|--:|--:|--:|--:|--:|
| Packets sent, without heartbeats | 4.0 | **5.1** | 4.0 | 4.5 | WPK |
| Calls that send | 4.0 | 1.1 | 1.1 | 1.0 | WSEND |
| Reads | 4.0 | 3.0 | 4.1 | 4.3 | WREAD |
| of those, by the background thread | | 0 | 0 | **3.4** | WBG |
| Calls that wait or look, and futexes | 2.5 | 1.7 | 1.2 | 9.3 | WWAIT |
| Yields | 0 | 0.8 | 0.8 | 4.8 | WY |
| Timers set, and changes to an epoll set | 0 | 1.5 | 1.5 | 7.6 | WT |
| Readings of TCP's counts | 0 | 0.2 | 0.3 | 0.6 | WG |
| Context switches | 5.6 | 4.2 | 2.8 | 11.2 | WCS |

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

ONEMACHINE

Loading Highway's library ran a timing loop of 3 ms in every process. The codec now uses only its headers, and chooses the instruction set itself.

## Wrong guesses

- That the timers were dear, since each that reprograms the clock is an exit from the virtual machine. Few of them do, because the next tick is nearly always sooner.
- That the gap was system calls. We already made fewer than the bare sockets do. It was packets.
