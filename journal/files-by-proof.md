# Undeclared files pass only by proof

**The problem.** [The watch](files-that-no-save-sees.md) judged a file by guesses about its bytes: totals, fills, containers, write-ahead logs, samples of its end. Model testers of 37323776 showed that they err both ways.
Of 397 random programs that do anything to files, 63 were wrong with status 0. Of 500 that write only whole snapshots, 21 ended with 65. Each new guess had brought new cases, and to look at the bytes had [harmed right programs](bugs/the-watch-harmed-programs.md).

| Option | |
|---|---|
| More guesses | Four rounds of that had led here. |
| Keep each file's old bytes, and take it back | It destroys other tasks' rows in a shared table, and a mistake loses data. |
| Name what steps append to or read back, and only warn of what they change in place | A histogram stays wrong with status 0. |
| **Pass a file only if the log proves it right** | Chosen. Some right programs must now declare their files. |

## The argument

A *life* is what a job does between two restarts. It runs a calm run's code, but for the steps that each restore *skips*. It finds each file as some earlier life has left it, at an unknown later moment.
So at each point a file is either *proven* to be what a calm run has there, or not.

| | The file is proven |
|---|---|
| It is replaced or removed | From then on |
| One step's writes cover it from start to end, by any ranks | From the last of them. This is how Fortran and MPI-IO write a snapshot: they empty nothing. |
| It is appended to, or changed in place | If it was |
| A skip passes steps that changed it | If it has the stamp that the save noted, and the digest where its date was too recent to tell |
| Its first call finds the version that the first life found, or one that is older than the job by its own machine's clock | From then on |
| Its first call finds it missing or empty | From the start, unless repeated code removes or empties it, since only then can lost steps have |

A file is named if this life has changed it and it ends unproven, or if it was read unproven and is changed at any time. One that is only read needs no proof, since lost steps do nothing that repeated ones do not. Nor does one that is found, read and then only removed.
Three more rules cover programs whose calls are not a calm run's:

- A file that saved steps built bit by bit is not cured by being replaced. `fopen(first ? "w" : "a")` with a flag that is not saved does just that.
- A file that was open at the save may only be appended to, since the new descriptor has another place.
- A saved file that is missing is named, unless steps remove earlier steps' files whose names differ from its own only in their digits, or another process has been seen to. In a new job it draws a warning, since `mv` to an archive looks like `rm`.

`verdict.cc` is that, as a pure function. `file_history.cc` turns events into its input, and makes no system call.

## Several ranks

One rank makes a snapshot and the others add to it, so no rank can judge alone. 0.3.0 asked whether the file's date was after the restart, which compares clocks and fails with whole seconds.
Now what a rank has done to a file in one era is a record that can be merged. In a job that has gone back, the ranks pool the records of those files of which some rank is not sure, in a few collective calls.
That happens at the end of an outermost loop, for what is sure already, and inside `halyard_finalize`. To pool at each save would need collective calls there, which ranks that do not keep step cannot make. So a save carries the records on.
Calls on one machine are ordered by its steady clock. Across machines a read follows a replacement only if it has found another version, and a date no earlier than the replacement's own.

## The model

`tests/files/model` drives the real history and verdict with every program of ten kinds of operation, of which one moves a folder and one makes a link, with every save and kill, with fine dates and with dates that never change, and with and without an older file.

| Operations | With | |
|--:|---|---|
| 4 | Two files | `MODEL_OPERATIONS=4`. CI runs three. |
| 4 | Two loops; two ranks on one host, on two that share a disk, or on two with their own; or two kills and a save between them | Likewise, on one file and its new name |
| 3 | Two ranks and two kills | |

It leaves out [two kinds of history](bugs/undeclared-files-at-their-edges.md#still-open): two hosts with dates that never change, and a folder's move that misses a file which the rank has never heard of.
It tries links and folders only with three operations, since four show two bugs that are open.
Of the rest, no wrong history is unnamed, and no right one of whole files is named. These were our wrong guesses, each of which it refuted within seconds:

| Guess | Counter-example |
|---|---|
| Writes cover a file if their bytes add up to its length | Two ranks write the same record. Now each write adds a hash of its end and takes away that of its start, which comes out right only with no gap. |
| A cover counts from its first write | One rank reads between two ranks' parts. |
| A cover proves a file of the length that it found | Lost steps had removed a longer one, which the step appends to. |
| A rank that finds a file missing need not ask the others | Another rank's lost step had removed it. |
| A life's proofs are final | It found the file empty, saved, and only the next life showed that steps empty it. |
| An input that is as the first life found it was so from the start | Another rank had read it before a skipped step wrote it. |
| Only the reads after a restore need be saved | A life that begins afresh has steps too. |
| A rename that fails changes nothing | A lost life had read a stale file, and so renamed one that a calm run lacks. |

The last shows the argument's premise: which calls a step makes must not depend on stale data that a life read and never saved.

With the rules for folders, links and hosts, 7,500 new random programs of whole files all ended with 0. Of 8,000 that do anything to files, none was wrong and unnamed.

## What cannot be seen

**Calls that bypass the watch.** A program that appends by a bare system call and one that does not make the same watched calls. The kernel's counts do not tell them apart: `wchar` counts pipes, sockets' `write` and the library's own threads, and `write_bytes` misses a page that is dirty already, and all of tmpfs.
`seccomp` and `ptrace` [cost too much](files-that-no-save-sees.md#learning-of-each-opening). The same holds for another process that is no watched child, and for `stat`: "skip it if it exists" makes no call on a file that a kill has torn, just as a program that has no use for that file.
Where the watch knows that it is blind, that is a doubt: a child that it could not enter, a full log, and an import that two other tools have taken.

**A buffer of the program's own.** It is ordinary memory, like an array that was left out of the checkpoint. Nothing ties it to the file until it is written.

## What it costs

One rank in C, on ext4 and a busy machine. Each figure is the middle of three runs, which alternated with 37323776.

| | Before | Now |
|---|--:|--:|
| `open` and `close`, to read | 8.7 µs | 7.9 µs |
| The same with `O_TRUNC` | 15.3 µs | 13.9 µs |
| `write` to any other descriptor | 0.35 µs | 0.35 µs |
| `write` to a file that was opened with its old bytes | 1.1 µs | 1.5 µs |
| The same with `pwrite` | 1.1 µs | 1.1 µs |
| `rename` | 32 µs | 41 µs |
| A step call | 0.24 µs | 0.17 µs |
| A save and its wait, with no files | 1.3 ms | 1.0 ms |
| After 1,000 snapshots | 1.5 ms | 1.9 ms |
| After 31,000, of which 8,192 are noted | 1.4 ms | 11 ms |

Such a `write` at first took 3.7 µs, since each asked the kernel for the file's inode, its place and the time. Now the inode is checked only where an event is logged, and the time is the C library's.

By reading, and not measured: a restore asks for the stamp of each noted file, which on a file server is a round trip each. A rank keeps under 1 KB for each name that it has used.
An outermost loop's end and `halyard_finalize` each take one more round of the whole job.
Some right programs newly end with 65 after a restart, which [the changelog](../CHANGELOG.md) lists. Of the 237 judged random programs among seeds 0 to 299, 35 were right but named, and none was wrong and unnamed.

**The code did not shrink,** as we had hoped, and folders, links and hosts have since added some 600 lines. The guesses were about 1,350 lines, and the history, the verdict, the pooling and the tracking of descriptors are more.
