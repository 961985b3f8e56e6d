# A save's flush raced with other threads, or missed their output

**Found by** model testers of [the flush at each save](buffered-output-at-a-restart.md). The first four needed no fault, and that fix had caused them.

| Script | How it showed, and why | Fix |
|---|---|---|
| `save-crashes-beside-a-fortran-writer-thread` | A thread closed a `newunit=` unit between the inquiry and the flush, and a write to a string took its number. The runtime crashed on that. | A unit is flushed by its file, with `INQUIRE (SIZE=)`, which finds and flushes it under one lock. Numbers are tried only for a file that is open twice. |
| `save-corrupts-an-asynchronous-fortran-file` | The `FLUSH` subroutine does not wait for the runtime's own thread. | Such a unit gets the `FLUSH` statement, which does. |
| `save-corrupts-a-writer-threads-file`, in C | A thread wrote with `putc_unlocked`, so the stream's lock kept nobody out. | A stream is watched under its lock, until each other thread has run for 1 ms or is blocked elsewhere. One that changes is left to its writer. |
| The same, in Python | A `GzipFile` has no lock. | Beside other threads, text is flushed only over one of Python's own buffers. |
| None | What went straight to `cout`'s buffer, as by an `ostreambuf_iterator`, was lost. A stream with `unitbuf` was taken to be empty. | The buffer is flushed if the other threads are parked, or leave it alone: for 1 s at first, and then for 5 ms. |
| `output-to-a-named-pipe-is-lost` | Python flushed only regular files, and Fortran opens a pipe for both directions. | Named pipes are flushed. A flush drops what Fortran has read ahead, so there another process must have the pipe open only to read. |

**Tried.** To tell which file a number has, `INQUIRE (NAME=)` was asked. It crashes on a string's unit too, in 5 runs of 5. Now a number counts as a file's second unit only if no file leads to it at 32 looks.

**These fixes caused six bugs,** which a model tester of them found.

| Script | Cause | Now |
|---|---|---|
| `fortran-text-stream-without-advance-is-not-flushed` | `SIZE=` leaves a text stream's unfinished line. | Such a unit gets `FLUSH`, once it has lasted for 200 inquiries. |
| `ranks-that-share-a-descriptor-lose-output` | A moved offset was taken for a writer with no lock. | It counts only if another thread has written meanwhile, and the stream is then tried again. Without it a writer of like records looked still: `save-repeats-a-block-of-an-unlocked-writer`. It never counts for the file of `stderr` (`busy-stderr-keeps-stdout-unflushed`). |
| `idle-thread-keeps-a-python-file-unflushed` | Any method in Python made a file count as unsafe. | Only a missing buffer does. |
| `save-drops-fortran-input-from-a-named-pipe` | A wrapper that held the input was taken for a reader. | A pipe that is the program's input, or a wrapper's, is never flushed for that. |
| `full-non-blocking-pipe-fails-a-python-save` | `EAGAIN` counted as a failed write. | It does not. |
| `fortran-files-open-twice-make-saves-take-seconds` | Each unit had 32 looks of its own. | They share them. |

That tester also found that a file's second unit was missed if it was for text (`fortran-log-that-is-also-read-is-not-flushed`). The default length of its records now tells it from a string's.

**Watching was the wrong rule.** A thread can begin to write just after the last look, and on a full pipe the flush lasts for as long as the reader likes. A model tester showed that in
`save-repeats-a-block-of-an-unlocked-writer-on-a-pipe`. A unit that had lasted for 200 inquiries was no safer: a thread that keeps each for under 1 ms crashed the save in 3 runs of 3.
All the watching is now deleted. A buffer is flushed only if a lock keeps every writer out, or no other thread can run.

| Buffer | When it is flushed | Test, which failed before |
|---|---|---|
| A C stream | Under its lock, unless that is left to the caller, or a loaded object imports `__overflow` or a writing `_unlocked` function. Three of the libraries on the test machine do, and no MPI or Python. Otherwise only while the threads rest. | `streams.late_writer.putc_unlocked` and `locking_by_caller` |
| The stream inside another thread's `dprintf` | Never. Its lock is a null pointer, on which a save crashed. A model found that while reading the code. | `streams.late_writer.dprintf` |
| `cout`'s own | While the threads rest. Otherwise it gets `unitbuf`, by an atomic operation, and only over a class of the C++ library's. | `streams.late_writer.cout` |
| A Fortran unit that needs its negative number | While the threads rest. A text stream's whole lines are flushed by its file. | `fortran.Output` |
| Python's text over a `FileIO`, or over a `write` in Python | With no other thread. Both let a writer's later text overtake the flush, which put 11,254 of 1.3 million lines out of place. | `checkpoint.TextOfAnotherThread` |

MPI's threads never rest, but run none of the program's code. They are known by the library of the function with which they began: `streams.files.mpich`.

The test's formatted asynchronous writes crashed in gfortran's own thread once no save came between them. They do so without Halyard too, in 3 runs of 600, so it now makes one unformatted write.

**Rejected, untried.** A signal could hold the other threads, but would fail their sleeps and polls, and could stop one in the middle of a `putc_unlocked`. To write a copy of the buffer, and leave it full, works for no pipe or appended file.

**Cost.** Beside a thread that is awake, these buffers used to be flushed nearly always, and now are not, as in 3db911ab. A save that finds one with output waits for 1 ms, and for 50 ms once in 5 s.
Other C streams no longer cost a wait. A named pipe that is open for both directions costs each save a search of `/proc`.

**The wait for threads to rest has since been deleted.** Such a buffer is flushed only in a program of one thread. Otherwise [the program declares its flush, or the job names the file](../files-go-back.md).
`streams.Standard` and `fortran.Output` test both ways, for the cases that had been expected failures. An `_unlocked` function that is found by `dlsym` is still not seen, and Python's `sys.stdout` is flushed whatever it is. No run has shown harm from these.
