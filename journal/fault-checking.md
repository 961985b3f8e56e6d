# Checking the contract with real processes

## The problem

The simulators run the protocol rooms, but not the sockets, the shared memory, the launcher or the scheduler. We wanted
a run of real processes whose verdict does not rest on the library's own word, that survives its processes being
killed, and that works on 1,000 machines with no shared disk.

## What is recorded

| Option | Size for 100 million puts | Why not |
|---|---|---|
| An entry for each put, at each end | about 6 GB | Too much to write, and to load for judging. |
| Only a count of wrong bytes | nothing | The worker would be its own judge, and a lost batch would go unseen. |
| An entry for each batch, at each end | about 650 MB | Chosen. |

A batch averages 29 puts. The receiver still reads each put the moment that it sees that put's signal; only the
record is summed. The entry holds a digest, which the judge compares with the sender's, and also a count of bytes that
differ from the batch's pattern. The second is what lets a host judge its own bytes when nothing is gathered.

Entries are appended with `write`. A mapped file would save a system call for each batch, but would have to be grown,
and its torn end told from zeros. Events are apart from traffic, and are JSON, because they are all that must be
gathered from a large run (a few KB for each rank), and all that a person reads after a failure.

## Can it fail?

We broke the library on purpose, one line at a time, and ran 8 ranks for 3 s (18 s for the last). All but the first and
last ran under `drop=0.001,dup=0.001,jitter=2ms,reset=0.0001`.

| The break | Violations | First reported as |
|---|--:|---|
| A direct put raises its signal before it copies | 16 | Arrival |
| A duplicate writes one byte | 26 | Arrival |
| A duplicate applies its signal again | 17 | Once |
| A blocking put keeps no copy of its source | 16 | Arrival |
| Quiet returns at once | 188 | Scope |
| Fences are ignored | 577 | Fence |
| A writer caught in the middle of a copy is not killed | 4, in 4 faults | Fencing |

## Wrong guesses

- **The mid-copy pause first lasted 3.5 s, and could not have failed.** The launcher kills a named rank half a second
  after the verdict, so the victim never woke, and the gate was never tested. It now wakes at 2.55 s, between the two.
  For the same reason the harness pauses whole hosts, launcher and all: only then does a rank wake to find itself out.
- **A second fault half a second after a kill is not always inside the recovery.** On an overloaded machine the killed
  process took 0.56 s to die, and the test's own check that it had hit a recovery failed. The injector now waits until
  it sees the group in recover.
- **The judge first took any failure within the 3 s as the answer.** That hid the second of two faults: news of a kill
  at 0.08 s stood in for a verdict that came at 2.2 s. It now times the error that names the victim. It also ignored
  processes that were told and then killed by the next fault.
- **Then it was too strict.** It refused news of a later fault as an answer, even from a quiet that involved only the
  later victim. That rule now holds only for calls that depend on the whole group.
- **A run of fixed length is no way to reach a count.** 180 s gave 38 million puts on a shared machine. The harness now
  stops the job when the records show enough.

## Where the 3 s do not hold

Host A is cut off, and host B is cut off 0.9 s later. Everyone else hears of each in 2.4 s. But B's ranks, which wait on
A, are told only 3.36 s after A's cut. B has no majority for a verdict on A, and goes out 2.5 s after its own cut.

B could go out sooner, whenever it has missed a peer for nearly 3 s and has no majority just then. But B cannot tell its
own cut from a 1.5 s pause of the others, so a healthy host would be lost; and B may not even watch A. So this is a limit
of Answer, and the contract says so. The judge gives a process that is itself cut off 3 s from its own cut, and nobody
else any more time.

## The load and the judge in version 0.2

**The load.** The ranks are split into groups (`--groups`), each of which recovers by itself. A rank sends batches to
up to eight members of its group, some far more than others (Zipf's law). A batch is up to 64 puts, blocking,
non-blocking and strided, from 0 bytes to 4 MiB. Buffers are reused at once, and a blocking put's source is overwritten
as soon as the call returns. After a failure the ranks call `halyard_rejoin` and go on.

**The faults** (`--faults`; all but the last by default):

| Kind | What happens |
|---|---|
| `kill` | SIGKILL |
| `pause-1.5s`, `pause-2.2s`, `pause-10s` | SIGSTOP, then SIGCONT |
| `pause-mid-copy` | A rank is stopped while it copies without a break into a heap on its host. |
| `pause-full-window` | A rank is stopped while another floods it. |
| `kill-in-recovery`, `pause-in-recovery` | A second fault, while a rank that computes holds the restart open. |
| `quick-restart` | A rank is killed and replaced while another computes. |
| `compute-60s` | A rank makes no call for a minute. |

**The judge** reads only the records, and shares no logic with the library.

| Promise | What must hold |
|---|---|
| Arrival | What a receiver read, the moment it saw a signal or a sum of signals, is what the sender issued. |
| Once | Signal words, a word that many senders add to, and fetched values are exact. A buffer that has been read and wiped stays wiped. Each completed batch was seen once. |
| Scope | After the sender's quiet, a third rank gets the bytes that were put. |
| Fence | Data lands on top of the decoys before a fence, and before the flag after the next. |
| Answer | Every member of a group that a fault broke, and with restarts every rank, is told within 3 s of its start. One that was computing, or waiting for the disk of its records, is told by its next call. After the answer, every kind of call to the failed rank fails. No process ends unexplained. |
| Fencing | The memory that a failed process wrote to does not change from the report until the restart. A process that is out writes on purpose, and none of it lands. A process that must fail does not carry on. |
| Apart | A group whose own hosts are healthy, and can reach each other and a majority, is not told of other groups' failures. It works in every 3 s of them, runs again within 8 s of losing a process of its own meanwhile, and finishes. |
| Restarts | With `--restarts K` on one host, the faults stop at the first loss for which no restart is left. That rank is not replaced, and none is given up earlier. Other groups finish, and the job ends by itself with a status that is not 0. |
| No false failure | Each process that is named as failed, or is out, was hit by a kill, a cut or a pause of over 1.6 s. |

Time for which a process sleeps on the disk of its records, in waits of over 0.5 s, is not counted against Answer or Apart. The report lists whatever that has excused, and the fault tests accept no such excuse.

A process appends to its records with plain writes, so a kill loses nothing. `*.events` are a few lines of JSON, and
are the place to start when a run fails. `*.traffic` holds about 200 bytes for each batch.
`tools/check/record.h` describes both.
