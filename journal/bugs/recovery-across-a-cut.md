# A patient first contact waits for 60 s across a cut

**Found by** the developers, who had listed it by `1ca4a8b`.

**Open** for a cut of everything that [no relay](../relays.md) gets round, and fixed for a cut of TCP. This is what was left of K76, after [the fix for set-up calls and saves](first-contact-in-set-up-and-saves.md).

**How it showed.** TCP was cut between two hosts whose ranks had never exchanged data, while heartbeats passed. `halyard_connect` waited for `HALYARD_STARTUP_TIMEOUT`, and so did `halyard_finalize` after a
replacement. In a job of over 32 hosts so did a recovery, and the set-up calls and saves of the first minute.

**Cause.** These give a first contact the start-up timeout, because on 360 machines [routes were slow to open](../cold-start.md), and some
[stayed silent for 12 s](../large-networks.md#knocking-at-every-door) after a cut had healed. Only a frame ended that grace. And a call that only waited for a path told the failure detector nothing.

**Fix.** A route that is not open carries nothing. So once such a contact is 0.5 s late, the detector probes that machine by datagram (`membership/open_routes.h`). While the answers come, the grace does not hold, and
the wait is a stall like any other. A route whose answers were late, or had a gap of 0.6 s, must first work for 5 s. On 33 hosts the answers took 2.6 to 2.8 s. `halyard_finalize` evicts nobody: its barrier goes round the cut.
`halyard_init` and `HALYARD_FIRST_CONTACT_TIMEOUT` keep their whole grace.

**Cost.** Ten datagrams a second, to at most 32 machines, while a first contact is late. A network that passes datagrams at once, but takes over 2 s for each pair's first TCP packet, now needs `HALYARD_FIRST_CONTACT_TIMEOUT`.
So `halyard_connect` no longer outlasts 5 s of blocked TCP. Two of the audit's cases demanded that, against Answer. They now block every packet, and a new one demands the 3 s.

**Tests.** `faults.large_recovery_across_a_cut`, `faults.large_set_up_across_a_cut`, `faults.connect_across_a_cut` and `faults.finalize_across_a_cut` fail without the fix. `faults.slow_route` passes with or without it.

**What is left.** If nothing at all passes between the two hosts, and neither observes the other, the wait is as long as before. For its first 4 s `known_bug.first_contact_across_a_whole_cut` is the same run as
`faults.slow_route`, packet for packet, and that one may evict nobody. So no rule passes both. The long grace stays, since such routes have been met on real networks, and an eviction during a recovery can cost the checkpoint.

**An attempt** ended that grace once `halyard_init` had returned. The cut was then answered after 2.6 s in 3 of 3 runs, and `faults.slow_route` lost a healthy rank in 3 of 3. With relays on it passed in its one run,
but there the relay's routes were open, and a cold network can be as slow to open those. It was not kept.
`known_bug.first_contact_across_a_slow_route` shows the same loss in `halyard_group_create`, which has no such grace in a small job.
