# A sum had other bits on other hosts

**Found by** a model tester of 3db911ab (the audit), with `sum-has-other-bits-on-other-hosts`.

**How it showed.** Six ranks got other last bits from the same `halyard_allreduce` on three hosts than on two. So did a task that resumed on a pool of another shape.

**Cause.** Each member of the tree added up its children, and the tree's shape follows the hosts. So did the order of a group that was not listed by rank.

**Fix.** The order is by rank, round from member 0. Members are added in aligned pairs, then pairs of those, whatever the tree.
A branch passes on one partial sum for each aligned block that it holds whole. That applies to floating-point sums, and to a program's own function.

Two other ways were weighed by reading. A tree that ignores the hosts would slow every barrier, and open more connections. Exact summation would not cover a program's own function.

**What is left.** If another launcher deals ranks to hosts in turn, and not in runs, the order still follows the hosts: `known_bug.python.SumOnHostsInTurn`.

**Test.** `collective.SameBits`: 13 ranks on 1, 2, 3 and 13 hosts, with lengths that take one round, several, the tree and the ring.

**Cost.** The exchange is untouched, and a short sum takes as many messages as before. On its way up, a sum that is too short for the ring carries up to 2 log2(members) times the bytes, and typically under half of that.
This was not measured. The last bits can differ from those of 0.2.0.
