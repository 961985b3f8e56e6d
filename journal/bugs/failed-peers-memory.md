# A failed local peer cost memory, addresses and seconds

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.**

- Under `ulimit -d` one crash left the survivors unable to allocate, and a healthy job aborted as its ranks left: `data-limit-after-failure`,
  `data-limit-crash-kills-survivors`, `data-limit-aborts-finalize`.
- A put that a crash interrupted ran to its end, which took 5 to 10 s for 7,000 MiB (`long-direct-put-answers-late`), and what it wrote was kept for good (`interrupted-put-leaks`).
- Under `ulimit -v` a few recoveries used up the addresses: `dead-peers-keep-addresses`.

**Cause.** A thread might be in the middle of a copy, so the failed peer's 24 GiB were covered with private zeros, which were never unmapped.

**Fix.** Nothing is covered. A direct copy looks at its writer guard every 2 MiB, and stops if that is closed; the signal then does not move. The few reads outside the
guard are counted. When the guard is empty and that count is zero, the segment is unmapped, but for the first pages of its control part.

Only a segment into which the program has a pointer is still covered, since that pointer must stay valid. Those zeros, and a heap that has been made private,
are now shared anonymous mappings, which `ulimit -d` does not count. Such a segment still keeps its addresses.

**Tests.** `FailedPeer.*` and `Limits.AFailedPeersHeapDoesNotCountAsDataThoughPointersIntoItStayValid`.

**Cost.** Two atomic operations when a put finds a sleeper at its target, and one load for each signal.
