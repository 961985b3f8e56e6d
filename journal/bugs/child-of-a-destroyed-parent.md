# A group whose parent had been destroyed could never recover

**Found by** a tester of the core.

**How it showed.** A program destroyed a group, and kept those that it had made within it. After one crash `halyard_recover` on any of them returned `HALYARD_PEER_FAILED` at once and for ever, so the documented loop spun at every rank.

**Cause.** The destroyed parent's state stayed broken, the child's recovery waited for it, and nobody had a handle with which to recover it.

**Fix.** A recovery passes the child from a parent that is broken and destroyed to that one's own parent. Until then the child still breaks with it, since other members may not have destroyed it yet.
Refusing to destroy a parent would have failed programs that work.

**The first fix missed two cases,** which a tester who tried to break it found. The checkpoint loop checked the parent by itself, before any recovery. And a later group with the parent's list and tag took over its state,
and so passed for it. A state now counts the groups that it has served.

**Tests.** `collective.Child.*Destroyed*`.

**Cost.** None.
