# An interrupted creation lost its addresses

**Found by:** not recorded.

**How it showed.** When a failure or a parent's recovery interrupted `halyard_group_create` or `halyard_halo_create`, the object's memory could stay out of use for good. After 300 interruptions, one rank had
lost nearly all of a 32 MiB arena.

**Cause.** A member awaited [a closing notice](destroyed-group-messages.md) from the moment that it had sent its addresses. A partner that was interrupted before it read them never sent one.

**Fix.** The partner confirms that it owes a notice, and only then is one awaited (`collective/closing_notice.h`). It cannot write before that, since the creation's last round needs this member. The same holds in
a recovery. A notice's tag is now one that no other memory has, so one that nobody awaited cannot be taken for a later group's. A replacement that destroys a halo object after an interrupted recovery now
keeps its memory out of use too, since a neighbour for whom that recovery ended well may be sending.

**Tests.** `collective.Interrupted.*`. The replacement's case was found by reading, and has none.

**Cost.** Two more control messages for each partner and neighbour, and one more hop, at each creation and recovery. A notice that nobody awaits stays in the mailbox, 128 bytes.
