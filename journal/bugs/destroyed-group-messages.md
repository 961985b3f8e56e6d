# A destroyed group's message reached the next group, and a broken group's memory never came back

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `destroyed-group-feeds-next-group`: a sum of 1 and 2 was 1000001. `arena-runs-out-after-recoveries` and `shmem-recoveries-fill-the-arena` (K15): groups that were destroyed
while broken filled the arena.

**Cause.** A member could not know when its partners had stopped writing to its rings. For a whole group it guessed that they had, and for a broken one that they never would.

**Fix.** A member that destroys a group sends each partner a closing notice, once its own writes have landed (`collective/closing_notice.h`). Memory is used again when every partner has sent
one or has failed. The same goes for halo objects that were destroyed in a broken group. A call that has waited for 1 s looks for notices, and takes one as a call of another kind, so
the mismatch crosses the tree like any other.

**Test.** `collective.Destroyed.*`.

**Cost.** One control message for each partner, at each destruction. Addresses are still lost if a slow partner has not taken this member's
writes 100 ms after a failure. [An interrupted creation](interrupted-creation.md) lost them too. [Checkpoint objects](checkpoint-keeps-addresses.md) do the like.
