# The watch on files troubled right programs

**Found by** the tester of [the cleared snapshots](snapshots-that-another-clears.md). None of this was so at 48d5a931. No program crashed or hung: not with threads that open files beside `fork` and `dlopen`, cancelled threads,
signal handlers, full RELRO, sanitizers, gdb, a preloaded library of its own, or a user who is not root. 200,000 files that were made and removed took 9 MB more, and twice the processor time, on a tmpfs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A signal handler that opens a file used 7,912 bytes of an 8 KiB stack, where it had used 3,448 | Each `open` had room for the longest path | It tries 256 bytes first. An `open` takes 744 bytes, where it took 4,584. A longer path is looked at twice. | `files.small_stack` |
| Each run warned that a restart could repeat output of a Fortran input | Fortran opens it for writing too | The warning waits until the steps have changed the file | `files.NotInDoubt` |
| A 32-bit child printed `ERROR: ld.so`, and nothing turned that off | The preloaded library has 64 bits | With `HALYARD_IGNORE_FILES=*` nothing is preloaded | `files.NotInDoubt` |

`files.OneLoop` also failed once, and the test was at fault. Both ranks read the declared file, where only its writer was meant to, so rank 1 could come before the close and was rightly named. Now only the writer reads.

## Right files that ended a restarted job with 65

Each is in `files.KeptOpen`, beside a wrong twin that must still be named, and failed before.

| Program | Rule |
|---|---|
| `numpy.memmap` keeps it open | A bare descriptor's file that has a shared mapping holds nothing back. Its times need not show a store, so it always counts as changed. |
| SQLite keeps it open | It holds back only an open transaction, which its lock shows. Between two the file is whole, and is judged [by its fill](rows-that-steps-add.md). With saves by hand it is named if it has grown, which our first version missed. |
| SQLite keeps it open with a write-ahead log | The lock is in the `-shm` file. The fill is taken with the log's committed pages in their places, and the log's date counts as the database's. Those two files are only synced. `files.WriteAheadLog` has it. Our first version compared that fill with one from inside `open`, which lacks the log, and blamed right programs. |
| A log is written anew from the restored state | A restore digests the saved bytes, up to 64 MiB in all. A file that has just those at the first step is right, however it got them. |
| Each step writes an open file from its start, and cuts it | Once a cut has left it no longer than the one before, it is noted as a whole file. Our first version took opening it with "w" for writing it again, which the wrong twin showed. |

A 32-bit child now gets no `libhalyard-watch.so`. Both libraries read the program's first bytes in `execve`, `execv`, `execvp` and `posix_spawn`. `files.OtherCode` has it.
A stub of 32 bits, chosen by the loader's `$PLATFORM`, would cover every way to start one, but needs a folder for each processor in every kind of package.

## A bare descriptor has no fix

Up to a kill after the save, these two make the same calls. The first is right, and the second has lost step 1.

| | Step 0 | Step 1 | The save |
|---|---|---|---|
| A program that writes at every other step | `pwrite` | | |
| A library that writes two steps at a time, as HDF5, zlib and `std::ofstream` do | `pwrite` | It keeps the bytes | |

To trust descriptors that the executable opens itself would make each static copy of such a library wrong with status 0. So it is named, a calm run warns of that, and `halyard_file_add` with no flush is the cure.

## Still open

- An open SQLite database is named if its repeated steps change no byte, since its first change is then a new row. So is one with a write-ahead log and `locking_mode = exclusive`.
- So is [an HDF5 file in which steps replace a dataset or a text](rows-that-steps-add.md#what-the-bytes-do-not-tell).
- So is an open progress file that is cut before it is written, or never, and a log that is written anew before the restore.
- So is a small file that each step reads and writes back, if all its numbers fall from step to step, as the steps that are left do. It [looks like a total](../released-programs.md#a-countdown-looks-like-a-total).
- The loader still complains if `execl` or a static program starts a 32-bit child, or a script names one as its interpreter. With a space in Halyard's path, it does for a program that starts after its rank has ended, or cannot see that in `/proc`.
- A snapshot that one step writes with "w" and then "a" draws a needless warning, for up to four files. The status stays 0.
