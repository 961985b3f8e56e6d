# A spare whose ranks could not join ended a job that would have lived without it

**Found by** a tester of the operator's tools.

**How it showed.** A firewall dropped the only spare's UDP, or its program ran out of descriptors in `halyard_init`. The spare took a drained or lost host's index, and kept it for 60 s.
The job then ended, and its checkpoint in memory with it, though the other hosts had room for the ranks.

**Cause.** A spare left the job to guests only if its program did not reach `halyard_init`. Otherwise it yielded only to another spare.

**Fix.** A spare none of whose ranks has ever joined also leaves if they keep failing inside `halyard_init`. So it does if they have waited there for a third of the start-up timeout,
and the other launchers have then answered it at once, twice running. That tells it from a spare that is cut off for a while.

**Test.** `moves.SparesWhoseRanksCannotJoin`.

**Cost.** The job stands still for about 10 s in the first case and 30 s in the second. The spare exits with 1, even if its fault would have passed.
On over 32 hosts it asks only every 25 s, so in the second case it leaves after 50 s, close to the default start-up timeout. That was not run.
