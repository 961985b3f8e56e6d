# A founder that missed the roster was not shown the job that needed its vote

**Found by** the project's own tests, with random delays in the harness and the launchers.

**How it showed.** A case of `launch.FirstMoment` hung in 19 of 200 such runs. Of three hosts, the hub's was lost before another had the roster.

**Cause.** In those runs the test's relay also swallowed that host's next call, which cost it 8 s. By then the third host, with no majority, counted as cut off.
A hub shows nobody such a job, lest its remains keep the next one waiting. So each of the two waited for the other.

**Fix.** A hub does show it while one of its keepers is calling and is not yet a member. The test is unchanged.

**Test.** `Hubs.ShowAJobThatIsCutOffToOneOfItsKeepersThatMissedTheRoster`.

**Cost.** None.
