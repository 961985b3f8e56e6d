# No spare took over when half of the voters were lost

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** K95, and `two-fifths-hold-half-the-voters` with `FEWEST=1`. A job of over 32 hosts has 32 voters. With 16 of them lost at once the placement could not change, though most hosts lived, and the job failed.

**Cause.** Only the voters could choose a change. It had been argued that nothing less than half of the hosts can do that, if any majority is to carry on, since a majority must learn of every change that was chosen.
But it need not learn of a change that was chosen behind a cut. No rank joins from there, so the majority can overrule it.

**Fix.** A coordinator that has tried for 1.5 s, and whose ranks have had verdicts on the silent half of the voters, asks every holder. Those ballots beat all ordinary ones, so among them Paxos holds as before.
Their change leads to a version beyond any that the voters can reach by steps of one. The voters may have gone on behind a cut, but no version has two meanings, and they adopt the later one when they hear of it,
as a host that was replaced does. The new version has new voters, so the next change is cheap again. If all 32 are lost, the next holder coordinates.

Such a round is given four times as long, and the other coordinators stand back for it. Voters that were overruled answer each other, and the simulator showed that they then never found out.
So from then on the first coordinator tells everyone its version every 10 s. For the same reason their answers no longer stop a launcher from waiting for the network.

**Attempts that failed.** The 1.5 s were first counted within one round. A real job of 70 hosts showed that two living coordinators interrupt each other sooner than that, for ever.
With every host voting on every change, a takeover among 1,000 hosts took 7,699 messages, where it must stay under 2,000. Combining the votes in the hubs was not built, since it cannot help:
a hub must still ask half of the hosts twice and hear them twice, which is 2,000 packets before the Commit.

**Test.** `Voters.*` in `tests/spares/coordinators_test.cc`, and `HostWhoseVotersHaveAnswered.*` for the wait. Real jobs of 70 hosts stepped again 5 to 6 s after losing 16, 22 or all 32 voters, by a crash or a cut. It has run on 1,000 hosts only in the simulator.

**Cost.** Versions have 64 bits, which changes the launchers' messages. That takeover takes about 2 s longer than others. The reminders.
