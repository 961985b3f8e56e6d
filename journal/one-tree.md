# One tree for each group

## The problem

Every distinct partner costs descriptors (a local socket and a mapping, or two TCP connections), a place among the watched
peers, and a first contact that can take seconds on a large virtual network. The budget is 100 descriptors for a process with
six neighbours, at 4,096 ranks.

## Options

| | Partners at 4,096 ranks | Steps | |
|---|---|---|---|
| Dissemination or recursive doubling | 23, or 12 at a power of two, nearly all on other hosts | 12, and every rank must be scheduled in each | not built |
| A binomial tree for each root | up to 12 for each root that is ever used | 12 | not built |
| One host-aware tree | 1 for most ranks, 17 at most | 4 up and 4 down | chosen |

With many ranks to a core, a step costs a round of the scheduler, so the count of steps matters more than the work in each.

A member has at most eight children on its own host and eight on others. Sixteen would save a level at 4,096 ranks, but with
two connections to each partner a leader could then hold 78 descriptors for the tree and six neighbours alone. We chose by that
arithmetic, and have not timed the two against each other.

Measured on one machine, for the worst rank of a job with a six-neighbour halo object:

| Ranks | Descriptors, shared memory | Descriptors, TCP | Private memory |
|---|---|---|---|
| 8 | 25 | 32 | 0.4 MiB |
| 216 | 32 to 37 | 46 | 0.4 MiB |
| 1,024 | 33 | not measured | 0.4 MiB |

With 216 ranks on eight busy cores, a barrier took about twice as long as a halo step of 4 KiB strips on shared memory (8.1
against 3.8 ms), and 1.4 times as long on TCP.

## How a call runs

Every call begins with one round up and down the tree, even a broadcast, which does not need the way up. The eager message that goes
up says what each member thinks that it is doing. That buys three things:

- Members that disagree get `HALYARD_MISMATCH` everywhere, with both calls named, instead of a hang or a wrong answer.
- An eager message needs no flow control. A child cannot write again before its parent's answer, nor the parent before the child's
  next message.
- A reduction is folded at one place and handed down, so everyone has the same bits.

Up to 3 KiB rides in that round. More streams after it through four slots of 64 KiB on each edge, with the levels of the
tree working on different pieces.

The price is that a broadcast is as slow as a barrier, and that a large reduction moves all its data through the top. A ring
would do better there, with two more partners. [Long data now has one](slow-calls.md), and a small group on one host has a butterfly.

## A call that is over should stay over

A rank that passes a barrier and dies at once can fail that same barrier for a rank that is slower to leave it: the verdict
outruns the release. The contract allows that. But when the barrier is the last set-up call, it turns a failure that could be
recovered from into one that cannot. So a member that hears of a failure while it waits for the release gives the release
100 ms more, and a parent passes it on to the children that are left. A failure in a barrier is reported 100 ms later for it.

## Destroying a group needs nobody else

OpenSHMEM's teams must be destroyed after a failure, so the call cannot be a barrier. A member only waits for its partners to
acknowledge the last pieces that it streamed, and then nothing more can be on its way to its memory. If the group is broken
that cannot be known, so the pages are freed and the addresses are never used again.
