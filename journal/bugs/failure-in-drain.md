# A failure while ranks were on their way counted together with the move

**Found by:** not recorded.

**How it showed.** A group of two ranks on two hosts had no directory. One was drained, and the other crashed before the replacement had restored. The checkpoint was lost, though it was to survive
one crash. In general a move used up one of the losses that the level names. With local directories, the leaver's files went out of reach in the same way.

**Cause.** A rank's replacement can start only when it has been stopped, and what it held went with it.

**Fix.** Once a move is committed, its ranks hand their snapshots and shards to their launcher, as [evicted ones](evicted-process-loses-its-shards.md) do, and are stopped when all have. A drained launcher
gives up its index, and stays to serve those or its disk's files. It offers them to the launcher that now runs the rank, which releases them when the replacement has saved. `halyard drain` waits for that too.

So a group on one host now survives that host's notice, if its replacements restore within the 25 s.

**Tried.** Confirming the move against every known failure, and withholding consent while a poll is overdue. Those stay, but do not help once the ranks are gone. Handing over before the commit was
dropped: a move that is called off would leave parts that a later restore could take for the newest.

**Tests.** `moves.FailuresInMoves`, `moves.WholeGroups`.
Against `1ca4a8b` every case fails, but for the one of a machine that has gone since its offer.

**Cost.** With no directory, a leaver needs the memory for a copy of its snapshot and shards, and the group stands still while that is made, for 10 s at most. A drained launcher ends later: after the replacements' first save, and at the latest after
`HALYARD_STARTUP_TIMEOUT` or at the notice's deadline. An object that the replacements never restore holds it for so long. The launchers have two new messages.
