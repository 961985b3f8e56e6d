# A crash during a drain ended a small job, and lost its checkpoint

**Found by** the outside check of the promises.

**How it showed.** A job of two ranks drained one host. The other rank was killed before the first's replacement had joined. Neither replacement was ever let in, and the job ended at the start-up timeout, though its
checkpoint could lose a rank. `tests/audit/run_ring.py lives FOLDER --seed 771030` met it.

**Cause.** With no member left, replacements start the job afresh only if every rank was seen to exit. The drained launcher had seen that, but only the members were told, and not the spare.
And the endpoint of rank 0's replacement was passed round once, which could be before the spare had the table.

**Fix.** A launcher that has stopped ranks for a move tells the others which processes it saw exit, and they tell a spare that joins later. Rank 0's launcher repeats that endpoint twice a second, while none of its ranks is a member.

**Test.** `moves.LastRanksInMoves`, which fails without the fix.

**Cost.** One more message to every launcher for each move.
