# An object whose name had the job's size started afresh in silence

**Found by** the author of [resizing](../resizing.md).

**How it showed.** A job that named its object `wave-8` was resized to 16 ranks, found nothing under `wave-16`, and began again at step 0. So did a later job with the `directory` option.

**Cause.** The store refused only a namesake with another description, and only before the new shape's first step.

**Fix.** A program makes its objects in turn. So whatever it asks for before it comes to its saved object, it has asked for in an earlier incarnation too. Each store remembers what its ranks have asked for.
An object that is new to it, while the whole job's latest saved one is still unclaimed, ends a shape that is on trial. In any other restart it draws a warning. A refused object is not remembered, so a second try is refused too.

A later job whose outermost object finds nothing is told if the directory holds another object of its command, from another number of ranks. Those files stay. `--checkpoint-dir` had such a warning already.

| Option | Why not |
|---|---|
| Refuse any fresh object while one is unclaimed | A short loop before the saved one starts afresh at every restart. |
| Count every unclaimed object, and not only the latest | A sweep that skips its finished shots would be warned at its next new one. |
| Number the objects in their labels | A sweep that skips its finished shots numbers them otherwise. |

**Tests.** `resize.GoingBack`.

**Cost.** 48 bytes in a launcher for each object, up to 100,000. Beyond those only namesakes are noticed.
