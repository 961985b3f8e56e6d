# A job ended where its new shape should have gone back

**Fixed.** Models found these, testing 37323776.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `abort-on-a-new-shape-ends-the-job` | A job grew to a size that the program rejected by `halyard_abort`, 21 steps on and before any save. It ended, and its checkpoint in memory went. | An abort was excused only until the second step. | Any abort with an error goes back while the shape is on trial. One that was meant comes again on the old shape, and ends the job there. |
| `finished-loop-ends-the-trial-of-a-shape` | A job shrank in its second loop. It repeated the last steps of the first, saved among them, and was then refused the second's grid. | Every save of a later step ended the trial. | The record notes the *foremost* object, which has saved the latest work. After a restart, a save of another resumed object is no new work while that one lives. |
| `inner-loop-undoes-a-resizing` | After a resizing, the next inner loop was refused as having "another name or description". | The store took a finished inner object that the program had left open for one that the new shape had passed over. | It leaves out inner objects that their loop has gone beyond. |
| `resize.GoingBack` | A stricter grid that was first made long after the cuts had moved ended the job. | The trial was over. | Before a resized job gives up for the program's errors, it goes back to the shape that it was started with. |

Restarts are still counted by any progress, since the repeated steps do show that the job can save.

The last rule alone would have passed the second script, but only after using up the restarts, and not for a program that aborts.

**Cost.** A program with a bug of its own fails once more before a resized job ends. An abort during a trial repeats the steps since the last save.

**Limit.** Going back needs room for the old shape, if only for guests, and a state that can still be cut anew.
