# A restart could not get past a cut between two hosts

**Found by** the fault tests, when they were ported to restarts.

**Open** only where [no relay](../relays.md) reaches both hosts. With one, the job steps again 1.0 s after the kill. Without, if the set-up must cross the cut, as the world's tree may, the job takes two more restarts before one end is moved. It stepped again 9.4 to 10.0 s after a kill, where the tests allow 5 s and one restart.
And the host that is moved aside gets no ranks back when the cut heals, unless another host is lost. Two brief cuts within about 5 s are enough for that.

In a job of up to 32 hosts [every observer is now tried](../relays.md#which-relays), so with up to eight any third host will do. Sending the ranks back by a timer was considered and not built: if the cut is still there,
a move that nobody asked for would use up two restarts, and could end the job. Starting that host's launcher again as a spare brings them back.

**How it showed.** Two of eight hosts stayed cut from each other. Every incarnation after the first waited in `halyard_init` for the start-up timeout, and then exited, until the restarts ran out.

**Cause.** A start waits for every observer, and gives every first contact that timeout, for routes that are slow to open. So nobody named the pair, and the planner moved neither end.

**Fix.** In the restart of a small job, an observer whose host only others have heard for 1 s is behind a cut, and holds up no start. In any restart, a first contact is patient only while datagrams do not pass either.
Ending the grace for every observer was considered, by reading. It would fail a rank that starts 2.3 s after the others on a busy machine.

**Tests.** `faults.apart`, `faults.group_stays_cut`, `faults.only_group_cut_for_long` and `faults.recovery_across_a_cut` failed without it. The four `faults.apart_*` need the relay, and `known_bug.no_relay_for_a_restart` is one of them without it.
A job of over 32 hosts [still waits](recovery-across-a-cut.md) across a cut of everything, if it has none.
