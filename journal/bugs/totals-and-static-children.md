# Totals, static children and Fortran's pipes were wrong, with status 0

All three stood in the README, and were so at 48d5a931.

## A total that steps read and write back

**How it showed.** Each step reads a number from a file, adds to it, and writes it back. After a restart the repeated steps count twice. We had written that this has no fix, since a step that sets a key in a table makes the same calls.

**Fix.** The bytes differ. A step reads a file before it writes it either to keep some of it, or to compute from it. So a file of up to 256 bytes is named if the lost steps have written it, the first repeated step reads it and writes it, and **each** number in it has grown.
A table keeps some, a maximum keeps its own, and a step's number goes back. A number within a day of the clock is passed over. A file of 4 or 8 bytes that is not text is one number.

| Weighed, and not built | Why not |
|---|---|
| Keep such files in the checkpoint, and put them back | Totals and tables would both be right. But nobody knows who else has written the file since, so a table that tasks share would lose rows. |
| Name any file that is read and then changed | That refuses each table with a time in it |
| Wait for the file to come back to the lost steps' bytes | The same, and the verdict must outlive saves |

Two guesses were wrong, and reading found them. We took any opening for update for a reading, but Fortran opens a residual so that it only writes, and that grows at a restart. So an opening that may create the file counts only once a Fortran `READ` follows.
And we took a date after the save's tick for a lost step's. From Linux 6.13 on a file can get an exact date, so the notes have the save's exact time too.

**Tests.** `files.Totals` and `files.FromFortran`.

**What has no fix.** Each pair makes the same calls, with the same bytes.

| Wrong after a restart | Right | The job |
|---|---|---|
| `n = read(); write(n + 1)`, to count the steps | The same, to give each attempt a new number | Names it |
| `a = read(); a[bin] += x; write(a)` | `a = read(); a[step] = seconds; write(a)` | Ends with 0 |
| `write(step, read().total + x)` | `read(); write(step, seconds_so_far)` | Ends with 0 |

**Also not seen:** a total in a longer file, in a mapping or in a file that stays open. One that shrinks, that a child keeps, that is read only before the steps, or that no step updates between the restart and the next save. A program that saves by hand. Lost steps that all fell within the save's tick of 4 ms.

## A static child

**How it showed.** A step runs a statically linked program, which appends a line. That cannot load the children's library.

**Fix.** Both libraries already read a program's first bytes before they start it. If it has no loader, or 32 bits, they now log it, and the files that its arguments name. Once after each restart they list its folder too, which the rank asks for by a bit in the mode of its log.
Such a file is named if the lost steps have changed it, the repeated step adds its last bytes again, and no process here has it open for writing. One that only lies in the folder must also have its name in the program's bytes.
Those last two keep out `> log` and a scheduler's output, which get the repeated lines too.

[`seccomp` and `ptrace`](../files-that-no-save-sees.md#learning-of-each-opening) would see every call, and lose as before. To name each static child of a repeated step would refuse right programs that only read.

**Test.** `files.StaticChildren`.

**Still not seen:** lines that differ at each run, a name that comes from an input or is put together, a static child's own children, and a program that has a loader but makes bare system calls, as Go's do. No save syncs these files.

## A Fortran named pipe

**Cause.** Fortran opens a pipe for both directions, and a flush drops what it has read ahead. So a save flushed it only if the other end could not write.

**Fix.** The runtime's `READ` and `WRITE` are watched, like its `OPEN`. A pipe is flushed if its latest statement has written. A static runtime has no imports, and keeps the old rule.

**Test.** The known bug `TwoWayReaderOfAPipe` became a case of `fortran.Output`.

## Cost

None was timed. A calm run pays one lock for each Fortran `READ`, and a few reads of each program that it starts. After a restart each small file's first reading makes three more system calls.

## How far the watch's last changes were tried

That is this page, [the rows](rows-that-steps-add.md) and [the right files](watch-troubles-right-programs.md). Each new test ran 20 times under load. `files.FromCxx`, whose threads load a library, also ran with each sanitizer.
The oldest toolchain has only compiled them. Nobody has tried them with several hosts, tasks, a resizing, a full disk, netCDF or Arm. On shared storage the rules compare the server's dates with this host's clock.
