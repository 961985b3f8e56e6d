# A replacement began a later loop without the earlier one's result

**Found by** a tester of the core.

**It then stayed open** in part: a failure between the two loops gives only a warning.

**How it showed.** A forward pass and a backward pass kept one array. A rank was killed in the second, before its first save. The job ended with 7,000 for 8,000, and status 0. A kill at any later step gave the right result.

**Cause.** With nothing saved, each member went back to its own copy of the initial state. The survivors' was the first loop's result. The replacement had skipped that loop, as the manual asks, so its own was the set-up's zeros.

**Fix.** If ranks can be replaced, and some member has finished an earlier loop, the members spread shards of the initial state before the body first runs, and again after each recovery until the first save. A replacement is given its predecessor's.
It is no checkpoint: the origin is still `HALYARD_ORIGIN_START`, nothing counts it, and it has no file. A file of step 0 would have refused the next short loop with that name, and given a later job the old input.

**Tests.** `checkpoint.LaterLoops`, both of whose cases failed without the fix.

**Cost.** Each loop after a process's first waits for as long as one save in memory takes, and holds one checkpoint's memory from its beginning. The first loop, and jobs with no restarts, pay nothing.

**What is left, and why.** The rank may fail after the first loop and before its shards have landed, or more may be lost than they survive. The replacement then begins from its own memory, and prints a warning: `checkpoint.failure_between_loops`.
A new job that skips the first loop has no member that knows of it, and so gives no warning.

**Attempts.** Three were built, and run on the case `carried` with rank 1 killed between the loops, and on three correct variants of it. In those, the replacement *loads* the first loop's result, or the body *fills* the state at step 0, or rank 1 alone *resets* its state between the loops.

| | `carried` | Loads | Fills | Resets |
|---|---|---|---|---|
| Today | **Wrong** | Right | Right | Right |
| 1. An error in place of the warning | Error | **Error** | **Error** | **Error** |
| 2. An error only if the replacement's state is all zero, and a survivor began this loop with just the bytes that the last one had made | Error | Right | **Error** | **Error** |
| 3. If a survivor did so, and the replacement's state is that from which its predecessor began the last loop, it gets the one with which that ended | Right | Right | Right | **Wrong, with status 0** |

All were undone. The first also failed six tests of independent loops, in `checkpoint.Loops`, `ShotsWithObjects` and `ShotsWithGroups`. The third kept the states in plain files on one machine, to try the rule; a real one would hold a checkpoint's memory
after every loop, even once the object had been destroyed. No rule can serve both `carried` and *resets*: up to the restore, every process has made the same calls with the same memory in the two, and they need different states.

**What removed it.** Every rank now starts again from the top, each loop goes on from its own checkpoint, and a later loop saves its initial state. So no program has to skip a loop ([the design](../checkpoint-loop.md)). The expected failures that are named above have gone, and its tests are in `checkpoint.LaterLoops`.
