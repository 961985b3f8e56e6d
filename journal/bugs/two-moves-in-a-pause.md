# Two moves of one index while a rank was paused left no rank in the job

**Found by** a tester of the operator's tools.

**Open until `d20d084`.** No fix has been tried.

**How it showed.** A job had three hosts of one rank. Rank 1 was stopped, host 0 was given notice, and the spare that took its index was drained, all within 1.2 s. The ranks that were left lost their majority.
No later replacement was let in, though spares were free and each launcher had seen its rank exit, and the job ended after `HALYARD_STARTUP_TIMEOUT`. Its shared directory was whole.
That was so in 6 runs of 10. With only the notice, or only the drain, the job went on in 6 of 6.

**Cause.** Not established. Replacements [start the job afresh](no-rank-left.md) only if every rank was seen to exit. `Admissions::seen_exits` names only the process in the leaving launcher's table, which may not be enough after two moves.

**Test.** `known_bug.two_moves_in_a_pause`.

**To avoid it.** Let the job step again before you drain an index that has just moved.

**Removed** by [restarting every rank](../restarts.md). A start needs no living rank, and no message that is sent once. `moves.MovesWithNoRankLeft` is the test.
