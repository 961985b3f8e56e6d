# Splitting the agent

## The problem

`Agent` had 81 methods in seven files, and 22 places took its one lock. Any method could touch any member, so "call this with the lock held" and
"fence first, then tell" were only comments. Checkpoints and spares were about to add more.

## The options

| | |
|---|---|
| Parts that keep a reference to `Agent` | Rejected on paper. It moves the methods, and hides nothing. |
| A lock for each part | Rejected on paper. A verdict must change the routes, the contexts and the network at one instant, and a send would take three locks. |
| **Parts in a fixed order, under one lock that is passed as a token** | Chosen (`3d96239`) |

Each part gets references to the parts above it, and nothing else; [the architecture](../src/agent/agent.h) lists them. The network can be reached only
through a `Progress::Locked`, so a function that needs the lock says so in its signature. Everything but `Fencing` has a const membership view.

Two calls go upwards, and are callbacks: the event loop reports a fatal error to `Fencing`, and the network hands a peer's segment to `Routes`.
The failure detector is an `optional` in `Core`, because it calls `Fencing` and is called by `Routes`, so no order of construction suits it.

`FrameSender` was not in the plan. Messages and transfers both wait for the window, and that code belonged to neither.

## What it cost

A direct put follows a few more pointers, and is still flattened into one function. The split was not timed alone. With the later work on
[cliffs](cliffs.md#what-the-cures-cost) on top, nothing moved by more than the noise, except perhaps the rate of small puts over TCP.

## Threads

| Thread | Does |
|---|---|
| The program's own | Sends, and stores into local peers' heaps. While it waits it runs the event loop itself, so that a strip needs no second wake-up. Only one does so at a time. |
| `halyard-agent` | Runs the event loop while the program computes. It takes over 8 ms after the program last sent or waited, 1 ms after if a peer has lately needed an answer, and at once if the program polls its memory with plain loads. |
| `halyard-detect` | Runs the failure detector on its own UDP socket, so that a heartbeat never queues behind data |
| `halyard-poll`, `halyard-save`, `halyard-disk` | For a checkpoint object, they agree on when to save, save, and restore. They wait by sleeping, so that they never take the loop from the exchange. |
| `halyard-files` | It makes an object's calls to its shared directory, and [can be left behind](bugs/destroy-on-a-stalled-disk.md). |

Other work that could block, such as freeing a failed rank's heap or flushing streams, also gets a named thread from `start_thread`. The library's threads block every signal.

A wait spins, then yields, then sleeps. If a container's CPU quota is less than a core for each of the host's ranks, it goes from spinning to sleeping. A sleeping
thread publishes its word and value in the shared segment, and a writer on the host wakes it only if the write satisfies it.

## Locks

| Lock | Guards | Rule |
|---|---|---|
| A group's | One collective call at a time; the objects attached to it | May be held while waiting; taken before all below |
| `Progress`'s | Connections, links, paths, the mailbox, the list of contexts | Never held while waiting. A function that needs it takes a `Progress::Locked`. |
| The guard table's | Who may store into this heap | May be taken under `Progress`'s |
| The failure detector's | Its queue of requests | May be taken under `Progress`'s; never held while it calls the agent |
| The membership view's | Verdicts and epoch broadcasts | Taken last |

A put to a local peer takes none. In a job where nothing has failed, a wait or a quiet learns that from one atomic count,
`MembershipView::generation`.

## The life of a put with a signal

`api/transfer.cc` checks the arguments, and turns each pointer into an `Address`: a region and an offset. `Transfers::put`
notes the operation on the status page, and asks `Routes` which way it goes.

**To a heap on this host**

1. The first time, the sender asks the owner for its segment over a Unix socket, proves the secret, and maps it.
2. It enters its writer guard, copies the data in whole words, updates the signal atomically, and leaves the guard. If the guard
   was closed, which a long copy notices within 2 MiB, one of the two has failed, and the call waits to be told which. The copy uses non-temporal stores when what the
   host's ranks write between two waits would not fit in the cache, or when a timed trial has shown them to be quicker.
3. If a sleeping thread's condition now holds, it wakes that thread.

The put is complete when the call returns.

**As frames**

1. Under the lock, the link's send queue cuts it into fragments of at most 256 KiB, as the window allows. Each has a
   sequence number, and says which earlier ones a fence makes it wait for. A blocking put keeps a copy of its data.
   On a busy host that copy is made first, in a *staging buffer*, and the kernel sends from there without making its own.
2. The caller's thread writes them to the best path, which is opened on first use. In a burst of small operations, all but the first to each
   peer are held for a batch, and plain puts at a constant stride are merged into one.
   A halo's strips to other hosts leave in one call, through io_uring where that is allowed. While nothing is
   being lost, the two ends swap paths at every step.
3. At the target, whichever thread runs the loop checks the receive window before it writes a byte, so a duplicate goes
   nowhere. A large payload is read from the socket straight into its place. A fragment behind a fence is held in a buffer.
4. When all the put's data has been applied, the receiver applies the signal and wakes the waiter.
5. The acknowledgement, which means *applied*, travels with reverse traffic or follows alone. It frees the window, and ends
   a quiet.
6. If it is late, loss recovery asks the kernel, then probes, and only then sends a copy on another path.
