# Writing to a process on the same host

## Direct stores, a ring, or a socket

A direct store is one copy and no hand-over, but the writer can be stopped in the middle of it, which is why there is a
[gate](../src/memory/writer_guard.h). Frames need no gate, and can go through a ring in shared memory or over a Unix socket.

Commit `f482d96` has all three. Its ring holds 256 KiB each way. A waiting thread polls it with no system call, and the socket only
wakes an end that sleeps. The same programs ran on heap memory (direct) and on static variables (frames), in turn. The first row is
six runs on 27 idle cores. The next four are five runs on 8 cores of a busy machine.

| | Direct | Ring | Socket |
|---|---|---|---|
| Steps a second, 27 ranks | 30,200 (29,100 to 31,300) | 2,670 (2,570 to 2,950) | 3,440 (2,950 to 3,550) |
| Steps a second, 8 ranks | 40,000 (33,300 to 49,400) | 5,900 (5,530 to 6,810) | 3,400 (3,260 to 3,960) |
| Latency, µs | 0.58 (0.35 to 0.59) | 1.42 (0.76 to 1.45) | 5.2 (4.3 to 5.5) |
| Millions of puts a second | 27.5 (24.7 to 29.8) | 4.1 (3.7 to 4.4) | 3.2 (3.1 to 3.4) |
| CPU µs a step, at 200 a second | 230 (198 to 244) | 484 (396 to 503) | 649 (618 to 661) |
| Buffers kept for each peer | none | 256 KiB | none while it is idle |

**Direct stores won everything, and the ring was taken out.** It beats the socket in four rows, but loses with 27 ranks. My guess is that the
kernel reuses a few warm buffers where each ring walks through its own; I did not confirm it. It also makes every look cost something
for each peer, and it was never put through the fault tests. A Unix socket is needed anyway, to hand over the heap, and it is a byte
stream like TCP, so one `Path` serves both. What mattered was that OpenSHMEM's static variables went as frames, and
[they no longer do](static-variables.md).

## The copy

`memcpy` may store a byte twice, and need not store a word whole. A waiter that saw a flag and cleared it could find it set again.
Steps a second on 27 pinned ranks, medians of six (commit `e4b58fd`):

| `rep movsq` (kept) | `memcpy` | An AVX2 loop | Bare `memcpy`, no library |
|---|---|---|---|
| 29,300 | 29,700 | 30,000 | 30,900 |

We had expected to pay for whole words. The difference is within the noise. When the strips outgrow the cache, the copy
[goes round it](nontemporal-stores.md).

## Whole words from a socket

A read from TCP can end in the middle of a word, and by then the old bytes are gone. So a read straight into the heap first asks how many
bytes are there, and stops at a word's edge. The kernel's copy may still show half a word for an instant, so a waiter whose condition came
true during such a read checks again under the lock.

All copies of a fragment share one count of the bytes received, and whichever is ahead writes. That one rule deals with late duplicates,
with a stalled path that wakes up, and with writing a flag twice.

## Waking a thread that polls sockets

A futex cannot wake `epoll_wait`. An eventfd for each peer would cost a descriptor each, so each process has one named datagram socket,
its doorbell, which anyone on the host can ring.
