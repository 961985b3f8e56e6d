# A host was lost before its ranks had been heard

**Found by:** not recorded.

**How it showed.** In 2 of 2,800 short jobs, host 0 fell silent about 10 ms after its ranks had started. The others waited in `halyard_init` until the start-up deadline, and the job ended with a spare free.

**Cause.** Three gaps. A rank that has heard its observers has joined, though they may never have heard it, and the hubs then stopped watching its host.
Launchers pinged the hubs while their ranks waited for the table of endpoints, but stopped when it came, though no observer had yet heard that host. And a spare asked for the first placement only
every 0.25 s, so one that had not yet had it knew of no backup hub.

**Fix.** The hubs watch every host while any host's ranks are joining, and the pings go on until the ranks have joined. A spare takes the first placement from the hub, when the hosts do.

**Test.** `launch.InInit`, `HubTest.AHostWhoseRanksHaveJoinedIsWatchedOnlyWhileAnothersAreWaitingToHearTheirObservers`, and `SpareTakesIndex.OfTheFirstPlacementThoughNoHostAnswersItsRequestForThat`.
