# A host that was lost in the start-up, just before its hub, was not replaced

**Found by** the outside check of the promises.

**How it showed.** The audit ended a host whose rank had given its endpoint, and then reset all the connections of the only hub. The other ranks waited to hear that rank until the start-up timeout, with two spares free.

**Cause.** No verdict comes on a rank that nobody has heard, so [the hubs' word stands in](host-lost-during-start-up.md). But the hub had started afresh, and named only hosts that had called it.

**Fix.** With `--restarts`, a hub also names a host that has not called for 9 s while others' ranks were joining.

In a job of over 32 hosts it waits for 32 s, which is what a host that has called gets, and 5 s in which to call. The count goes on when the ranks stop waiting for stragglers, and when the hub has named the host as lost for other purposes.
A wrong word only accuses: a host that answers the coordinator through any hub keeps its index.

**An attempt that failed.** The longer limit alone passed the hub's own test. In a real job of 34 hosts the ranks had left `halyard_init` after 10 s, which ended the count.

**Tests.** `HubTest.ANewHubNamesAHostThatNeverCallsItWhileTheOthersRanksWaitToHearItsOwn` and `LargeHubTest.*`. That real job stepped after 37 s. Before, it took 63 s, and a healthy rank had exited. It has not been run on a large network.

**Cost.** None.
