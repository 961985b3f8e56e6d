# Files go back with the checkpoint

**The problem.** A program that kept the five rules, and appended a line at each step, had 107 lines for 100 steps after a restart, with status 0. One that opened its report in the set-up lost half of it.
An HDF5 file lost 700 of 1,000 rows, and a power cut 50 of 100 samples. The round before had tried to find every buffer by itself, by [searching the heap and watching threads](bugs/flushes-beside-threads.md).
That could never say what a restart does to a file, and it failed with other runtimes.

**The choice.** The program declares a file, and the library takes that one back. Of any other it says whether going back may have harmed it. [The manual](../docs/files.md) has the calls.

## Taking a file back

This is how 0.3.0 did it. [Side files](side-files.md) have since replaced the stage.

Each save notes a declared file's length and CRC. The calling thread only flushes and asks for the length. The new bytes are read and synced in the background, before the vote that lets any part leave.

| Rule | What broke it |
|---|---|
| Cut the file at each restore | An outer or finished loop restores first, and cuts off what the inner or later one has saved. So does a job that resumes an old step. |
| Only seek, and cut at the end | The set-up writes its heading again before any restore. With a date in it, the digest then differs, and a longer one overwrites the first saved line. A sequential Fortran unit cuts its file at its first write. |
| Always write to a scratch file, and copy at saves | Nothing, but all output is written twice, and nobody can watch the report grow. Not built. |
| Move the tail to a side file | It needs one for each going back, which must outlive the job. Not built. |
| **Write to a *stage* only while the file has a tail** | Chosen |

The stage is a memory file with the same offsets, and `dup3` switches the program's descriptor. A restore drops it. A save commits it, as does passing the file's end or 16 MiB. A new job that finds no checkpoint commits at once.

- **The first step call drops the stage again,** if the save was made in that call. So "resuming from step 50", or a heading at the top of the loop's body, is not added.
- **A finished loop may save while it repeats its last steps,** and so overwrite bytes that a later loop has noted. With times in them, that loop's digest would fail. So a note also has the length and CRC at which its loop began.
  If the position is the same and the bytes since then are whole, the file is right. That is why the digest is a CRC: it can start from any earlier value. If the position differs, the file is in doubt, which costs less than a refusal.
- **When to drop the tail took three tries.** At the close or at `halyard_finalize` is wrong, since a program also does both after an error in its set-up, and the file would be cut to its heading. Only at an exit with 0 is wrong too, as a model reviewer showed:
  if the repeated lines are shorter, a program that closes its file and copies it gets the old ones, and `_exit(0)` leaves them. Now both calls drop it if steps have run since the last restore. Up to 64 MiB of it is kept, and put back at an exit with an error, for a failure between two loops.
- **A closed file keeps its note,** because the set-up of a restart opens it again.
- **There is no append mode.** After a restart from before the first save, nothing says how long the file was.
- **A second rank is refused** by a lock on one byte far beyond the end, whose place depends on the incarnation. A lock on the whole file would let a paused rank keep its successor out.
- **On another host's own disk** the file is in doubt, and not refused: the work is worth more than the report. The launcher makes no unasked move of such a rank.

In C the stream comes from `fopencookie`, since nothing else tells of an `fclose`. A Fortran unit is opened on an empty file, so that the runtime never believes in a tail. A formatted stream is positioned by a read of nothing, since a write would leave a line open.

## Where the notes lie

They are in the part's preamble, which can now grow. An entry of the state would have had a fixed size, and would have stopped every resumption on other ranks. After a recut each member reads the notes of some parts, and those of declared files
are gathered, since the last rank's file now belongs to another. A part with no notes, as from an upgrade, leaves an existing file's bytes alone and puts it in doubt.

## Undeclared files

The plan was to judge at the restore: shorter, or longer and in append mode. That misses a file opened with "w" at step 0 and "a" afterwards, and a Fortran unit, which appends with no `O_APPEND`.
And it blames a program that cuts its own file back just after the restore. So a file is watched until the steps have gone on: at the first call, after one step, and at the next save.
A restart from before the first save has no note at all, so there a file with `O_APPEND` is in doubt if it is not empty, and is older than the going back.
The first version asked whether it was older than the process, and only after a restart. That missed a rank that rejoins, and a new job that resumes. A log that no repeated step has written can be blamed too: nothing says how long it was.
A Fortran unit has no such flag. One that is appended to, and one that the set-up has rewound and given its heading, both stand at the end of an old file, and the second is right. That was left to Limits, until [its `ftruncate` was watched](files-that-no-save-sees.md).

**A pipe from `popen`** is in doubt if a C stream has written it before the save, since no flush reaches the child's file. Counting every pipe would blame the libraries that talk to a helper, as Python's pools of processes do,
with the very calls of a program that feeds a compressor through `subprocess`. Reading the descendants' descriptors in `/proc` would give the file's name, but it is a search of the kind that has just been deleted. Neither was built.

A `std::ofstream`'s `FILE` looks like a C stream that is yet to be used, and results that are written after the steps must need no new line. The loader's tables tell them apart, as far as they show that a program has no such stream at all.

**A note's name and facts come from one lookup.** A save once listed a descriptor, read its path, and checked by `fstat` that it was still the same file. A thread that closed a file and opened it again passed that check,
though the path had come back empty, and a file with no path was taken for the standard output. So 12 of 600 loaded resumptions said that `/dev/stdout` was shorter. Now the check is a `stat` of the path, and a file that its path does not lead to is only synced.

A save syncs through the program's own descriptor. Opening the file again would be simpler, but closing it drops the program's `fcntl` locks.

**Deleted:** the search of the heap, the wait for threads to rest, and the guess at which threads are MPI's. A buffer with no lock is flushed only in a program of one thread. Otherwise its file is named.

**Not seen** by a save: a file that a step opens and closes, or that a child writes, and one that a restart fills anew. [The library now watches for those](files-that-no-save-sees.md).

## The pause

`tests/files/many_files.f90` and `many_files.py` time it: five saves beside 4,000 files on ext4, each with new output, on four cores of a busy machine.

| Seconds | 48d5a931 | Undeclared | Declared |
|---|--:|--:|--:|
| Fortran, `newunit=` | 1.8 to 2.3 | 0.25 to 0.27 | 0.08 to 0.13 |
| The same, beside OpenMP's threads | 1.9 to 2.3 | 0.33 to 0.42 | 0.06 to 0.11 |
| Python | 0.55 to 0.61 | 0.10 to 0.14 | 0.12 to 0.18 |

The old save started a thread for each file. The new one takes a further 0.4 to 1.3 s in the background, to sync. Of undeclared Fortran's pause, most was the runtime's search of all its units for each file.
So beyond 500 files a save now tries the numbers instead, and it makes fewer system calls. With both, timed in the same way, in the two quieter of three runs:

| Seconds | Undeclared, first save | Later saves | Declared, first save | Later saves |
|---|--:|--:|--:|--:|
| Fortran, `newunit=` | 0.09 to 0.10 | 0.06 to 0.08 | 0.07 to 0.10 | 0.05 to 0.07 |
| The same, beside OpenMP's threads | 0.24 to 0.28 | 0.23 to 0.26 | 0.08 to 0.09 | 0.05 to 0.07 |
| Python | 0.11 to 0.12 | 0.07 to 0.11 | 0.14 | 0.08 to 0.10 |

The third run, beside more load, gave up to 0.36 s for the undeclared units beside threads, and up to 0.25 s for the rest. The aim was 0.1 s.

Beside other threads, an undeclared `newunit=` unit still needed the runtime's search, twice, since another thread may close the unit and a write to a string take its number.
[Watching `OPEN` and `CLOSE`](files-that-no-save-sees.md#fortrans-units) has ended that. These are three runs of each, in turns, on an idle machine, with four OpenMP threads:

| Seconds | 4f8d61ca, first save | Later saves | Now, first save | Later saves |
|---|--:|--:|--:|--:|
| Fortran, undeclared | 0.54 to 0.57 | 0.50 to 0.55 | 0.067 to 0.085 | 0.050 to 0.068 |
| Fortran, declared | 0.069 to 0.076 | 0.045 to 0.064 | 0.057 to 0.078 | 0.041 to 0.055 |
| Python, undeclared | 0.087 to 0.091 | 0.066 to 0.084 | 0.072 to 0.097 | 0.055 to 0.061 |
| Python, declared | 0.094 to 0.101 | 0.063 to 0.083 | 0.071 to 0.094 | 0.056 to 0.079 |

Python's gain is from a leaner loop and no second flush of a declared file, which took a later save's processor time from 0.081 to 0.064 s undeclared, and from 0.090 to 0.075 s declared.
Trying descriptors by number, in place of listing them, was not timed by itself. What is left is six system calls a file, of which only the write is needed, and 0.01 s for Python's search of its objects.
On cores that were shared with much else, the pause was still 0.13 to 0.30 s.

Two more changes [were tried](trials/fewer-calls-for-each-file.patch), earlier, and left out then:

| Change | Gain | Why not |
|---|---|---|
| Python does not flush a declared file that the library flushes too | At most 0.01 s, which is within the noise | It copies a table that another thread may be changing |
| A descriptor's flags are read first, and the library's own then need no `fstat` | About 0.01 s for declared files | If the number passes from the program to the library in between, a checkpoint's file is taken for output |
