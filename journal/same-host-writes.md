# Writing to a process on the same host

## Direct stores, or frames

A direct store is one copy and no hand-over, but the writer can be stopped in the middle of it, which is why there is a
[gate](../src/memory/gate.h). Frames need no gate. Three alternating runs on a loaded machine, commit `2755f67`:

| | Direct | Frames over a Unix socket |
|---|---|---|
| Steps a second, 8 ranks | 67,923, 15,270, 11,145 | 5,343, 3,536, 2,569 |
| Latency, µs | 0.46, 0.55, 0.85 | 5.3, 3.5, 6.2 |
| Millions of puts a second | 13.6, 13.6, 15.3 | 1.8, 5.8, 2.8 |

**The plan's ring was not built.** A Unix socket is needed anyway, to hand over the heap, and it is a byte stream like TCP, so one `Path`
serves both. A ring would be faster than the socket, but it would still copy twice and need the target's agent. The price is that
registered regions, and so OpenSHMEM's static variables, go at the speed of the right-hand column.

## The copy

`memcpy` may store a byte twice, and need not store a word whole. A waiter that saw a flag and cleared it could find it set again.
Steps a second on 27 pinned ranks, medians of six (commit `e4b58fd`):

| `rep movsq` (kept) | `memcpy` | An AVX2 loop | Bare `memcpy`, no library |
|---|---|---|---|
| 29,300 | 29,700 | 30,000 | 30,900 |

We had expected to pay for whole words. The difference is within the noise.

## Whole words from a socket

A read from TCP can end in the middle of a word, and by then the old bytes are gone. So a read straight into the heap first asks how many
bytes are there, and stops at a word's edge. The kernel's copy may still show half a word for an instant, so a waiter whose condition came
true during such a read checks again under the lock.

All copies of a fragment share one count of the bytes received, and whichever is ahead writes. That one rule deals with late duplicates,
with a stalled path that wakes up, and with writing a flag twice.

## Waking a thread that polls sockets

A futex cannot wake `epoll_wait`. An eventfd for each peer would cost a descriptor each, so each process has one named datagram socket,
its doorbell, which anyone on the host can ring.
