# A destroyed group leaves a record behind

**Found by** the developers, who had listed it by `1ca4a8b`.

**Open.** A process keeps a few hundred bytes, and the list of ranks, for each distinct list and tag that it has made a group with. It is what remains of K49 after [the mailbox's leak](recovery-messages-leak.md).
Making the same group again costs nothing more.

**Cause.** The record is still needed. A replacement repeats its predecessor's calls, so it may make that group and ask to recover it at any later time, and `halyard_finalize` must then refuse. The record also says which
replacements this process has recovered with, and a child group stays broken through its parent's.

**Tried, on paper.** A job that replaces no ranks could drop it once every other member has destroyed the group. But only a member's partners in the tree say so, and a notice from all would cost each destruction a collective call.

**Left to try.** Forget the records of groups that were destroyed whole and never recovered. A recovery would then have to ask who is finalizing, and not wait for a refusal, and a finalizing process would have to answer for groups
that it has forgotten. A mistake there would be a hang, which is worse than this leak.

**Test.** `known_bug.destroyed_groups_leave_records`.
