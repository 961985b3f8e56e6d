# The halo object

## A step

Start is one put-with-signal for each edge, from a lent outbox, those that cross the network first. Wait is one wait on one
counter. Why that is safe with no quiet is at the top of `src/halo/halo.h`. It has one consequence for users: the next
outbox is free only after the wait, so asking for it earlier is an error. A third set of outboxes would lift that, for a
quarter more memory to cycle through the cache.

## Edges that do not match

The obvious way to match edges is to send each neighbour an offer and wait for its own. That hangs on exactly the commonest
mistake, an edge that only one end lists, and a timeout cannot tell it from a slow neighbour. Gathering all the edges would
take 4,096 x 6 of them to every rank.

Instead each edge contributes a digest of itself, less the digest of its mirror image, to a sum over the tree. If all match
the sum is zero. It is kept in 64 buckets by pair of members, so a sum that is not zero is narrowed to one pair in at most four
rounds at 4,096 ranks, and every member can name the same two. Only then are the neighbours contacted.

Two edges to one neighbour with the same tag are refused. They could be paired in the order listed, but on a periodic grid two
cells wide that would silently swap left and right.

## Placement

A host's members should share as many faces as they can. Blocks of one fixed shape do that only for equal hosts, and 4,096
ranks on 1,000 hosts are 904 hosts of four and 96 of five. A graph partitioner would be a large dependency, and every rank would
have to run it. We wind one path through columns of the grid, give each host the next stretch, and try the likely sections of
column.

Faces that stay inside a host, on a grid that does not wrap:

| Ranks | Hosts | In rank order | Proposed | The most possible | Time to propose |
|---|---|---|---|---|---|
| 4,000 | 1,000 | 3,000 | 4,000 | 4,000 | 1.3 ms |
| 4,096 | 1,000 | 2,904 | 4,096 | 4,096 | 1.3 ms |
| 4,096 | 300 | 3,560 | 6,569 | not worked out | 1.9 ms |
| 4,096 | 64 | 6,912 | 9,216 | 9,216 | 3.4 ms |
| 216 | 16 | 270 | 338 | not worked out | 0.1 ms |

Two details get the uneven case to the best possible. Hosts are sorted by size, so that the hosts of five do not push those of
four out of line with the layers. And each layer is walked backwards from the one before, so that a stretch which spills into
the next layer lands on top of itself.

## A pointer that is asked for once

A program that asked for its outbox once, as MPI's persistent requests invite, sent `1 0 3 0 5 0` for 1 to 6, because the buffers alternate. Refusing the second start would have been simple, but by then the
program has overwritten a strip that the network may still be reading. For the inbox the mistake cannot be detected at all. So the program gets private buffers, which are copied
at each step. [Two cheaper cures](bugs/kept-halo-pointers.md) only moved the limit. [The calls that lend](fewer-passes.md) need no such copies.

## A neighbour that has left

A member that destroys the object or finalizes adds 2^46 to its neighbours' counters, and writes how many steps it started. The wait is still one comparison of one word. Waiting on a second
word would have made every write on the host wake the waiter.
