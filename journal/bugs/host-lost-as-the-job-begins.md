# A host that is lost just as the job begins was not replaced

**Found by:** not recorded.

**Open.** In part: only for the host that serves the only rendezvous, if nothing serves that address again. This is what was left of [a loss during start-up](host-lost-during-start-up.md).

**How it showed.** When every host has come, the launchers exchange their addresses, which takes one round trip. If a host was lost within it, the job ended with status 1 and a spare free.

**Cause.** The first placement needed every host's address, so there was none for a takeover to change.

**Fix.** The hub knows each host's token. It gives a lost host's part itself, with no backup hub, and the host is then replaced as at any later time. A second listed hub can do so too, even if the first began the job.

That still needed every host to have called the second hub. A campaign that killed the first hub's launcher within 30 ms of the beginning stalled 5 times in 884, with three addresses listed. So the message that begins a job now has
every host's token, and a host that has no placement a second later repeats it to every hub. Such a hub also tells the hosts that missed the beginning. A new hub at the only address will do too, as when its host is started again within 20 s.
Of 737 trials of that campaign since, 7 stalled, and each of those had lost half of its hosts or more.

**What is left, and why.** Until the only hub has told the launchers of each other, its address is all that they and the spares know. Telling them sooner moves that moment by a round trip, and cannot remove it.
List two addresses in `--rendezvous`, as the launchers do under Slurm.

**Test.** `launch.FirstMoment`, `HubTest.AHostThatIsLostBeforeItHasGivenItsAddressIsInTheFirstPlacementThoughAnotherHubBeganTheJob` and the one after it. What is left: `known_bug.only_rendezvous_lost_at_once`.

**Cost.** The job that cannot be saved ends after 20 s, and not 2 s. With `--restarts`, the hub sends each host 8 more bytes for every host.
