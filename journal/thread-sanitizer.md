# What the thread sanitizer is told

The first runs of the whole suite under it gave four kinds of report. Three came about once in a few hundred tests, which is enough
to fail every few runs of `.ci/run`. None was a wrong result. Suppressions by function name would have hidden real races in the
same code, and leaving those tests out would have lost the ones with the most threads. So each is answered where it arises.

| Report | Why it is no race | What was done |
|---|---|---|
| A waiter reads a word while the kernel reads a put into it | The waiter checks a count of landings afterwards, and reads again. | That one load is hidden, and its acquire is shown. |
| A thread writes to a dead neighbour's heap while another maps zeros over it | The kernel swaps the pages atomically. | The system call is made directly. |
| The agent stores a frame, and the program reads it after a direct signal | The order runs through the sender, which waited for the acknowledgement. | See below. |
| The program writes a buffer and passes a barrier, and the agent then stores a frame in it | The order runs through the barrier's other members. | See below. |

The first answer to the third was to make one test's read atomic. The fourth showed that any program which mixes frames with
direct stores can meet both. Over TCP alone they never appear, because the sanitizer takes every send to come before every later
receive. `src/base/sanitizer.h` now says the same of direct stores and of waits that are met.

The price is that a race between two threads is missed in a run where such a pair happens to fall between the two accesses.

A fifth kind came later, from [memory that is mapped or moved without its knowledge](bugs/ring-in-a-moved-page.md).

Sending all reports to files, with `log_path`, showed a sixth that no test had noticed: "thread leak", in ranks that exit on an error after a checkpoint's thread has ended.
Such a report depends on timing, and changes the rank's output and status. `cmake/thread_sanitizer.c` turns that kind off. A real leak needs a lost owner, which the address sanitizer finds.

## Why the example's fault tests were so slow

Those tests choose their number of steps from the solver's speed, and the stencil is not instrumented. So under the sanitizer they make as many steps as
ever, and in a profile with a checkpoint at each step the stencil had 1% of the time. Most of the rest was the sanitizer's own checking, of four things.

| What it checked | What was done |
|---|---|
| Each word of a long put, in several calls | The source is shown as one range, and all but the last page is stored by a string move. |
| The inlined xxHash, byte by byte, since its loads may be unaligned | That build links the system's xxHash. |
| All 16 KiB of each `memcmp` for changed blocks, though it stops at the first difference | The first 512 bytes are compared first, in every build. |
| A grid's short copies, also byte by byte | That file is not instrumented. Each strip, which the agent also touches, is shown as one range. |

| User time of four ranks, three runs in turn on a busy machine | Before | After |
|---|---|---|
| 60 steps, a checkpoint at each | 6.0 to 6.5 s | 3.0 to 4.4 s |
| 600 steps, one at every 20th | 6.5 to 8.9 s | 3.5 to 5.0 s |

The price is that the sanitizer misses a race between a grid's copy and another thread of the program, one on the bytes that a hash reads, and one on the bulk of a long put that this process stores itself. It still sees what is
read from a socket into place. Copying the source through a buffer on the stack, to keep the stores visible, gained nothing that showed.

Even so, on four shared cores of a busy machine `seismic.Faults` took 287 s, and the two jobs of `seismic.KillsDuringCheckpoints` took 294 and 361 s together
in two runs. Each job has 240 s.
