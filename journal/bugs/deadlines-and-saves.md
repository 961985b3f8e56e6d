# The deadlines missed a hung save, and ended a healthy set-up

**Fixed.** Models found both, testing 37323776.

## A file server that hangs in a save

**How it showed.** In `deadlines-miss-a-hung-file-server` both deadlines were 3 s, and the server of a declared report stopped answering. The lines were buffered, so the hang came in the save's flush, and the job stood without a word. A hang in a function of `add_functions` did the same.

**Cause.** A save counted as the library's own work, which was excused without limit.

**Fix.** The parts of a save or a restore that wait for the program's files or functions are marked, and count each piece that they finish. A rank whose count stands is blamed by itself, since the others may be waiting for it inside their own restores.
It gets the longest of the two deadlines and `HALYARD_STARTUP_TIMEOUT`. The step's deadline alone would be too short: one sync of a large file shows no progress, and the manual has promised that saves do not count.

**Cost.** Six atomic additions for each save. With a deadline set, a single sync or function that takes longer than all three times now restarts the job.

## A table that is saved by hand

**How it showed.** In `step-deadline-ends-a-long-set-up` an object was restored or saved once, and never stepped. The rest of the set-up was held to `HALYARD_STEP_TIMEOUT`, and the job ended with 124.

**Cause.** Every object that had been restored counted as an open loop.

**Fix.** An object counts from its loop's start or its first step call, as it does for a move.

**Cost.** A loop that only saves by hand, with no step call, is held to `HALYARD_OUTSIDE_TIMEOUT` between two saves.
