# A sum had other bits on other hosts

**Found by** a model tester of 3db911ab (the audit), with `sum-has-other-bits-on-other-hosts`.

**How it showed.** Six ranks got other last bits from the same `halyard_allreduce` on three hosts than on two. So did a task that resumed on a pool of another shape.

**Cause.** Each member of the tree added up its children, and the tree's shape follows the hosts. So did the order of a group that was not listed by rank.

**Fix.** The order is by rank, round from member 0. Members are added in aligned pairs, then pairs of those, whatever the tree.
A branch passes on one partial sum for each aligned block that it holds whole. That applies to floating-point sums, and to a program's own function.

Two other ways were weighed by reading. A tree that ignores the hosts would slow every barrier, and open more connections. Exact summation would not cover a program's own function.

**Ranks that are dealt in turn.** The first fix still sorted the tree by host and then by rank, so under `mpirun --map-by node` the order followed the hosts. Now it sorts by rank alone,
and a subtree is a run of ranks on one host. Where each host has one run, as under `halyard run`, nothing changes. With ranks in turn every member is a run of its own. By calculation, the tree of
4,096 ranks is then no deeper, but long data enters a host once for each of its ranks, and not once. Two ways that keep a host together were weighed by reading, and left as not worth their code:

- A second tree and ring, for sums alone. A call's arguments are checked on the tree, so members that make different calls would wait on different trees.
- Moving each member's terms to its place in the order first. That needs a round of its own for the check, and moves three times the bytes of today's ring.

**Test.** `collective.SameBits`: 13 ranks on 1, 2, 3 and 13 hosts, with lengths that take one round, several, the tree and the ring. `python.SumOnHostsInTurn` deals them in turn.

**Cost.** The exchange is untouched, and a short sum takes as many messages as before. On its way up, a sum that is too short for the ring carries up to 2 log2(members) times the bytes, and typically under half of that.
This was not measured. The last bits can differ from those of 0.2.0.
