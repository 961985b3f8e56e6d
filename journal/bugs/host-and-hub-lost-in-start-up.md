# A host that was lost in the start-up, just before its hub, was not replaced

**Found by** the outside check of the promises.

**Open.** In part: in a job of over 32 hosts. The job ends with status 1, and nothing wrong is computed.

**How it showed.** The audit ended a host whose rank had given its endpoint, and then reset all the connections of the only hub. The other ranks waited to hear that rank until the start-up timeout, with two spares free.

**Cause.** No verdict comes on a rank that nobody has heard, so [the hubs' word stands in](host-lost-during-start-up.md). But the hub had started afresh, and named only hosts that had called it.

**Fix.** With `--restarts`, a hub also names a host that has not called for 9 s while others' ranks were joining.

**What is left.** A large job's calls to a new hub can rightly take longer than that, and its backup hubs are all new just then. A longer limit may do, but it has not been tried on a large network, where a wrong one would accuse hundreds of hosts.

**Test.** `HubTest.ANewHubNamesAHostThatNeverCallsItWhileTheOthersRanksWaitToHearItsOwn`. What is left: `known_bug.host_and_hub_lost_in_a_large_start`.

**Cost.** None.
