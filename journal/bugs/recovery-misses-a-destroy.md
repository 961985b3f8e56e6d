# After a crash, a recovery did not learn that a member had destroyed the group

**Found by** a tester of the core.

**It stayed open.** In part: a destroyer that seems to have finished its work is waited for until it finalizes. No known bug's test shows that.

**How it showed.** One member died, and another destroyed the group and went on with other work. The rest stayed in `halyard_recover` for as long as that lasted, where they are promised `HALYARD_MISMATCH` in 1 to 2 s.

**Cause.** The only sign of a destruction was a notice to the member's partners in the tree, as they were when the group was last opened. A crash takes away just such a partner.

**Fix.** A recovery that has waited for a second asks by gossip, and the agent of a process that has destroyed the group answers. Both name the group's opening and not its id, which a later group may have.
A member that finds a destroyer tells the rest, and so the replacements.

**That failed a correct program,** as a tester who tried to break it found. A crash in a checkpoint loop's last barrier let some members through, who destroyed the group, and the rest got the mismatch.
So the word says how the work had ended at the destroyer. After a crash, a member passes over it if that one had finished a loop, or had met no error while this member's own call failed. It then waits for the destroyer's `halyard_finalize`,
which says that the work is done. A first cure left no word after any loop: it missed loops that are written by hand, and hung a recovery that no crash had caused. `collective.Destroyed.AGroupThat*` shows all three.

**That went wrong both ways,** as the next tester found. A destroyer that had met no error was passed over though it had given up between two calls, so the rest waited until it finalized. And one whose tidying up failed after the last barrier
failed those that were held back. The word now says how many collective calls its author had completed. A member passes over it only if that is more than its own, or if the destroyer had completed none since a checkpoint loop.
A tester found that this failed a program whose last barrier is on another group. So the word also names its author's latest call on any group, and a member that a crash held back in just that call passes over it.
Work that ends with no collective call is therefore not taken for finished: a member whose last exchange a crash has failed is told that the group was destroyed.

The earlier tester also found that the finding outlived its group, and failed the recovery of the next with the same list and tag. It now counts the groups of that id which the member has destroyed since the opening.
`collective.Alone.AGroupThatAllMadeAgain*` shows it.

**What it cannot cover.** If no member that is recovering has ever opened the group with the destroyer, they wait until that one finalizes. A correct program looks the same: the member has destroyed an earlier group with that id,
and has yet to make this one, which after a failure it does alone. An agent also answers only for the last 256 groups that its process has destroyed, or up to twice as many if they ran no loop.
After a crash they also wait if the destroyer gave up just after a call in which all the others were held back, since a member that has finished does the same; or just after a loop, which can end without its last barrier.

**Tests.** `collective.Destroyed.AGroupCannotBeRecovered*`, `collective.Destroyed.AGroupThat*` and `collective.Destroyed.AGroupWhose*`. `known_bug.destroy_after_a_loop` shows what is left.

**Cost.** One broadcast for a recovery that lasts over a second, and 4 KiB. Each collective call counts itself.

**Removed** by [deleting recovery in place](../deleting-recovery-in-place.md). No group outlives an incarnation. `collective.Restart.FollowsALoopWhoseGroupOnlySomeHaveDestroyed` is the test.
