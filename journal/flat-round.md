# A flat round for small collective calls

## The problem

With eight ranks on shared memory, a barrier took 1.67 of the best MPI's time, and a sum of one number 1.35. The aim was 0.7. The [butterfly](slow-calls.md#a-butterfly-but-not-at-first) has three steps,
and each is a put and a wait: two trips of a cache line, four locked instructions and seven readings of a clock. The limit is one step, in which every member tells every other. `bench/small_calls.c` has it bare, at 0.49 and 0.42.

## Options

A prototype of each, with four processes on a busy Zen 5. Each figure is the median of 200 batches, taken in turn.

| | ns a round | |
|---|--:|---|
| Each writes one line of its own, and the others read it | 576 | A reader of another's memory needs its own guard against that being unmapped, and cannot sleep on the word |
| **Each writes a line into every other's memory, and then makes one fence** | 519 | Chosen. Fencing, waking and closing notices stay as they are. |
| The same, after prefetching the lines for writing | 511 | No gain |
| The same, prefetching the next round's lines at the end | 522 | No gain |

We had guessed that 56 lines would lose to 8. They do not, as long as no locked instruction stands between the stores. So `Transfers::post` enters all the writer guards first, and `Waits::wait_all` reads all the words at each look.

## The rules

- A group of up to nine on one host has flat rounds if all its members store directly. They agree on that when they make it. Over TCP seven messages would cost more than three, so the butterfly stays there.
- It begins after 256 rounds, for the butterfly's reason.
- Members that make different calls must meet, so every call starts with a flat round. It carries up to 1 KiB. A member with more says so, and all go on to the butterfly or the tree, which copy and fold less. That limit is a guess, and was not tuned.
- Every member folds in aligned pairs, as the tree does, so the bits are the same. A program's own function, or another rounding, still sends the call to the tree.
- A wait that only direct stores can end spins for 4 µs before it polls the network. Without that, a barrier took 1.2 to 1.3 µs and a broadcast 0.75, only because the barriers were timed within 50 ms of start-up's last frame.
- The library's own posts are no longer events in the trace. Its waits are.

In a job on several hosts, only each host's top needs the host's sum, so a flat round there would add messages and save no step. The tree does use the two new calls: a parent answers its children with one fence, and waits for them all at once.

## What it gains

On an idle 32-core EPYC, by `bench/small_calls.c`, old and new in turn. Each is the median of five runs, or of three after the first row.

| µs | A barrier: before | Now | A sum: before | Now |
|---|--:|--:|--:|--:|
| 8 ranks | 2.22 | 1.39 | 1.89 | 1.56 |
| 6 ranks, which had no butterfly | 2.73 | 1.06 | 2.67 | 1.15 |
| 16 ranks, on the tree | 4.60 | 2.88 | 4.88 | 3.50 |
| 8 ranks on two cores | 44 (26 to 47) | 27 (22 to 31) | 48 | 23 |
| 8 ranks over TCP | 46 | 45 | 42 | 44 |
| 8 in Fortran, the best of five batches | 1.53 | 1.20 | 1.65 | 1.33 |
| 8 in Python, where a float now bypasses NumPy | 7.2 | 6.3 | 12.4 | 7.6 |

**The aim is missed.** With eight ranks a barrier takes 0.97 (0.83 to 1.11) of the time of Open MPI with UCX, and a sum 1.01 (0.86 to 1.15). The bare round took 0.76 and 0.69 µs in those runs.
With four ranks on the Zen 5, the library's round was only 0.1 to 0.2 µs above the bare one, and with eight it is 0.6. We have not found why. Prefetching the seven lines for writing gained 3% at most, before the guards or inside them.
The next thing to try is the line that everyone reads, which was compared only with four. Calls of over 1 KiB, and the making of a group with its seven partners, have not been timed.
Python's time is the interpreter's, and that of [Ctrl-C](slow-calls.md#the-floors).

## A mistake

`wait_all` first showed its words on the status page. `halyard why` takes a wait whose first word holds for one that is about to end, so it called a parent late that was waiting for its last child. `inspect.Why` found that.
