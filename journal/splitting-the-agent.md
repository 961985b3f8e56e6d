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

Each part gets references to the parts above it, and nothing else; [the architecture](../docs/architecture.md#the-agents-parts) lists them. The network can be reached only
through a `Progress::Locked`, so a function that needs the lock says so in its signature. Everything but `Fencing` has a const membership view.

Two calls go upwards, and are callbacks: the event loop reports a fatal error to `Fencing`, and the network hands a peer's segment to `Routes`.
The failure detector is an `optional` in `Core`, because it calls `Fencing` and is called by `Routes`, so no order of construction suits it.

`FrameSender` was not in the plan. Messages and transfers both wait for the window, and that code belonged to neither.

## What it cost

A direct put follows a few more pointers, and is still flattened into one function. The split was not timed alone. With the later work on
[cliffs](cliffs.md#what-the-cures-cost) on top, nothing moved by more than the noise, except perhaps the rate of small puts over TCP.
