# One poller under every event loop

**The problem.** The agent and the launcher each had their own code for epoll, with a table from descriptor to handler. We first kept them apart, because they
wanted different things:

| | The agent | The launcher |
|---|---|---|
| An event for a descriptor that has since been closed | Harmless: a reused descriptor's handler reads nothing | Must be dropped: a handler for a process's exit takes being called as proof |
| Events in one wait | 32, on the stack of whichever thread polls | 1,024, so that all input is read before a timer judges a silence |
| Handlers | A virtual call, with no allocation | Closures, owned by objects that may destroy themselves |

**The options.**

- Give the agent the launcher's loop. Each event would then cost a hash look-up and a copy of a closure, and the agent could not wait for events without its lock. Not built.
- Give the launcher the agent's `Poller` as it was. A stale event could then have reported the exit of a process that was alive. Not built.
- Make `Poller` strict, and let the caller supply the array of events. Each event carries the number of times that its descriptor has been forgotten, and is dropped if that
  has changed. This costs one comparison for each event. We chose it (04779c2).

The launcher's `Loop` now adds only timers and owned handlers to a `Poller`. The agent's `Loop` adds only the choice of [which thread runs it](who-runs-the-loop.md).

**What it cost.** `halyard bench halo -n 8` on an idle machine, six runs of 2 s for each commit in turn. The second commit also compiles [each layer as one file](build-time.md).

| Steps a second, median and range | Before (869063f) | After (cc560a4) |
|---|--:|--:|
| TCP, 8 bytes | 11,390 (10,477-12,849) | 11,840 (10,561-13,093) |
| TCP, 64 KiB | 2,940 (2,627-3,177) | 2,980 (2,815-3,249) |
| TCP, 64 KiB of a compressed wave | 909 (780-987) | 953 (858-1,191) |
| Shared memory, 8 bytes | 246,600 (211,978-277,774) | 215,300 (199,230-256,627) |
| Shared memory, 64 KiB | 11,960 (9,258-12,636) | 10,500 (10,149-10,778) |

Only the TCP rows use the poller, and they show no cost. The medians over shared memory were 12% lower, with ranges that overlap. Callgrind counts the same instructions
before and after for a rank that exchanges with itself, to within 0.03%, at both sizes. Ten runs of 1 s at b0a2060, on another machine and with no control beside them, had medians of 254,000 and 13,600.
So we take the difference for noise, but have not shown that.
