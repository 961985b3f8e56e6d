# A restart lost output from before the checkpoint

**Found by** a model tester of 3db911ab, whose part was fortran: `restart-loses-newunit-output` and `restart-loses-output-with-static-libgfortran`.

**How it showed.** After one kill, a file had zeros for samples from before the checkpoint, and the status was 0.

**Cause.** Only survivors flushed, at their exit. GNU Fortran's flush of all units skips those from `newunit=`, and it was the shared runtime's, not the program's.

**Fix.** Each save first flushes the C streams, the Fortran units and Python's files. Units are found by their files' descriptors. The module takes its runtime from the program.

**Tests.** `fortran.Output` and `python.BufferedFiles`.

**Cost.** In Fortran and Python a save lists the open descriptors, and Python searches its objects when those have changed. Neither has been timed. A program with `-static-libgfortran` gains the fix when it is linked again.

**The first fix caused two bugs,** which a model tester of it found.

| Script | How it showed, and why | Fix, and its cost |
|---|---|---|
| `fortran-loop-in-a-printed-function-hangs` | In `print *, solve()`, the flush waited for the unit that its own thread held | Each unit is flushed on a short-lived thread, which is left behind if it waits for a lock after a second. What the held unit has is not flushed. |
| `save-swallows-a-write-error` | On a full disk C dropped the buffer, and the program's `fclose` then succeeded | The call that saves fails, in every language. So a full disk under a log ends a job that ignored it before. |

**Open.** A C++ stream with a buffer of its own is not flushed, since no list of them exists: `known_bug.streams.OwnBuffer`.
