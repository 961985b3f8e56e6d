# A spare whose ranks could not join ended a job that would have lived without it

**Found by** a tester of the operator's tools.

**How it showed.** A firewall dropped the only spare's UDP, or its program ran out of descriptors in `halyard_init`. The spare took a drained or lost host's index, and kept it for 60 s.
The job then ended, and its checkpoint in memory with it, though the other hosts had room for the ranks.

**Cause.** A spare left the job to guests only if its program did not reach `halyard_init`. Otherwise it yielded only to another spare.

**Fix.** A spare none of whose ranks has ever joined also leaves if they keep failing inside `halyard_init`. So it does if they have waited there for a third of the start-up timeout,
and the other launchers have then answered it at once, twice running. That tells it from a spare that is cut off for a while.

**Test.** `moves.SparesWhoseRanksCannotJoin`.

**An attempt that broke something.** At first such a spare left whatever its share of the job. A tester of the fix cut its UDP for 40 s on two hosts: the other rank had admitted the spare's,
had no majority without it, and the job ended, where it used to go on. Counting the ranks that its own table showed in place still lost a job with two such spares on three hosts.
Now the spare leaves only if the hosts that never changed hands have most of the ranks: `moves.HalfOfTheJobOnASpareThatIsDeafForAWhile`.

**Open until `d20d084`.** If half of the job or more has moved to spares, and one of them never gets UDP, the job ends as before: `known_bug.half_of_the_job_on_a_deaf_spare`. Telling the others of the stopped rank's exit has not been tried.

**Cost.** The job stands still for about 10 s in the first case and 30 s in the second. The spare exits with 1, even if its fault would have passed.
On over 32 hosts it asks only every 25 s, so in the second case it leaves after 50 s, close to the default start-up timeout. That was not run.

**Removed** by [restarting every rank](../restarts.md). A failed start is one more incarnation, without that spare. `moves.HalfOfTheJobOnADeafSpare` is the test.
