# Knowing the memory before a snapshot

## The problem

In `snapshot-passes-a-memory-limit` each host had 2.6 times its state. The launcher asked what was free before it took memory for shards, but a rank made its two snapshots without looking. It was killed at every start, and no message spoke of memory.
In `spare-replaces-a-healthy-host-not-the-full-one` every member's save failed, naming the full host. The planner blamed the rank that happened to exit first.

## What is refused, and when

| Option | |
|---|---|
| Refuse the loop if the host's whole need is more than is free | The need is an estimate: ranks' states differ, and shards compress by a factor that is known only afterwards. A short run may never save. Jobs that work would be refused. |
| Let each rank check its own need | Four ranks each find room for one, and together pass the limit. |
| **Warn on the estimate, and refuse on facts** | Below. |

- The free memory is read before the collective call that precedes the first snapshot, so no rank counts another's pages twice. If the host's members would not fit, one of them warns with the figures, and none makes pages ahead.
- A snapshot is refused at once if this member's own would not fit, the second included.
- Pages are made by an allowance: what is free, divided by twice the processes that may be doing the same. Then the rank asks again. So there are few questions while there is room, and ranks that race each other, or the launcher, stop at the reserve of 16 MiB.
  A copy now waits for those pages, which it used to make itself, unchecked, after a restart.

A compressed snapshot [has only the pages that it needs](large-saves.md). One that grows takes more by the same allowance, during its copy.

States under 1 MiB are not checked, nor is swap counted as free. Before Linux 5.14 the pages are made by the copy, so only the first two checks apply. The estimate includes the shards of two checkpoints, uncompressed, as the store works them out from the ring. The launcher still refuses those one by one.

A refused snapshot breaks the group, as one that could not be mapped always has. A refused shard does not.

## Who is replaced

A host that has refused a snapshot or a shard says so in its report. If a rank of that incarnation then exits with an error, that host gets the blame, and yields to a spare at once. Without a spare it goes the way of any host on which starts keep failing.
A program that goes on without its saves keeps its hosts: a move needs a save, or it would lose work.

The tests are `checkpoint.Memory`, and `LackOfMemory` in `record_rules`.
