# Launchers ended with different statuses

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `finalize-behind-a-cut`: one host's ranks finalized behind a cut of 1.4 s, and the rest waited for their replacements until the job failed. `launchers-disagree-after-late-crash` (K13): one launcher
tried to replace a rank for a minute, after the others had exited with 0. `spare-misses-the-jobs-failure` (K16): a spare's only hub never heard of the failure. K41: with the rendezvous gone and no `--restarts`,
Ctrl-C stayed on its own host.

**Cause.** That the job had finalized was known only where a rank had seen it. Hubs passed on only good news, and only jobs with restarts had backup hubs.

**Fix.** Launchers tell each other that the job has finalized, and tell their ranks. A replacement that has not joined by then ends the job on every host. A launcher passes what it hears from one hub to those that
it serves. An ending names its sender, and is void if that launcher has been deposed. Every job has backup hubs.

The campaign of short jobs then found a `SIGTERM` that crossed the last host's report, and gave 0 on some hosts and 143 on others. A launcher that is done now waits 1 s
for the other reports after such news, and if they all come, the job has succeeded.

The other half of K41 [cannot be removed](late-abort.md).

**Test.** `launch.Statuses`: `test_a_rank_whose_finalize_only_its_launcher_has_heard_of_lets_the_others_finish`. `SpareTakesIndex.AndEndsAJobThatFinalizesBeforeItsRankHasJoined`.
`spares.Takeover`: `test_and_that_it_has_failed`, and the one after it.

**Cost.** A job without `--restarts` uses one more port and two more connections on each host.
