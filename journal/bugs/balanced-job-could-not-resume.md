# A balanced job could not resume its second loop

**Fixed.** A model found it, testing 37323776.

**How it showed.** `--balance` moved the cuts in a first loop. A second loop had `add_functions`, and saved on those cuts. After `SIGTERM` the same command was refused, and no option of `halyard run` gives the cuts back.

**Cause.** The cuts were only in the record, which ends with the job.

| Option | |
|---|---|
| Go back to the first shape before such a state is saved | The second loop loses the balance, or runs with guests, and the first is repeated if its object has been destroyed. |
| Give the launcher the shape at its start | It cannot know of a program's own `directory`, and the grids are made before any restore. |
| An option for the cuts | The same command would still be refused. |
| **The checkpoint names its shape, and a refused restore passes that on** | Chosen. |

**Fix.** In a job that has been resized, the first member's part has an entry of no bytes with the ranks of each host and the cuts. If a later job is refused that part, the launchers start it again on that shape, once, and use no restart for it. It keeps that shape.

**Tests.** `balanced-job-cannot-resume-its-second-loop` for local disks, and `resize.GoingBack` for a directory and another number of ranks.

**Cost.** The program sees the refusal, and may print it, before the job starts again. The format's number stays, since an entry of no bytes was always allowed.

**Limit.** The later job needs `--restarts`, and machines or room for that shape. A checkpoint of 0.3.0 names none.
