# A takeover during start-up gave the launchers two tables, and the job hung

**Found by:** not recorded.

**How it showed.** `launch.StartUp` failed once under ASan, and then in 2 to 12 runs of 100 on starved cores. A host was lost while its rank waited in `halyard_init`, and a spare took over before the last rank came.
The spare's rank never left `halyard_init`, and the others waited for it in `halyard_recover`, until the start-up timeout.

**Cause.** Each hub joins the hosts' endpoints by itself. The first still had the lost host's, and the backup hubs, which are called only after the loss, had the spare's. Each launcher took the table that came first.
A job's id is a digest of its table, so the ranks could not even hear each other.

**Fix.** Each part names the placement's last change of hands. A hub joins only parts that agree on it. A launcher with no table gives its part again after a takeover, and then refuses an older table. So a newer table
can be made only if nobody took the older one. If somebody did, the rest ask the holders for it, as they do when a hub is lost.

**Tests.** `HubTest.ALostHostsEndpointsAreNotJoinedWithThoseThatWereGivenAfterItsTakeover` and `HubTest.ATableThatATakeoverHasOvertakenIsGatheredAgain`. `launch.StartUp` is unchanged: on starved cores its case failed 3 times of 124 without the fix, and none of 346 with it.

**Cost.** The launchers' message has one more field. A takeover just as the table is sent can delay the start by about a second.
