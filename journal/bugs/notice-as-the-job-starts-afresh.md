# A spare that took over just as the job started afresh never found the other ranks

**Found by** the check of the promises.

**Open until `d20d084`.** Five hosts and a spare ran a plain checkpoint loop. Every rank was killed, or paused for 2.7 s, and the replacements admitted each other about 1.4 s later.
One host was given notice just as the first had joined. The spare took its index, but its rank never joined, in 16 of 48 runs. The others waited for it, and the job ended with 1 after 60 s (P60, P113, P119).
So it can be with a notice up to about 0.3 s sooner. The job went on with a notice well before or after that, with a kill of that host's replacement in its place, and if only that host's rank had failed.

**Cause,** by reading. The spare's table of endpoints is from before the joins were reported, so it names only dead processes. The endpoint of rank 0's replacement would be enough, but `Supervisor::announce_founder` repeats that only until rank 0 has joined.
Nothing tells a replacement of a join that comes after its table.

**Test.** `known_bug.notice_as_the_job_starts_afresh`, which shows it in about one run of three.

**Left to try:** a launcher that hears of a join introduces that process to its own replacements that have yet to join.

**Removed** by [restarting every rank](../restarts.md). A start needs no living rank, and no message that is sent once. `moves.MovesWithNoRankLeft` is the test.
