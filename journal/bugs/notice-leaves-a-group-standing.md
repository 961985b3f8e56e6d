# A group got no error when a notice ended its job

**Found by** the audit: `run_ring.py short-jobs --seed 1130370021`, on busy cores.

**How it showed.** In a job of two groups without `--restarts`, a launcher got `SIGTERM`. Both groups saved. One got its error, and the other stayed in its step call for `HALYARD_GRACE`, and was killed.

**Cause.** The launchers tell of a move by a verdict on one rank of that host. With restarts, the closing of the incarnation fails the other groups. Without them it does not, since a group that has lost nobody may go on after a failure.
But these groups stood still for the move, and nothing ended that.

**Fix.** The launcher's page says that a move has ended the job. A process whose loops all stand still then leaves, with the error that the other group gets.
Letting the groups go on was rejected: they would compute steps that nobody keeps, and still be killed. Failing every call, as with restarts, could cut short a late save to the directory.
So a rank that has not reached its save, or has no loop, still has `HALYARD_GRACE` and no error, unless its calls involve a rank that has left.

**Test.** `checkpoint.NoticeEndsTheJob`.

**Cost.** None. Such a job now ends without waiting out its grace.
