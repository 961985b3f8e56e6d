# Another job's files on one machine ended a healthy job

**Found by** a model tester whose part was the tools. Neither script has a fault.

| Script | Cause | Fix | Tests, in `store_simulation` |
|---|---|---|---|
| `stray-inner-loop-ends-a-resumed-job` | Each object was chosen alone. A job passed over another's outer loop, and was later refused by its inner one, or missed that. | A choice notes which incarnations it has passed over. Their inner loops are neither missed nor removed, and their arguments refuse no later loop. | `StrayInnerLoop` |
| `spare-with-a-trial-run-ends-the-job` | The launchers did not know that a checkpoint of another number of ranks was unmarked, so it counted as further work. | A store reads the layout of such a checkpoint. If that has unmarked state, it stops no job, and is chosen only if there is no other. | `TrialRun` |

To go by the number of ranks alone would have been simpler, but would pass over marked state that can be resumed.

**Cost.** At its start, a launcher reads up to one block of each part that has another number of ranks.

**Limits.** In doubt the job is still refused, with the cure, and no file goes. These cases were found by reading, and have no test:

- The stray inner loop was saved after a restart, by an incarnation that never saved the outer one.
- A stray loop of the same command follows the first, and is not inside it. It may be further work.
- The other job's state is marked but differs in some other way, or its layout is longer than 16 KiB.

A model tester of these fixes showed three more cases:

| Script | |
|---|---|
| `trial-runs-inner-loop-ends-the-job` | A trial run's inner loop was whole, so it was the last resort, though it did not fit. One that lies inside work which was passed over no longer is: `TrialRun.LeavesNoInnerLoop...`. |
| `unrelated-checkpoint-fills-the-spare` | A drain copied an unrelated checkpoint onto a small spare, and left it there. [A host that has no room](../handing-on-a-disk.md) now drops what it has taken, and another is tried: `Drains.TurnToAnotherHeir...`. |
| `linked-data-refuses-a-survey` | **Open,** with no test. A survey follows links to programs, and takes a data file of mode 755 for one. |
