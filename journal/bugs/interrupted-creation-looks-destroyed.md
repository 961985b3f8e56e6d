# A creation that a crash interrupted at one member passed for a destruction

**Found by** a tester of the core.

**How it showed.** A rank crashed just after `halyard_group_create`, whose last packet to rank 1 came over 100 ms late. Rank 1 went ahead alone, and rank 0 had succeeded. A recovery that took over a second then returned
`HALYARD_MISMATCH`, "rank 1 has destroyed it". After a quicker one, so did the first collective call in which rank 0 waited that long for rank 1.

**Cause.** The interrupted creation gave its memory up by closing notices, which are also what a destruction sends. Rank 0's end of the channel kept its tag through the recovery, and nothing took the notice.

**Fix.** Each opening first takes any notice that has come. A recovery no longer reads notices at all, and [asks who has destroyed the group](recovery-misses-a-destroy.md).

**Test.** `collective.Alone.AGroupThatOneMemberMadeAgainIsNotTakenForDestroyed`.

**Cost.** A member that recovers a group whose creation returned an error at another is no longer told so after a second. It waits until that one finalizes, or the deadlock is found.
