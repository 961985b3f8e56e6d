# The first rule for commands took too much for the same, and too much for another

**Found by** models that examined [that fix](another-commands-state.md). They left leads, and no scripts.

| How it showed | Cause | Fix |
|---|---|---|
| A program that reads a file of its working directory resumed another folder's state | The folder counted only if an argument named a file in it | With no `description` it always counts |
| A program that a batch script copies to a new folder was refused, even with a `description` | A program was known only by its path | With a `description`, a file of the same contents is the same program |
| On used local disks, an unrelated program with no arguments was refused as a renamed one | Equal arguments were taken for a sign of that | The contents must be equal too |

**Tests.** The last three cases of `checkpoint.OtherCommands`.

**Cost.** An object's first member reads its program's file, once in each process. A job that gets a new working directory each time needs a `description`, and a survey needs `HALYARD_SAME_WORK=on`.
A program that is both renamed and rebuilt starts afresh on local disks, with a warning, and the old files stay.
