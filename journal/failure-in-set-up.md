# A failure during set-up, and a group that never meets

## The problem

A failure during an allocation ends it well at some ranks and badly at others, and the replacement repeats the whole set-up. The
recovery found three different heaps, and gave up. A failure inside `halyard_init` left the survivors with no library at all.

## Options

The first three were rejected on paper.

| | Why not |
|---|---|
| The recovery undoes whatever is not common to all | It frees blocks that the program still points to. Regions cannot be unregistered. The replacement is the one that is furthest ahead, so each rank must then find its way back to the same place in its set-up. |
| The recovery completes the interrupted call | That levels the survivors, but the replacement has made all the later calls too. |
| A failed call may be repeated, alone | Every set-up call needs a loop round it, and a failure stops being sticky. |
| **Set-up calls go ahead alone, if the program asks** | Chosen. One line in the program, and no new protocol. |

We had [rejected the last](recovery-rounds.md) for two reasons. It makes an allocation succeed while a peer is dead; so it is an option,
and without it every call answers as before. And ranks would disagree about which call comes next; but that is so only for later
allocations, which some ranks may never reach. A free needs nobody either, so the program can go back to what a replacement has.

Only a call that *would have failed* goes ahead alone. If a survivor made all its remaining groups alone, a member that had noticed
nothing would wait for it for ever. For the same reason a survivor keeps the list of incarnations that failed, where a replacement has none.

The price is that an allocation no longer proves that the others have made it.

At first only the header said that every rank must choose alike, and our own benchmark did not: it went by `--restarts`, which may differ
between hosts. `halyard_init` now ends with a collective call that compares the choices.

The tests fail one of 11 ranks before and inside each of 13 calls, and at 1,000 timed moments, of which `make test` runs 13. All came back.
Before the change, 2 of the 39 in `make test` did. The benchmark, with 128 ranks on 1, 8 and 16 hosts of one machine, outlived a crash
in its set-up and had ended within 1.8 s of its launch. Nothing larger has been tried, nor the loss of a whole host during set-up.

## Members that disagree about a new group

Nothing can be known at once. Two threads may rightly be making groups of the same ranks, with different orders or tags, and a member
with another list may have made its own group and gone on. So the call has the start-up deadline.

A deadline on every round would let one member time out while the rest succeed. Only the first round has one, and whoever gives up
ends that attempt for all with an epoch broadcast. Calling again is then safe, which OpenSHMEM needs: it makes a group inside the first collective
on an active set, to which a PE may come as late as it likes.
