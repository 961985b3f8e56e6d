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

**Tests.** `fortran.Output`, `streams.Standard` and `python.BufferedFiles`.

**Cost.** Beside threads that run, a save takes 1 ms more if a C stream has output, and 5 ms if `cout` has. It takes 1 s if another thread keeps writing straight to `cout`'s buffer.
A named pipe that is open for both directions costs each save a search of `/proc`.

**What is left** has no fix, since these buffers have no lock, and gfortran has no call that both finds and flushes a file's second unit, an asynchronous one or a text stream. [The limits](../../docs/limits.md) name them.

- A buffer that another thread is using with no lock is not flushed. If that thread begins to write within the microseconds of a flush, the two still race. So they do if it writes like records to a pipe, which has no offset to show that (`save-repeats-a-block-of-an-unlocked-writer-on-a-pipe`). POSIX demands `flockfile` there.
- A save can still crash if another thread closes such a unit from `newunit=` at that instant, and then writes to a string.
