# One sequence for a link, whatever its paths

This page was written afterwards, from the code and its tests. Only the chosen design was built, so the others have no numbers.

## The problem

A link has several paths, and any may stall, break or wake up late. Each fragment must be applied once, and a fence must hold across them.

## Options

| | Why not |
|---|---|
| Trust TCP's order and acknowledgements, on each path | When a path breaks, nobody knows how much of it was applied. A late fragment could not be copied to another. |
| A sequence for each path | A copy would have two numbers, and the receiver could not tell that it is a duplicate. |
| **One sequence for each pair of incarnations** | Chosen. A path is then only a way to carry bytes, and can be dropped at any moment. |

| For a fence | |
|---|---|
| The sender waits for acknowledgements | [A round trip first](receiver-applied-signal.md) costs 30 to 48 times the rate of small puts. |
| **Later fragments name the last one before it, and the receiver parks them** | Chosen. |

The price is that a parked fragment is copied, and waits for every earlier one of the link, those of other contexts too.
[protocol.md](#exactly-once) has the rules, and [breaking-the-data-path.md](breaking-the-data-path.md) the bugs that
the simulator found in them, among which was one broken fence.

## The protocol in version 0.2

[frame.h](../src/wire/frame.h) has the kinds of frame and their fields, in little-endian order. [Another entry](one-estimator.md#the-timers-in-version-02) has the timers for loss.

A *link* joins two ranks of one incarnation. It has up to eight *paths*: TCP connections, or
Unix sockets on one host. Paths come and go, and the link outlives them. Watching for failure uses datagrams of its own, and

An address is a region's number in the top byte, and an offset. A fragment says all that is needed to apply it, so it may
travel on any path, in any order, any number of times.

A put that fits one fragment carries its own signal. A longer or a strided put sends its data first, and then its signal in an
empty fragment that is fenced behind the data. Whichever of them arrives last causes the signal to be applied. Where packets hold 32 KiB or more,
a lone put to a far peer that needs two of them [goes as two halves](halved-strips.md), on two paths. The second has the signal, fenced behind the first.

## Exactly once

Each direction of a link numbers its fragments in one 64-bit sequence, which may wrap. The receive window says which have
arrived, and it is consulted before a byte is written.

Payload is written straight to its place as it is read. Copies of one fragment that are arriving on several paths share one
count of the bytes received: whichever copy is ahead writes, and the others' bytes go nowhere. A word that a read has split is
held back until it is whole.

## Acknowledgements

Every frame carries a cumulative acknowledgement: all fragments before this number have been *applied*. An acknowledgement
frame adds a bit for each later fragment that has *arrived*. Such a fragment has been applied too, unless it waits at a fence,
which the sender can work out for itself.

It also says how many bytes have come of the three oldest fragments that are incomplete, and a frame that repeats one of those [leaves them out](slow-links.md).

The receiver holds an acknowledgement for up to 40 ms, so that it can travel with data. It sends one at once for a probe, a
duplicate, a fragment that asks for one, and whenever a quarter of the window is unacknowledged. Every frame also says how long its
acknowledgement was held, which the sender subtracts from its measure of the round trip. A quiet returns
when its context's earlier fragments are all known to be applied, and its requests have their replies.

TCP sends a bare acknowledgement of its own for each read of more than one packet. So where packets hold 4 KiB or more, a far peer's socket that holds only
full packets is left unread until the short one that ends the write has come, for at most a round trip or 1 ms.

## Fences

A fence sends nothing and waits for nothing. Each later fragment of that context names, in `behind`, the context's last
fragment before the fence. The receiver holds it in a buffer until it has applied every fragment up to that one, those of other
contexts included. The sender's window covers whatever is held, so there is always room for the fragment that is awaited.

## Limits

| | |
|---|---|
| Window, in bytes | 4 MiB, of which payloads over 4 KiB may fill three quarters, so that a small put can pass a long one. While one of those waits, small ones keep to their quarter. |
| Operations queued behind a full window | 256 for each context and peer; then the call waits |
| Bytes that a path holds for a full socket | 16 MiB; then it is closed |
| Mailbox | 64 MiB; then messages are left unacknowledged, and come again |

A reply never waits for room: it queues. So two processes that flood each other both keep reading.

A frame is malformed if it passes a limit, lies outside every region, names a misaligned word, answers no request, or
acknowledges what was never sent. Nothing of it is applied, its path is closed, and the `rejected` counter rises.
