# Waits for a rank in `halyard_finalize` never ended

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `recover-waits-for-finalized-replacement`: a replacement finalized before it had made the group. `python-exit-1-hangs` (K10): a rank waited for the signal of one that had finalized.
`finalize-deadlocks-after-lost-rank`: a survivor and a replacement waited for each other on different lists of ranks. `waits-in-different-groups-hang`, with a barrier against `halyard_finalize`.

**Cause.** A process told the others that it was finalizing only through the groups that it had, and only if they were broken or the world.

**Fix.** It publishes that once, for itself, when a long wait asks (`collective/peer_states.h`). A replacement does so unasked. That ends a recovery, a collective call, and a wait whose every other rank is finalizing. A wait with a timeout still times out, and its cause says why, which is what ends Python's loop of short waits.
After a rank is lost for good, `halyard_finalize` waits for those flags and no longer runs a barrier for each group.

**Test.** `collective.Finalize.*`, `collective.OneThread.AWaitOnTheWorldEndsWhenAllTheOthersFinalize` and `collective.Unreplaced.FinalizeEndsThoughAReplacementLacksADestroyedGroup`.

**Cost.** One update of gossip when a rank has waited in `halyard_finalize` for 1 s, and one for each member of a group that then waits as long.

**What cannot be known.** One finalized rank does not end a wait, since another may write. Nor do all of them, if the wait depends on its own rank and the process has a second thread. Python counts only its own threads, since NumPy's make no calls.
