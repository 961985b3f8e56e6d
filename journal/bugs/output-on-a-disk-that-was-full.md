# A disk that was full for a moment lost output, with status 0

**Found by** [the last check](../last-check.md), at 9837de8f.

## The standard output

**How it showed.** A launcher could not write its output, and its job went on saving. After a power cut, the next job resumed beyond those lines, said nothing, and ended with 0.

**Cause.** A save waits until the output has been written, and a write that had failed counted as done. Only the job's record knew of the loss, so only that job would have ended with 1.

**Fix.** The launcher tells its ranks of the loss before it ends their wait. The checkpoint then has `/dev/stdout` among its files in doubt, so each job that goes on from it says so and ends with 65.
Holding the save back would hang the job, and failing it would end a long job for the sake of its log.

**Test.** `checkpoint.OnAFullDisk`.

**Cost.** A few dozen bytes of room in each part. Lost standard error, or another task's lost output, can put a rank's output in doubt too.

## A declared Fortran unit

**How it showed.** The disk of a file from `halyard_file_open` was full for a second between two saves. The job ended with 0, and eleven lines were missing. C and Python got errors, and were right.

**Cause.** gfortran 12's `WRITE` reports no error when it cannot empty its buffer, and goes on further along the file. Halyard looked at `errno` only after its own `FLUSH`.

**Fix.** Halyard watches the runtime's own calls of `write`. Once one has failed on a declared file, every save fails until the file has gone back, so a restart writes the lines again. After the last save, the file is in doubt.
Looking for holes in the file would miss a gap within one block, and blame zeros on a disk that compresses.

**Test.** Two cases of `files.FromFortran`. Without the fix, those get status 65 for a wrong reason, where the check's real disk gave 0.

A static runtime's calls of `write` are those of the program that contains it, so they are now watched in all code that links the Fortran module. `O_APPEND` would have shown the gap with no hook, but an unformatted record's length is written after the record.

**What is left.** A static runtime in code that does not link the module is not watched.
