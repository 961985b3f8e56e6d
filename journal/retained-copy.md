# Copying a blocking put

## The problem

A blocking put returns, its source changes, and then its path breaks. The bytes must be sent again from somewhere.

## The options

| Option | Result |
|---|---|
| Wait for the acknowledgement | A round trip for each put; see [the round-trip design](receiver-applied-signal.md) |
| **Copy after sending, into a pool reused newest first** | Kept |
| No copy at all: wrong, but it bounds the gain | 2,108 against 1,945 steps a second on 27 ranks; 473 against 405 crowded |
| Copy with non-temporal stores | 1,346 against 1,803; crowded, 134 against 118 on one machine and no gain on another |
| Copy once, then `sendfile` from the copy, so that the kernel need not | No gain; see below |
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

The main job pays none of this. The halo object lends its outboxes, since a neighbour's next strip proves that it has the last.
