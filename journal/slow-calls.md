# Calls that were far slower than MPI's

The halo exchange was quick, but a program also gathers, reduces and reads columns. Timed beside Open MPI 5.0.11, its OpenSHMEM and MPICH 5.0.2, some of
those calls took over a hundred times as long. The aim was 1.5 times the best of the three, and less than it for long data over TCP.

Figures are medians of three runs on an idle 32-core virtual machine, in turn with `d20d084`, which is "before". Collectives have eight ranks, and transfers two, each on a
core of its own. TCP is over loopback. `bench/patterns/run PREFIX 'cliffs:transfers|collectives'` times the same patterns, though not with the same programs, and without the peers.

| µs a call | Shared memory: before | Now | Best peer | Ratio | TCP: before | Now | Best peer | Ratio |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| A strided get of 8,192 words | 421 | 2.9 | 3.0 | 1.0 | 3,050 | 62 | 63 | 1.0 |
| A strided put | 5.6 | 3.0 | 3.0 | 1.0 | 80 | 60 | 62 | 1.0 |
| A put and a quiet | 0.111 | 0.114 | 0.026 | **4.5** | 28 | 20 | 18 | 1.1 |
| A fetching atomic | 0.081 | 0.077 | 0.027 | **2.8** | 15 | 23 | 19 | 1.2 |
| Puts of 8 bytes from four threads | 0.239 | 0.019 | 0.006 | **3.1** | 2.1 | 2.5 | 9.6 | 0.3 |
| A maximum of 1 MiB | 8,640 | 393 | 788 | 0.5 | 14,600 | 2,020 | 1,860 | 1.1 |
| A sum of 1 MiB | 1,160 | 498 | 784 | 0.6 | 5,650 | 1,790 | 1,710 | 1.05 |
| A sum of 64 MiB | 87,700 | 47,200 | 86,500 | 0.5 | 366,000 | 98,900 | 174,000 | 0.6 |
| An allgather of 8 MiB each | 87,100 | 25,900 | 23,000 | 1.1 | 274,000 | 49,100 | 61,700 | 0.8 |
| A broadcast of 16 MiB | 6,250 | 5,870 | 8,470 | 0.7 | 48,800 | 12,300 | 21,700 | 0.6 |
| A broadcast of 8 bytes | 2.9 | 1.9 | 0.32 | **5.9** | 80 | 57 | 17 | **3.3** |
| A barrier | 2.4 | 2.1 | 1.4 | 1.4 | 88 | 53 | 45 | 1.2 |
| An alltoall of 8 bytes | 9.5 | 4.1 | 2.8 | 1.5 | 328 | 73 | 79 | 0.9 |
| An alltoall of 1 KiB | 8.1 | 6.7 | 3.3 | **2.1** | 336 | 90 | 91 | 1.0 |
| Python: a broadcast of 8 bytes | 44 | 10.3 | 1.6 | **6.5** | 207 | 51 | 16 | **3.2** |
| Python: a sum of one integer | 85 | 16 | 13 | 1.2 | 250 | 64 | 123 | 0.5 |
| Python: the same in an array | 81 | 13 | 4.3 | **3.0** | 248 | 61 | 44 | 1.4 |
| Python: a put and a quiet | 9.3 | 2.7 | 0.93 | **2.9** | 82 | 32 | 55 | 0.6 |
| Fortran: a broadcast of 8 bytes | 6.0 | 2.3 | 0.38 | **6.1** | 123 | 42 | 14 | **3.0** |

The five rows of long data are from one set of runs, and the rest from another. A run can be a third off its median: the worst barrier over TCP was at 1.7 times its peer, and the worst sum
of 1 MiB at 1.4. A third set had the sum and the maximum of 1 MiB over TCP at 0.8 and 0.9, so those two are level with MPI, and not ahead. A sum of 256 KiB over TCP is at 1.5.
The atomic over TCP took 17 to 23 µs against 14 to 18 before. Its peer's time moved with it from run to run, and seven more runs in turn on a busy machine gave 12.0 against 11.7.

The [earlier cliffs](cliffs.md) stayed cured. Polling with plain loads is the noisiest, at 31 to 69 µs against 17 to 56. One thread's put of 8 bytes took 73 ns, against 72 to 94.

## What each change gains by itself

Each was switched off alone, in a build with the rest.

| Change | Call, µs | Without | With |
|---|---|--:|--:|
| The ring | A sum of 1 MiB: shared memory; TCP | 1,180; 5,060 | 498; 1,790 |
| | An allgather of 8 MiB each | 116,000; 236,000 | 25,900; 49,100 |
| | A broadcast of 16 MiB | 10,100; 35,700 | 5,870; 12,300 |
| Its puts borrow the caller's buffers | Those two over TCP | 51,300; 13,000 | 49,100; 12,300 |
| Minima and maxima with AVX2 | A maximum of 1 MiB, shared memory | 990 | 393 |
| The butterfly | A barrier: shared memory; TCP | 3.2; 68 | 2.0; 53 |
| Lanes in the writer guard | Four threads' puts | 0.089 | 0.022 |
| Sampling a flood of events | The same | 0.098 | 0.022 |
| Staying awake after an acknowledgement | A put and a quiet over TCP | 35 | 18 |

The strided get, the alltoall and the bindings each have one change that counts, so the first table shows theirs. Unrolling the strided copy of words took it from between 3.2 and 5.9 µs, by where
the linker had put the loop, to 2.9.

## Long data goes round a ring

All of it used to pass the top of the tree. Halving and doubling would need a partner for each step, where a ring needs two, and in the tree's order it crosses each host's link once.
It takes a step for each member, so it serves only data with 16 KiB for each. It is opened by the first such call, with control messages, which get a set-up call's patience and leave no lasting tie.

Each piece of a reduction is folded as it passes, and then goes round again as the result. So it is folded in one place, in an order that only its position and the first placement decide.
A call ends when its reader has given back every slot. Nothing is then in flight to the ring's memory, which so needs no closing notices. After a failed call its addresses are never used again.

**A wrong guess.** Borrowing looked worthless in the table above, so we took it out (`trials/ring-that-copies.patch`). In the next three runs the allgather over TCP was at 0.87, 0.89 and 1.22 of its
peer, where six runs with borrowing had 0.63 to 0.94. It went back in.

The ring has been timed only on one machine. Its threshold comes from arithmetic for 10 Gbit/s and 50 µs, and with a long round trip it may lose to the tree.

## A butterfly, but not at first

On one host the top of the tree sent seven messages in a row. In a butterfly each of eight members sends three. Between hosts the round trip counts, and the tree has fewer of those, so nothing changes there.

| Design | |
|---|---|
| For every group of up to 16, from its first round | Built, and passed its tests. But a member leaves a butterfly with a message in flight. If it then dies, the verdict can outrun the message and fail a set-up call that [should stay over](one-tree.md#a-call-that-is-over-should-stay-over). On the tree only the top can do that. |
| With spare members hung below a power of two | Built too. It saves little, since it adds two steps, and it left the tree's code with few tests on one host. |
| **For 2, 4 or 8 members, after 256 rounds** | Chosen |

A restart counts rounds afresh, so both must give the same bits. The tree therefore now adds its children in pairs, as the butterfly does. That changes the last bits of some sums from `d20d084`'s.

In a butterfly every member folds. A member that rounds another way, or a program's own function, could then give other bits. Such a member says so in its message, and the round is repeated on the tree.
So a short `halyard_allreduce_with` pays for both rounds, which we have not timed. OpenSHMEM's sums, minima and maxima of 32 and 64 bits now use the built-in ones.

A round's signal, call and first word of data share one cache line. The bindings' types travel there too, where each had an allreduce of its own.

## The floors

| The promise | What it costs |
|---|---|
| Members that differ all get an error, with no data changed | No member can leave a broadcast before it has heard from all. So its floor is a barrier, which takes the best peer 1.4 µs or 45 µs. MPI's root just sends, and runs ahead. Our broadcast is at 1.3 times that floor. |
| No call succeeds once the lease has run out | Each direct call reads the clock, which takes longer than a peer's whole put. With that switched off, a put and a quiet took 48 ns and not 120, an atomic 46 and not 80, and four threads' puts 10 and not 22. |
| An alltoall waits until every `dest` is ready | Puts need a barrier on each side, which is 4 µs of the 6.7. Over TCP, and for the shortest blocks, all the blocks ride on one round. |
| Ctrl-C ends a call that is blocked in Python | Three system calls, or 1.6 µs on a busy machine, and 1 µs of Python around them. A quiet that cannot wait skips them. |

Without the clock those calls would still be at 1.6 to 1.8 times their peer: a put has four locked instructions, two of them for the trace. We tried leaving the lease to the quiet, since frames do. A fault test holds every direct call to it,
so it stays. Python's remaining cost is the interpreter's. A compiled module would remove it, but the package is [built without Python](python.md). `PySignal_SetWakeupFd` would save two of the system calls, but Debian's Python does not export it.

## Threads

They shared the writer guard's line, the ring of events and two counters. The guard now has 15 lanes. Rings for each thread would not fit in the status page, which crosses the network whole. So a thread that has been interleaved
with others 1,024 times within one reading of the clock records one transfer in 512, until the next reading. The ring then held only microseconds anyway. Such a trace has gaps, and `direct_writes` lags.

## Strided gets

Each block was a get. On one host they now share one entry to the guard. As frames, a get may name a block size and a stride, and its target packs up to 64 KiB into the reply. Fetching the whole extent would have needed no new frame, but
reads what lies between the blocks, and is slow for a column of a wide array.
