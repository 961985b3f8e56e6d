# Files that no save sees

**The problem.** [A save looked at the open descriptors](files-go-back.md), so these were wrong after a restart, with status 0: a file that a step opens, appends to and closes; one that a child writes;
a Fortran unit that appends before the first save; one that the set-up fills anew to its old length, or removes with its folder. A declared file that was read back could give an earlier run's bytes,
and a [declared input](declared-inputs.md) could be swapped unseen. Each had been written into Limits. All come from not knowing what the program opens.

## Learning of each opening

Only the last was built. The others were weighed.

| Option | |
|---|---|
| Search the working folder for files that are newer than the save | It cannot say who wrote them. The scheduler's log, `tee` and other tasks' files would put most restarted jobs in doubt, and other folders are missed. |
| `inotify`, or `fanotify` with no privilege | The same two faults. The second names the writer only if that is the listener. |
| `ptrace` | It keeps debuggers out |
| A `seccomp` filter that tells a listener | It alone sees static programs. But every system call pays for it, and a user who is not root loses `setuid` for good. `open` can then fail with `EINTR`, and fails always in a child or an `exec` that outlives the listener. It needs Linux 5.5. |
| The launcher preloads a library into every rank | Nothing under `mpirun`, and a warning from each rank in a container |
| **The library turns the loaded code's imports of `open` and its kin to itself, and preloads a small library into children** | Chosen |

It works under any launcher, user and kernel, and a step that opens nothing makes no further system call. An `open` and `close` take 8.9 µs to read and 12 to 13 to write, where they took 3.1 to 3.7 and 3.4 to 4.3. Python's import takes no longer. The calls are in `open_calls.h`, once for both libraries.
Each wrapper only describes the file: a read goes into a table with no lock, and a write into a memory file in append mode, which children reach through `/proc`. A save reads that log. So it is safe after `fork` and in a signal handler.
Children that are alive at a save are also looked at in `/proc`, since one may have been handed its descriptor.

**Not seen:** [some of what a static program does](bugs/totals-and-static-children.md#a-static-child), a bare system call, and a child with no `LD_PRELOAD` that has ended by the save. [Libraries that are loaded late](bugs/snapshots-that-another-clears.md#the-testers-other-gaps) now are.

## Judging

[A proof](files-by-proof.md) has since replaced these rules, and the log has [moved to System V memory](bugs/the-watch-harmed-programs.md).

Knowing of a file is the easy half. These right programs must not be blamed, and each shaped a rule:

| Right program | Rule |
|---|---|
| Each step writes `latest` whole, perhaps by "w" and then "a" | A file that steps empty again and again gets no note |
| Each step writes at its own place | The verdict waits for the first repeated write. If that makes the file longer than going back had found it, it is appended. |
| Fortran opens everything for writing, with no flag for `append` or `rewind` | A file that has not changed is not noted. The runtime cuts one that it writes from the start, so `ftruncate` is watched. It does not cut a stream, which we first guessed wrong, so the old last bytes must also still be there. |
| Results are appended after the steps, to an earlier job's file | Outside a loop it takes both a date after the save, and the same bytes twice |
| The set-up writes a heading or its settings again | Only a file that the saved steps have changed can be spoilt by that |
| Only the last few snapshots are kept | A missing file proves nothing. [Some rank's set-up](bugs/snapshots-that-another-clears.md) must have been seen to empty or remove it, or its folder be new, and no later step write it. |

"Older than the restart" was first measured from the process's start. A test failed once, and the likely cause is that the old rank's last write fell in the same tick of the files' clock. A new rank can also start before the old ones end.
So it is now the first tick after the first restore, for which a restart waits up to 4 ms.

**What has no fix.** [Some totals](bugs/totals-and-static-children.md) that a step reads and writes back look like a table of results, which is right. A set-up that appends a line at each start makes those of a log of the starts.

**A better default for logs of events?** Several scripts of older bugs now end with 65, since their ranks share a log by `open(O_WRONLY | O_APPEND)` and `write`. A program that appends its results so makes the very same calls,
and has lines twice. Only the lack of `O_CREAT` sets those scripts apart, which says nothing of whether the lines matter. So they keep needing `HALYARD_IGNORE_FILES`.

**And for finished jobs?** The table could let one resume if nothing that it has read has changed. But its input may be a variable, the standard input, or a file that Python reads before it imports the package.
Each would then give the old input's result again, so that refusal stays too.

## Reading a declared file

While the file on disk is not what the program has written, its writer locks one byte far beyond the end, and each opening for reading asks about that byte. The writer's own process is then given a copy in memory.
Another rank or a child cannot be, so the file is in doubt, unless it is closed and the same as before. Cutting the file at that moment was the other way, but a later loop's checkpoint may need the tail. `stat` gives the written length only in the writer's process.

## Inputs

The table has the inode, length and `ctime` that a file had when it was first read. Those are compared with the declared input's, which takes no clock, and shows a swapped folder too.
The rule by time stays, for what was read before the library was loaded, or beyond the table's 16,384 files.

## Fortran's units

GNU Fortran's `OPEN` and `CLOSE` are turned in the same way. So a save knows each descriptor's unit, and a `CLOSE` waits while its number is in use. That ends the runtime's searches, and
lets a save flush asynchronous units, unfinished lines and files that are open twice, beside other threads. A static runtime has no imports, and is handled as before.

## CloverLeaf

A model ported `UK-MAC/CloverLeaf_ref` with MPICH: a checkpoint loop over ten arrays and five scalars. It ran 200 steps of 48 by 48 cells on three launchers, of which one was killed with its rank.
`clover.out` stays open. `clover.visit` is made in the set-up, and every third step opens it, appends and closes it.

| Program | Host lost, and step | Status | Lines of `clover.out` | Of `clover.visit` |
|---|---|--:|--:|--:|
| The original | None | 0 | 1,008 | 205 |
| The port alone | 0, at 57 | 65, and both are named | 783 | 157 |
| The port alone | 2, at 6 | 0 | 1,008 | 205 |
| With declared files | 0 at 57, 2 at 6, and 1 at 129 | 0 | 1,008 | 205 |

Wherever the status was 0, both files and all snapshots had the original's bytes, but for the lines with times. The report took one changed line, `halyard_file_open` for its `OPEN`. The index took two more, and the removal of two `CLOSE`s.
The trial showed no new fault.
