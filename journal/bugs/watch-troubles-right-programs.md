# The watch on files troubled right programs

**Found by** the tester of [the cleared snapshots](snapshots-that-another-clears.md). None of this was so at 48d5a931. No program crashed or hung: not with threads that open files beside `fork` and `dlopen`, cancelled threads,
signal handlers, full RELRO, sanitizers, gdb, a preloaded library of its own, or a user who is not root. 200,000 files that were made and removed took 9 MB more, and twice the processor time, on a tmpfs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A signal handler that opens a file used 7,912 bytes of an 8 KiB stack, where it had used 3,448 | Each `open` had room for the longest path | It tries 256 bytes first. An `open` takes 744 bytes, where it took 4,584. A longer path is looked at twice. | `files.small_stack` |
| Each run warned that a restart could repeat output of a Fortran input | Fortran opens it for writing too | The warning waits until the steps have changed the file | `files.NotInDoubt` |
| A 32-bit child printed `ERROR: ld.so`, and nothing turned that off | The preloaded library has 64 bits | With `HALYARD_IGNORE_FILES=*` nothing is preloaded | `files.NotInDoubt` |

`files.OneLoop` also failed once, and the test was at fault. Both ranks read the declared file, where only its writer was meant to, so rank 1 could come before the close and was rightly named. Now only the writer reads.

## Still open

- By default, a 32-bit child still prints that error, and runs on.
- A right file that SQLite or `numpy.memmap` keeps open ends a restarted job with 65, since it looks like any bare descriptor. A calm run warns of that.
- So does a log that the program writes anew from its restored state, and then appends to. It is said to be shorter, though it is not. Cutting it with `truncate` is understood.
- A snapshot that one step writes with "w" and then "a" draws a needless warning, for up to four files. The status stays 0.
