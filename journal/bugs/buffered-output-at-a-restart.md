# A restart lost output from before the checkpoint

**Found by** a model tester of 3db911ab, whose part was fortran: `restart-loses-newunit-output` and `restart-loses-output-with-static-libgfortran`.

**How it showed.** After one kill, a file had zeros for samples from before the checkpoint, and the status was 0.

**Cause.** Only survivors flushed, at their exit. GNU Fortran's flush of all units skips those from `newunit=`, and it was the shared runtime's, not the program's.

**Fix.** Each save first flushes the C streams, the Fortran units and Python's files. Units are found by their files' descriptors. The module takes its runtime from the program.

**Tests.** `fortran.Output` and `python.BufferedFiles`. The two scripts write an undeclared file by place, and so [now end with 65](../files-by-proof.md), though every sample is there.
`files.FromFortran` has their program, with both kinds of unit and both runtimes. It compares every sample, and demands status 0 once the file is added, and 65 otherwise.

**Cost.** In Fortran and Python a save lists the open descriptors, which has not been timed. A program with `-static-libgfortran` gains the fix when it is linked again.

**The first fix caused two bugs,** which a model tester of it found.

| Script | How it showed, and why | Fix, and its cost |
|---|---|---|
| `fortran-loop-in-a-printed-function-hangs` | In `print *, solve()`, the flush waited for the unit that its own thread held | Each unit is flushed on a short-lived thread, which is left behind if it waits for a lock after a second. What the held unit has is not flushed. |
| `save-swallows-a-write-error` | On a full disk C dropped the buffer, and the program's `fclose` then succeeded | The call that saves fails, in every language. So a full disk under a log ends a job that ignored it before. |

**It also missed some buffers.** A model tester of the clients wrote the scripts.

| Script | What was missed | Fix, and its cost |
|---|---|---|
| `c-program-loses-its-fortran-kernels-output` | The units of a program that does not load the module | The library asks each shared GNU Fortran runtime in the process. That starts a thread for each file, in Python too, since NumPy loads one. |
| `second-fortran-unit-of-a-file-is-not-flushed` | A file's second unit, and one on a pipe | If the unit that is found has another descriptor, the numbers within 10,000 of 0 are tried. At first that crashed the runtime, on a number that a write to a string had used. That too takes the shared runtime. |
| `python-save-misses-open-files` | `sys.stdout`, a file from before `gc.freeze()`, and a new buffer over a known descriptor | Python searches its objects at every save: 1.7 ms for the 29,000 of a small program |
| `buffers-over-pipes-are-not-flushed` | A buffer of the program's own over the standard output | It is flushed too |
| None | `cout` and `clog` after `sync_with_stdio(false)`, or with another `rdbuf` | They are flushed. They have no lock, so in a program with threads they get `unitbuf` instead, and its first save may take a second. |

`fortran.Output`, `python.BufferedFiles` and `streams.Standard` show these.

That search first let other threads run while it held every object, which broke one that was building a tuple (`save-breaks-another-python-threads-tuple`). It now runs in one call.
And an early flush of `sys.stdout` swallowed a full disk's error (`python-stdout-file-loses-output-on-a-full-disk`), so that comes last.

**C++'s file streams** came last. Each has a `FILE` in the C library's list, with no pointer back. So a save searches the stack, the static variables and the first thread's heap, 64 MiB of each, and then 256 MiB of other memory, for a `std::filebuf` that has that `FILE`.
It does so once for each file, and again if the stream has moved. `streams.files.*` show it. A buffer of the program's own class behind `cout`, such as a tee, is now flushed too (`cout-with-a-tee-is-not-flushed`).

Neither has a lock, so that is done only while every other thread is parked. A save waits up to 50 ms for OpenMP's to stop spinning, and not again for 5 s if that was in vain.
A model tester of this found that `unitbuf`, which `cout` got otherwise, broke up a logger's lines (`save-garbles-a-logger-behind-cout`). And the search had missed `malloc`'s own mappings (`vector-of-ofstreams-is-not-flushed`) and pipes (`ofstream-on-a-pipe-is-not-flushed`).
That wait also lasts until each thread has had a core, and at first one that was blocked in a write cost each save 5 s.

**That left a gap.** Beside a thread of the program's that can wake by itself, or that spins (`ofstream-beside-spinning-workers-is-not-flushed`), neither is flushed. Flushing under such a thread is what [garbled files with no fault](flushes-beside-threads.md), which is worse.

MPI's threads no longer count, and the search takes in OpenSHMEM's static variables, which lie in shared memory (`global-ofstream-of-an-openshmem-program-is-not-flushed`). `streams.files.mpich` and `streams.files.shmem` failed before.
A model tester of the clients put a stream behind 80 MB of small blocks (`ofstream-after-a-large-heap-is-not-flushed`). The search now ends with the rest of that heap: `streams.files.large_heap`. So a C stream that is yet to be written costs one pass over it.

**The search slowed every rehearsal,** since the library kept its own notes in an `ofstream`. Under ThreadSanitizer `rehearsal.CorrectPrograms` went from 117 to 277 s. The first guess, a wait for the sanitizer's thread, was wrong:
a profile had three quarters of the time in the search. The notes now use a descriptor, and one rehearsal there takes 1.8 s of processor time for 11.3 s.


[A later page](flushes-beside-threads.md) has what went wrong beside threads, and with named pipes.

**The search has since been deleted.** [A program now declares such a file](../files-go-back.md), or the job names it. So it is with a static Fortran runtime and no `use halyard`: `streams.files.*` and `fortran.Output`.

A named pipe that Fortran has open for both directions [came later](totals-and-static-children.md#a-fortran-named-pipe).
