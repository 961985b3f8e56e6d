# One broken spare ended a job that would have lived with none

**Found by** a tester of the operator's tools.

**How it showed.** On the only spare, the program exited with 127 before `halyard_init`. It took a lost host's index and tried for 60 s, and the job ended, though the other hosts had room for guests.
After `halyard drain` it was the same, and the command then reported success.

**Cause.** A host whose ranks cannot start gave way only to another spare. A drained launcher reported the move whenever it ended.

**Fix.** After a sixth of `HALYARD_STARTUP_TIMEOUT`, such a spare drains itself, if its ranks have anywhere to go, and exits with 1. A drain that the job's failure cuts short fails.

A tester of this fix found that such a spare left with a group's only files, when it was the lost host come back. It now serves them until the guests have saved. And after a notice, its move waited for a restore that could never come.

**Tests.** `moves.UnfitSpares`, and in `spares.YieldingToSpare`, `test_with_no_other_spare_it_leaves_its_ranks_to_the_hosts` and `test_a_drain_fails_if_the_job_does_before_the_ranks_are_back`.

**Cost.** A spare whose fault would have passed after 10 to 60 s is no longer waited for, where guests are possible.
