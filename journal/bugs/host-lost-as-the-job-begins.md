# A host that is lost just as the job begins was not replaced

**Found by:** not recorded.

**Fixed.** This is what was left of [a loss during start-up](host-lost-during-start-up.md).

**How it showed.** When every host has come, the launchers exchange their addresses, which takes one round trip. If a host was lost within it, the job ended with status 1 and a spare free.

**Cause.** The first placement needed every host's address, so there was none for a takeover to change.

**Fix.** The hub knows each host's token. It gives a lost host's part itself, with no backup hub, and the host is then replaced as at any later time. A second listed hub can do so too, even if the first began the job.

That still needed every host to have called the second hub. A campaign that killed the first hub's launcher within 30 ms of the beginning stalled 5 times in 884, with three addresses listed. So the message that begins a job now has
every host's token, and a host that has no placement a second later repeats it to every hub. Such a hub also tells the hosts that missed the beginning. A new hub at the only address will do too, as when its host is started again within 20 s.
Of 737 trials of that campaign since, 7 stalled, and each of those had lost half of its hosts or more.

That left the host that serves the only rendezvous. It seemed that telling the launchers of each other sooner could only move the moment by a round trip.

**What removed the rest.** With [direct connections](../mesh.md), the message that begins a job is the roster itself, with every address. Each host has pledged itself to the job's id by then.
One that misses the roster joins as soon as any other calls it with that id, and spares are told before the roster leaves. If the hub fails before any other host has the roster, no job has begun,
and the launchers wait for a rendezvous as at any earlier time.

**Test.** `launch.FirstMoment`, `launch.OnlyRendezvous`, and `Hubs.GiveTheRosterAgainToAFounderThatMissedItThoughItsOldCallSpeaksLast`.
