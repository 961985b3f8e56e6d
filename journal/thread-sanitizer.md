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
