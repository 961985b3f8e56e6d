# Copying a blocking put

The *depot* is now the staging buffer, and a *lent* source is a borrowed one.

## The problem

A blocking put returns, its source changes, and then its path breaks. The bytes must be sent again from somewhere.

## The options

| Option | Result |
|---|---|
| Wait for the acknowledgement | A round trip for each put; see [the round-trip design](receiver-applied-signal.md) |
| **Copy after sending, into a pool reused newest first** | Kept, for a quick rhythm |
| No copy at all: wrong, but it bounds the gain | 2,108 against 1,945 steps a second on 27 ranks; 473 against 405 crowded |
| Copy with non-temporal stores | 1,346 against 1,803; crowded, 134 against 118 on one machine and no gain on another |
| Copy once, then `sendfile` from the copy, so that the kernel need not | No gain; see below |
| **The same, from a huge page** | Kept, for a slow rhythm; see [the depot](#the-depot) |
| Drop the copy once the far kernel has acknowledged the bytes | Not built |

The second to fourth are in commit `e4b58fd`. The copy is made after `sendmsg`, so the receiver is not kept waiting for it.

`sendfile` was tried on the bare-socket program, to see if it was worth building. Steps a second, two runs:

| | 8 ranks on 8 cores | 64 ranks |
|---|---|---|
| `send` | 6,846, 7,750 | 412, 382 |
| `send`, then copy | 7,876, 7,256 | 364, 312 |
| Copy, then `sendfile` | 7,454, 7,387 | 357, 342 |
| `sendfile` alone | 6,415, 6,619 | 378, 408 |

We had expected the last row to win by a third. Taking references to sixteen pages seems to cost what copying them does. It would also
have been dangerous: the kernel could still hold a page after a failure had released the buffer, and deliver changed bytes with a signal.

Trusting TCP's acknowledgement helps only on loopback, where it comes before `sendmsg` returns. It would be a gain for the benchmark
alone, and a proxy that acknowledged and then died would lose data.

The halo object pays none of this. It lends its outboxes, since a neighbour's next strip proves that it has the last.

## The depot

We gave up on `sendfile` too soon. With 216 ranks on 27 cores, removing more than half of the sleeps gained only 5%, so the limit had to be
memory, and the copy was a fifth of the traffic to it. If references to sixteen pages cost as much as a copy, one huge page might not.
Bare sockets again, commit `e1d774a`, two runs on 12 cores:

| | 96 ranks, steps/s | 12 ranks, steps/s | 12 ranks at 200 a second, CPU µs |
|---|---|---|---|
| `send`, and no copy | 365, 358 | 5,099, 4,839 | 354, 341 |
| `send`, then a streamed copy | 322, 336 | 4,166, 4,319 | 353, 368 |
| A streamed copy, then `sendfile` | 302, 318 | 4,094, 4,162 | 402, 424 |
| **The same, from a huge page** | 399, 395 | 4,977, 5,008 | 317, 314 |

It is level with keeping nothing, or better, since the kernel no longer allocates and clears pages for each strip. So each process that makes
many such puts has one 2 MiB page, [the depot](../src/path/staging_buffer.h). In the library, on a quiet machine, three alternating runs of `61dfa83`
and `c695050`, which also has [the mended lease](who-runs-the-loop.md):

| | Before | With the depot | Bare sockets, six runs |
|---|---|---|---|
| 216 ranks, steps/s | 173, 157, 167 | 186, 199, 203 | 196 to 217 |
| 27 ranks at 200 a second, CPU µs a step | 434, 438, 413 | 368, 351, 332 | 319 to 363 |
| 27 ranks flat out | 1,931, 2,323, 2,133 | 2,145, 2,137, 2,372 | 2,093 to 2,409 |
| The same, 50,008 bytes, every one fresh | 2,814, 3,029, 3,083 | **2,580, 2,558, 2,729** | |

The last row is the price, and the usual, mostly constant strips did not show it. So the depot is used only after a link has rested for 2 ms. That
row then gave 2,837, 2,880 and 2,720, against 2,760, 2,968 and 3,012 with no depot. With every byte fresh, 216 ranks gave 145, 151 and 144 against 121, 123
and 123. Our guess at the cause is that a block in quick use is still in its last reader's cache. (That rule was [later found wrong](fresh-strips.md).)

**The danger** noted above is real, and has two cures. A block is reused only when the peer has acknowledged it, so whatever the kernel still
sends from it is a duplicate; the simulator turns such bytes to rubbish to check that. When a link is dropped, the whole page is retired and never
written again. Headers are always copied. `sendfile` can also raise `SIGPIPE`, which costs two more calls to hold back.

**Not kept**

- *No copy at all, from outboxes in a huge page.* With one word in 4 KiB written, 96 bare ranks went from 461 and 497 to 608 and 616 steps a second.
  With every byte written that gain went (482 and 500, against 458 and 475), and 12 ranks fell from about 6,000 to 4,430 and 3,912. It would have
  been a gain for the benchmark alone.
- *The depot for lent buffers too.* The halo object on 216 shuffled, uneven ranks: 136, 134 and 132, against 134, 126 and 125, which is within the
  noise of its other runs (123 to 133).

All of this is loopback on a recent kernel. Without `MADV_COLLAPSE` (Linux 6.1) there is no depot, and kernels before 6.5 splice a page at a time;
we have not measured one.
