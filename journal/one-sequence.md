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
[protocol.md](../docs/protocol.md#exactly-once) has the rules, and [breaking-the-data-path.md](breaking-the-data-path.md) the bugs that
the simulator found in them, among which was one broken fence.
