# The seismic example's checkpoints

This is the example's first design. It now uses [the library's checkpoints](checkpoint-protocol.md).

The example must end with the same bits whichever rank dies, and whenever, with no disk. It must also be short enough to copy.

## Which step to go back to

A checkpoint ends with a barrier, which can succeed on some ranks and fail on others. So "the last checkpoint that I finished" differs
from rank to rank, and the replacement has no opinion at all. We considered a commit record, written after the barrier. It has the same
trouble one round later.

What works needs no commit. Each copy has a label, cleared before the copy is overwritten and set by the put's own signal. After a
recovery the ranks gather their labels, and take the latest step that each has somewhere. The solver is deterministic, so a copy with a
label is right whichever attempt wrote it, and stale copies need no cleaning up. The barrier is left with one duty: nobody starts on the
second slot's next turn until the first is whole everywhere.

One trap: after a rollback, it is tempting to save the checkpoint again as usual. That clears the labels of good copies, and a second
failure just then loses a step that was safe. Only the missing copies are written.

## Who keeps whose copy

Shifting the ranks by the size of the largest host gives each rank one copy to keep. But when one host has most of the ranks, some copies
then stay on their own host. Dealing each host's ranks out to those of the next never does that, at the price that a rank may keep several.
The allocation is symmetric, so all reserve room for the most that any keeps. Untouched pages cost nothing.

The keeper is always in the same shot. A keeper in another shot would survive the loss of a host that held a whole shot, but its own failure
would then concern two groups.

A second halo object could carry the checkpoints, with no allocation over the whole job. It would need a third for the way back, and its
inboxes do not outlive a recovery.

## The end of the run

A rank can die after the results are written, when some of its team have passed the last barrier and others have not. No number of barriers
closes that window. The rule is that nobody calls `halyard_finalize` before that barrier, so a recovery that is refused because a member has
finalized proves that the shot is done. We expected that refusal to be a peer failure with the cause "left". It is `HALYARD_MISMATCH`, so
that a plain retry loop cannot spin on it.

## The same bits

Each cell's arithmetic is one expression, compiled without fused multiply-adds, so the vector loop and its remainder agree. The checksum is
a sum of hashes of position and value, which no cut of the grid can change. Traces are gathered by adding zeros, which is exact because tiny
values, and so negative zeros, are flushed to zero.

In a uniform medium at 2,000 m/s, with 10 m cells and 1 ms steps, the peak arrives within one sample of r/v at 50 to 300 m. Its height is
within 2.4% of 1/(4πr), and what the sponge sends back is under 1% of it.

## Can the test fail?

We set the label before the data, on purpose. With 8 kills in a run that checkpoints at every step, the test gave a wrong checksum in only one
try of three: the victim must die inside its copy, after every other rank has finished its own. With 24 kills it did in three of three.
