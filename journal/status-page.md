# The status page

## The problem

The tools must work on a process that is stopped or hung, with no root, and leave no file behind. The price is paid by
every put, of which the cheapest takes about 20 ns.

## Where the page lives

| Option | Why not |
|---|---|
| Ask the rank over a socket | A stopped rank does not answer. |
| A file in `/dev/shm` | SIGKILL leaves it behind. |
| The heap's segment | Every neighbour maps that for writing, and a stray store would blind the tools. |
| Only the launcher holds it | A job under `mpirun` would be invisible. |
| **A memory file of its own, opened through `/proc/PID/fd`** | Chosen: one descriptor and under 52 KiB, with 16 bytes more for each host. The kernel checks the user, so the page can hold the job's key, and the tool needs no setting. |

For other hosts, relaying through the rendezvous would have needed no new port. But the tool is wanted most when a host
is lost, and that may be the one that serves the rendezvous. So each launcher has a port of its own, which travels in its
ranks' cards and therefore follows a host that is replaced.

## What it costs

Nanoseconds of thread CPU time for one call, between two ranks on one host: the best of 200 batches of 20,000, and the
range over three runs. The machine had a load of 60 to 130 on 32 cores.

| | No page | First version | Now |
|---|---|---|---|
| 8-byte put with a signal | 27 to 33 | 44 to 50 | 34 to 35 |
| 8-byte put, always to one word | 18 to 22 | 33 to 34 | 23 to 25 |
| 8-byte puts to 4,096 words in turn | 18 to 22 | 37 to 40 | 27 to 38 |
| A wait that is already satisfied | 19 to 24 | 27 to 28 | 21 to 27 |

I had guessed 2 or 3 ns, and the first version cost 15. It built each ring entry as a struct and copied it to the page.
GCC put the struct on the stack with narrow stores and read it back with wide loads, which the processor cannot forward.
Storing field by field cured that. Scattered puts cost more because each displaces a footprint.

The 8-byte OpenSHMEM ping-pong, with whole-program optimisation, just before the page and with it: the best and the
median of 15 alternating runs. The load was about 130, so the medians are mostly noise. They cannot rule out a loss of
message rate, and should be taken again on an idle machine.

| | Before | After |
|---|---|---|
| Shared memory, latency in us | 0.422, 2.13 | 0.429, 1.09 |
| Shared memory, millions of messages a second | 19.3, 14.4 | 19.9, 10.9 |
| TCP, latency in us | 10.1, 20.6 | 9.9, 24.6 |
| TCP, millions of messages a second | 3.65, 2.16 | 2.94, 1.84 |

In those builds a put with a signal took 32 to 35 ns before and 34 to 41 ns after.

On an idle machine the rate had indeed fallen, from 21 to 15 million a second. It was [won back elsewhere](small-puts.md), and
the page still notes every put.

A wait is shown only after 50 us, or before it sleeps. Only then does it claim a slot, by compare-and-swap.

## Times without a clock

A clock reading costs as much as the put. So whoever reads the clock anyway (a wait, the watch's heartbeat) leaves the
time on the page, and a put copies it. The halo object reads the clock once at each start, so that its steps are exact.

## A trace on failure

If each process wrote its own, a large job would leave 4,096 files, and the one that crashed would leave none. Instead
the launcher keeps its ranks' pages mapped and writes one file, on a thread of its own. Ranks hand the page over as
they start, since looking it up afterwards would miss one that crashes at once. It is off unless `HALYARD_TRACE` names
a file, because a job promises to leave nothing behind.

The tests parse the traces as JSON and check their events. Perfetto itself was not at hand, so none has been opened in it.

Since this was written, a *vigil* has become `WaitRecorder`, a *footprint* `RecentWrite`, a *milestone* `ProgressCounter`, an *arrear* `OverdueAck`, and a *pulse* `LivenessStamp`.

## Further rules

Beyond 1,024 ranks a trace keeps fewer operations for each, to stay within a million. A wait of a few microseconds is left out, as is one that timed out. Hosts are lined up by their wall clocks.

Each process keeps a *status page* of about 60 KiB: a file in memory that has no name, and goes with the process. The
tools open it through `/proc/PID/fd`, which Linux allows only to the same user and to root. So they see a job however it
was launched, from when its ranks have met in `halyard_init`. A page shows 16 waiting threads at most.

For the other hosts, a tool asks their launchers, all at once. Each `halyard run` of a job on several hosts listens
for that on one more TCP port, within `HALYARD_PORTS`. Both ends prove the job's secret, which the tool takes from a
page; the answer is not encrypted. A host that is silent for 1 s, or `--timeout`, is reported as unseen, and the rest are
shown. Under another launcher there is nobody to ask, so each host sees only its own ranks.
