# A small put behind a large one

A put of 8 bytes, issued behind one of 64 MiB, should arrive in a tenth of that one's time. The window already kept room for it, yet
the median was 0.10 to 0.13, and the worst round of every run was 1.0: the small put was seen only when the large one had ended.

The variants are in commit `c31b121`. Each cell is three runs of `halyard bench overtake` over TCP, on a quiet machine.

| | Median round | Worst round |
|---|---|---|
| As it was | 0.097, 0.113, 0.109 | 1.0, 1.0, 1.0 |
| A fair lock | 0.103, 0.091, 0.121 | 0.14, 0.14, 0.17 |
| That, and the small put on the less busy path | 0.094, 0.094, 0.125 | 0.14, 0.17, 0.24 |
| **A fair lock, and 512 KiB at a time** | 0.027, 0.030, 0.034 | 0.04, 0.03, 0.07 |
| All three, and fewer reads from a path in each turn | 0.027, 0.029, 0.034 | 0.04, 0.04, 0.04 |

**The worst rounds were a starved lock.** The target's background thread read without a pause, and had the mutex back each time before
the program's thread had woken to take it. Any call would have waited so, for as long as data kept coming. The background thread now
[gives way](../src/agent/fair_lock.h).

**The median was the sender's own doing.** The large put's call wrote 3 MiB before it returned, and each turn wrote up to 3 MiB more before
the waiter looked at its word. A put that cannot fit the window now starts with one fragment, and a turn admits 512 KiB. The large put
took no longer: 22 to 37 ms, against 34 to 38.

**A wrong guess:** that the small put was queueing in the socket, and needed a path of its own. On loopback that gave nothing. On a slow
network it can still wait behind up to 3 MiB; we have not measured whether another path helps there.
