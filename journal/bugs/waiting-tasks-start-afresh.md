# Waiting tasks whose only disk was lost started afresh in silence

**Found by** a model tester of the tools, with `waiting-tasks-start-afresh-in-silence`.

**How it showed.** A survey that had saved on one machine was resumed on three, and that machine crashed 15 s later. Six tasks that had been waiting began at step 0 with no word, and the status was 0.
That loss is beyond `hosts_lost`, so only the silence broke a promise.

**Cause.** The record had nothing of a task that waits, unless hosts were already changing. So the knowledge of its checkpoint went with the host.

**Fix.** The record keeps the set of waiting tasks of which a disk has shown a checkpoint, as ranges. Such a task that finds nothing at all gets `HALYARD_NO_CHECKPOINT`, as a running one would. It is given up
unless it has `start_again_if_lost`, and the next job starts it afresh.

An entry for each waiting task would have kept its step for the message too, but takes some 700 bytes in a record that every launcher copies. The first try put the check into the planner's choice,
and changed nothing: no rank asks the planner about an object that the record does not have.

**Second fix.** A task that had lost all files of one loop, and kept those of another, still computed the first again in silence. The record now has such a set for each object. A task leaves it when its own entry has the checkpoint.
Tasks whose loops have the same name and description share their ranges. Otherwise each waiting loop costs some 20 bytes. An inner loop is not missed if its outer one is lost too.

**Test.** `AbsentDisks.AWaitingTask...` in `store_simulation`.
