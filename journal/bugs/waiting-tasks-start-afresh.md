# Waiting tasks whose only disk is lost start afresh in silence

**Found by** a model tester of the tools, with `waiting-tasks-start-afresh-in-silence`. **Open,** and no fix was tried.

**How it shows.** A survey that had saved on one machine was resumed on three, and that machine crashed 15 s later. Six tasks that had been waiting began at step 0 with no word, and the status was 0.
That loss is beyond `hosts_lost`, so only the silence breaks a promise.

**Cause.** `plan_resumptions` records nothing for a task that waits, unless hosts are already changing. So the knowledge of its checkpoint goes with the host.

**Test.** `known_bug.waiting_task_loses_its_disk`, in the store's simulator. In its control another machine crashes.
