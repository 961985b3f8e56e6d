# A recovery accepted heaps that differed, and a free did not wait

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `recover-accepts-swapped-blocks`: two blocks of equal size had changed places at the survivors, and a put to one landed in the replacement's other. Two more were found by reading. A recovery took the
layout while another thread's allocation could still end at some ranks only. And `halyard_free`, in a replacement that had recovered only a smaller group, wiped a block that puts were still being read from.

**Cause.** The layout had only offsets and sizes, and was taken before the world was suspended. The free took such a replacement for one that has made no puts.

**Fix.** For each block that has a living twin of equal size, the layout says how many twins had been freed before it. The heap changes inside the collective call, and the layout is taken once those have ended.
The free waits for the default context.

**Test.** `collective.Layout.*`, `Recovery.ComparesTheHeapsOnceAnotherThreadsAllocationHasEnded` and `collective.Free.InAReplacementWaitsForPutsFromTheBlock`.

**Cost.** A replacement that leaves out the freeing and allocating again of twins is refused, even if they came back in the same order: the calls are the same either way. A block with no twin is compared as before.

**Rejected, on paper.** A digest of every allocation and free would refuse a replacement that leaves out a temporary block, which is harmless and common.
