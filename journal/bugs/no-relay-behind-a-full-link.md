# No relay goes round a cut behind a full link

**Found by** the fault tests, when they were [first run with relays on](../weakened-tests.md).

**Open.** It costs a restart, or a job that has none. A pair that was relayed for a while was told 7.1 s after the cut, which was 2.7 s after its last reported strip.

**How it showed.** One of eight hosts had a link of 30 Mbit/s that other streams kept full, and was cut from one other host. A rank was evicted, though six hosts reached both. In one run a relay carried one of the four pairs of ranks.

**Cause.** A connection that its own host's queue holds back calls no relay, since the hop to a relay shares that link. While the queue is full, a cut looks the same.

**Not tried.** Calling a relay all the same would add traffic to every full link, and a full link must fail nobody. That ranks above keeping a rank through a cut.

**Test.** `known_bug.no_relay_behind_a_full_link`. Its control is the same cut on an idle link.
