# A destroyed group left a record behind

**Found by** the developers, who had listed it by `1ca4a8b`.

**How it showed.** A process kept a few hundred bytes, and the list of ranks, for each distinct list and tag that it had made a group with. It was what remained of K49 after [the mailbox's leak](recovery-messages-leak.md).

**Cause.** The record seemed to be needed for good. A replacement repeats its predecessor's calls, so it may make that group and ask to recover it at any later time, and `halyard_finalize` must then refuse. The record also says which
replacements this process has recovered with, and a child group stays broken through its parent's.

**Fix.** Beyond the last 128, a process forgets a destroyed group that is whole, was never recovered, has finished no checkpoint loop and has no child left. Its list goes with its last record. A recovery that waits while some process
finalizes asks those that have forgotten groups whether they do. It ends as a refusal would end it, once a member has said so for 2.5 s. That gives a true refusal, which says more, time to come first.

The other records stay. There is one for each failure, rollback or checkpoint loop that a group with a new list or tag has met.

**Tried, on paper.** A job that replaces no ranks could drop a record once every other member has destroyed the group. But only a member's partners in the tree say so, and a notice from all would cost each destruction a collective call.

**Tests.** `collective.Destroyed.*NothingBehind`, and `collective.Destroyed.AGroupThatIsForgottenStillCannotBeRecovered`.

**Cost.** A recovery of a forgotten group is refused after about 4 s, and not at once.
