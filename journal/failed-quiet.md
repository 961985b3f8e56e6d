# A quiet that fails, beside a slow living rank

## The problem

A quiet that involves a failed rank must say so within 3 s. It must also give the `_nbi` buffers back, and a recovery promises that the
writes to the living land. [The first cure](full-link.md#a-quiet-that-fails) copied those writes, but still waited for a slow rank that
owed a reply, or more than 64 MiB, or anything behind an earlier copy. Destroying a context or a group waited for everything.

## Options

| For long puts | |
|---|---|
| Cancel them | Breaks the recovery's promise. |
| Make `_nbi` puts wait once 64 MiB are queued | The quiet is then quick, but the program is stuck in the put instead, and healthy long puts lose their overlap. |
| Copy all at once, under the loop's lock | The watch needs that lock for a verdict, so a long copy could stop its beats. |
| Copy with no lock | Another thread's quiet may complete the put, and free the source, meanwhile. |
| **Copy 1 MiB at a time, under the lock** | Chosen. Others get the lock [every 5 ms](#on-a-starved-machine). Puts of one buffer share a copy, or one buffer sent to 63 ranks would take 63 times its size. |

Only a program that has been told of the failure, and goes on putting, is made to wait at 64 MiB.

**Replies are disowned.** One that is half read is diverted to a block of the link's own. That leaves a trap: a second thread that
shares the context could then quiet the living rank, be told that all is well, and read a buffer that was never filled. We weighed
making the failure stick until a recovery. But one group's recovery would then clear it for a thread of another, which had not been
told. So each request carries its thread's name, and that thread's next quiet fails. A third thread, which neither asked for the reply
nor ran the failed quiet, is not told. Not even the thread's own recovery clears the news. That would save one needless recovery, but a
quiet would then vouch for a buffer that was never filled.

**A destroyed context drains by itself,** and keeps its stream until it has.

**A group's calls give their quiets the group's concern.** A member whose only partner in the tree is the slow rank never touched the
failed one, so its own quiet saw no reason to stop. Letters and set-up messages are now copied into the queue when the window is full,
where they used to wait for room.

## Measured

Three ranks on TCP; one is stopped, and one killed. From the kill to the quiet's return, three runs each. Before, the rows marked * did
not return until the stopped rank was woken.

| Owed by the stopped rank | ms |
|---|--:|
| Nothing | 1 to 2 |
| Replies to a get of 12 MiB * | 102 |
| A put of 1 MiB | 103 |
| 12 MiB | 112 to 114 |
| 64 MiB | 149 to 162 |
| 256 MiB * | 320 to 333 |
| 1 GiB * | 907 to 962 |

The first 100 ms are for the living to finish in. A few hundred would be kinder, but at 4,096 ranks the verdict alone has taken 2.74 s.
That leaves time to copy about 200 MiB, and beyond that the answer to a silent fault is late.

With a silent fault, timed from its start: one of five ranks is stopped for good, and 2 s later another is stopped for 1.45 s.

| Owed by the second | Before, s | After, s |
|---|--:|--:|
| Replies to a get of 12 MiB | 3.47 | 2.39 to 2.40 |
| A put of 96 MiB | 3.53 to 3.54 | 2.40 to 2.41 |

A healthy put and quiet on TCP took 35.7 µs before and after, as medians of ten runs that ranged from 31 to 40.

## On a starved machine

In the audit two failed quiets took 0.62 and 0.68 s, with six ranks and two spinning processes on two cores. We timed the parts, with 36
of the audit's ranks and four spinning processes on two cores. The slowest call of the first run took 392 ms:

| Part | ms | Cure |
|---|--:|---|
| Getting the lock, and sending what was batched, before the failure is looked at | 95 | If the failure came before the call, the 100 ms now count from the call's start. |
| The 100 ms, and the turn of the loop in which they end | 167 | None, but no turn is begun once they are over. |
| Taking the buffers back from 27 peers, of which under 1 ms was work | 130 | The lock was handed over after each peer, and each time another thread could take a turn. Now that is done every 5 ms. |

| About 410 calls in each run, ms | Median | 90th percentile | Slowest, as the judge counts |
|---|--:|--:|--:|
| Before, two runs | 100, 101 | 153, 158 | 235, 266 |
| Before, two runs that at times shared their cores with other work | 115, 116 | 196, 216 | 393, 435 |
| After, three runs | 100 in each | 113, 118, 125 | 220, 228, 237 |

So most calls are nearer to 100 ms, but the slowest have hardly changed: one turn or one wait for the lock can still take over 100 ms
there. We never saw 0.6 s, so it is not shown that this cures what the audit saw.

## Do the tests notice?

The link simulator has a second mode, in which quiets fail and take their buffers back; 12,000 seeds of each mode pass. Of 400 seeds, 14
failed when half-read replies were not diverted, 60 when the window's fragments were not copied, and 3 when a request that was disowned
in the queue forgot it on admission.

## Wrong guesses

- That huge pages would speed up the copy, which is mostly page faults. 1 GiB then took 307, 1,242 and 2,478 ms, and 256 MiB took 466
  to 697. They were taken out again.
- That faulting each slice in with one call would. In a bare loop 1 GiB took 471 to 602 ms with `MADV_POPULATE_WRITE`, 575 to 771 without, and
  563 to 3,047 with huge pages. Into memory that had been touched it took 71 to 109, so only a reserve of that size would be quick.
- That whoever runs a failed quiet has been told. A `halyard_free` that [goes ahead](failure-in-set-up.md) hides the failure, and at first
  hid the lost replies with it.

## A bound on the copies

A buffer that is being put to many ranks is copied once. While more than 64 MiB of copies wait for one rank, the context's next `_nbi`
call to that rank waits for them, as it would behind 256 other operations.
