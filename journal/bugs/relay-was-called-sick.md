# A host that relayed shards was called sick

**Found by** CI. `sick.LongSaveOfADrain` failed there once, and then in 1 of 36 loaded runs.

**How it showed.** Behind links of 24 Mbit/s a healthy host "cannot exchange checkpoints". The job restarted from the save before the one that was under way, so nothing that had been confirmed was lost.

**Cause.** TCP's figures, noted every 0.1 s, showed the way to the accused host carrying 1.3 MB/s all the while. A way to a third host had been stuck for 0.2 s, so its whole window of 4 MiB had been copied to a relay.
The relay's own shards waited behind those copies for 3 s. It saw nothing for itself and so acknowledged nothing, and a third of the start-up timeout is enough for a complaint.
We first guessed at lost heartbeats, and then at a window that was sent twice.

**Fix.** Both legs of a relay tell their store of each long frame that passes, as they do of one that arrives slowly. The store then says that it is working.

**Test.** `Cuts.ShardsThatAreRelayedShowThatTheirWaysGetOn`. With links of 16 Mbit/s, and one pair cut for 1.3 s during the save, 4 jobs of 36 restarted before the fix, and none after.

**Cost.** At most four small messages a second, while shards are relayed.

**Not looked into.** Pieces of an outdated layout draw no acknowledgement either, and could hold up their successors in the same way.
