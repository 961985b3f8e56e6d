# One launcher reported the echo of a signal

**Found by** the outside check of the promises.

A job of several hosts and no restarts was starting, and one launcher got `SIGTERM`. All should exit with 143 and name that host (P95, P96). Now and then one exited with 1,
and said that a rank of that host "exited early".

**How it showed.** In one of the audit's first 7,500 short jobs. `tests/audit/run_ring.py short-jobs FOLDER --seed 18170001` showed it again once in 40 runs.

**Cause.** The verdict on the signalled host's rank reached that launcher, or the hub, first. `Outcome::consider` let only an ending for the same rank replace a second-hand one, and a signal's ending names no rank.

**Fix.** A signal replaces any second-hand ending, if the launcher that got it knew of no failure then. It is not limited to that host's ranks, since their exits take other ranks with them.
A signal that comes to a launcher which is already ending is marked as second-hand, so Ctrl-C during the grace hides no failure.

**Test.** `HubTest.PassesOnASignalThatAVerdictHasOutrun`. `audit.SameStatus` runs the seed. `HubTest.PassesOnNoSignalThatCameAfterAFailure` and `launch.Patience` guard the other direction.

**Cost.** None. If a failure and a signal come on two hosts within one message's time of each other, each of those two launchers still reports its own.
