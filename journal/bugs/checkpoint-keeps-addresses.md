# A checkpoint object that was destroyed in a broken group kept its addresses

**Found by:** not recorded.

**How it showed.** Each such object lost the arena addresses of the shards that it held. A program that did this at every recovery ended with `HALYARD_NO_RESOURCES`. It was what remained of [the leak of destroyed groups](destroyed-group-messages.md).

**Cause.** A member that was sent a buffer's address might still write to it, and nothing said when it had stopped.

**Fix.** Only an exchange that was interrupted has such writers, and the session now records them. The addresses are used again when each has said that its shard has landed, has destroyed its own object with no write under way, or has failed.

**Test.** `collective.Destroyed.ACheckpointObjectOfABrokenGroupGivesItsMemoryBack`.

**Cost.** One control message for each shard that was offered and not sent. As for a group, the addresses are lost if a sender destroys its object while a slow receiver has yet to take its writes.
