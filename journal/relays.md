# Going round a cut

**Problem.** All paths between two hosts take one route, so the only cure for a cut was to evict one end, which now restarts every rank. Stalls of 2 to 4 s between neighbours, every 10 to 20 s, left
0.47 to 0.63 of the steps at `d20d084`, and a lasting cut with no spare left under 0.01. A restart whose set-up crossed a cut took [three restarts and 10 s](bugs/restart-across-a-cut.md).

| Option | Outcome |
|---|---|
| The planner moves one end at the first report | Not built. An idle cut shows only after the restart, so it still costs a second one, and a brief cut costs a host. |
| A third host's ranks relay | Not built. Their agents compete with the program for a core and a lock. |
| Relay only data, and let its frames stand for heartbeats | Not built. An idle pair would be evicted, and cut observers would keep the whole job on alert. |
| A few hubs for the whole job | Not built. At 1,000 hosts, keeping their routes warm is 200 packets a second at each, or 2% of a core at 100 us a packet. |
| Two launchers for each pair, among the observers of its lower host | Chosen. Heartbeats keep half of those routes warm already. |

The relay takes its calls at the status port, which every rank's table had, so the table and the firewall's range did not grow. Membership does not know of relays: a copy is a datagram like any other.

## Measured

Hosts were network namespaces on four cores that a build shared. The first three rows are one run each of a checked grid: 16 hosts, 32 ranks, 20 steps a second.

| Fault | Result |
|---|---|
| Four stalls of 2.1 to 3.8 s in 60 s | 0.98 of the steps, no eviction; the longest wait was 0.34 s |
| A lasting cut, for 30 s | 0.99, no eviction, one wait of 0.21 s |
| The same, one way | The same |
| A restart across a cut, 80 runs | One restart, and 0.70 to 1.05 s |
| The relays are cut too, 40 times | Answered in 2.4 to 2.6 s |
| A quarter of all flows vanish for 10 s, 30 jobs | None lost a rank |

For vanishing flows two things were added, and not measured apart: one copy of a datagram leaves from a new port, and an unanswered call makes way for a new one after 1.2 s, where four of them used to block a peer for 10 s.

Each of these was taken out again, to see what it gives:

- **Not trusting the kernel on a relayed path.** Without that, 8 of 300 seeds of the link's simulator failed: a stalled relay looks like a busy peer, so no new path is asked for.
- **Warming.** Without it `faults.relay_kept_warm`, whose network opens no new route, loses a rank.

**Left.** Behind a relay, a peer that makes no progress for 2.5 s has failed even if it is only starved. A host whose relay slows the job is [moved](slow-hosts.md#moving-only-when-it-pays) only if a spare is free.

## At the full counts

Each was run on new seeds, before the two changes under [Which relays](#which-relays) and [A save that meets a cut](#a-save-that-meets-a-cut), and again after. No byte was wrong. The first three rows are runs of 90 s.

| Fault | Before those changes | After |
|---|---|---|
| Stalls of 2 to 4 s, every 10 to 20 s | 0.982 to 0.988 of the steps in six runs, and no eviction | 0.982 to 0.987 in three |
| A lasting cut | 0.997 or more in three | The same |
| The same, one way | 0.997 or more in three | The same |
| Five of twelve hosts pause for 1.5 s in turn | No eviction in 208 rounds | None in 236 |
| A quarter of all flows vanish for 10 s | No rank lost in 100 jobs | The same |

A round of pauses counts only if the script ended each within 1.51 s, which left out 17 and 4. A job whose usable address came after four bridges ran in four cases of four, with the bridges idle or not.
The link's simulator kept every promise in 5,000 new seeds with relays that die, stall and deliver late.

## At rest

A rank sends at most two datagrams in 10 s for each lower host that it exchanges data with. We had calculated about 10 packets a second at a host, and counted fewer. With 64 hosts of four ranks in a 3-D grid, for 40 s,
a host sent 1.5 a second to relays and passed on as many, and no rank called one. That is six packets sent or received, or 0.04% of a core at the 65 us that real machines pay. The relay's thread took 84 and 96 us a second in two runs.
On 32 hosts, where every observer is kept warm, it was twice as many packets, and 144 us. The job was paced at ten steps a second, and these numbers do not grow with the pace. We did not time steps with and without, since so small a difference is far inside the noise.
On 24 real machines, a host that sent 3,900 packets in 2 s had 2 to 8 of relays.

## Which relays

On 24 real machines a cut of 3 s between neighbours cost 0.37 s, four times of four. But host 9 was evicted when it was cut from 8, 10, 11 and 13, though 19 others reached all five. Both relays were probably behind that cut.

| Option | Outcome |
|---|---|
| Send every copy through all six observers | Not built. It doubles the copies, on a link that may only be full. |
| Draw other relays in each incarnation | Not built. It acts only after a restart, and may as well lose a pair that worked. |
| Up to 32 hosts, the second copy tries each observer in turn after 0.9 s of silence | Chosen. A copy names its relay, so both ends keep to one that works. Calls for data go round them all. |
| Prefer relays that are over an eighth of the job away from both ends | Chosen, for every size. A larger job keeps just two, since a dead host would have its observers open cold routes. |

A host that is cut from all others but one, among 4 to 6, cost restarts in 3 trials of 4 before, and in none of 18 now. A host that is cut from four neighbours in index was evicted in 1 of 19 cuts on 24 hosts,
and now in none. On 40 hosts, where only the last change acts, none of 19 was evicted before or after, so that change's gain is by argument.

## A save that meets a cut

With relays on, a cut in stages held calls for up to 4.1 s. The verdict was on time, 2.3 s after the stage that left no route. But the call had by then stood in a save since the stage before, and we had not seen that
because few tests saved behind a cut. The launchers' mesh takes half a second to find that a way is stuck. Each of its two lanes did so by itself, at each end, one after the other, and what had been given to the kernel waited for its sender to repeat it.

Now a short frame is also relayed while the other lane is stuck, or while the peer is heard only through a relay. The last short frame that the kernel took is relayed when its way gets stuck. These were not measured apart.

| A job that saves every 0.2 s | Before | Now |
|---|---|---|
| Time lost to a cut between two hosts, in 36 cuts: the median and the worst | 0.96 s, 1.9 s | 0.49 s, 0.98 s |
| Trials of two cuts in stages with an answer over 3 s, of 18 | 5, up to 4.3 s | 1, of 3.3 s |

`tests/audit/run_ring.py detours` and `run_ring.py cuts --relays --kinds slow_stages slow_stages` repeat these. The rest cannot be cured by speed: each stage may hold a call up for a moment, and only the last is a failure.
A mesh relay that is behind the cut too costs another half second, so a host that hears only one other lost up to 3.1 s.

## Tests that changed

A cut between two hosts is no longer a failure, so the tests that need it to be one run with `HALYARD_RELAY=off`. Their ranks still call the relays, in vain, and their faults and limits are as before.
They are the scenarios marked `relays=False` in `tests/faults`, `faults.cuts`, `faults.apart`, the two `recovery_across_a_cut`, two cases of `spares.YieldingToSpare`, one of `moves.UnaskedMoves`, and the audit's runs that have partial cuts.
The default is tested by `faults.relay_*`, the four `faults.apart_*`, `audit.Detours` and `spares.SlowHostsBehindARelay`. `run_ring.py --relays` leaves relays on in any campaign. Most of those scenarios [now run both ways](weakened-tests.md).

## Other faults of the network

- **A full link cost a host.** At 30 Mbit/s with a queue of 100 packets, the launchers' TCP starved for over 20 s, in 2 runs of 2. Leaving every watched host to the ranks would let a stopped launcher hold up saves for ever.
  So ranks report congestion, and silence counts from its end: 0 runs of 3. `record.full-link` has both cases.
- **Five of twelve hosts pause for 1.5 s in turn.** 3 of 12 rounds evicted a rank. A data peer speaks only when asked, and a process counted its own pause as that peer's silence. The first cure left 2 of 71 rounds,
  since older news that is read after waking undid the allowance. With a field of its own, 0 of 75 rounds did. Whole machines that freeze in turn answer no pings, and still lose ranks in the simulator.
- **Large packets vanish.** Smaller segments were not tried: the launchers' own connections would need them too, and a false alarm would multiply the packets of a healthy network. The launcher names the MTU,
  and ends a job whose first three starts all meet it, after 9 s. Where a veth drops the packet, TCP never times out, and no answer had come after 40 s; that now counts as timing out.
- **The usable address is the fifth.** Interfaces with a carrier come first, and the error names `HALYARD_INTERFACES`.

## One rule in place of the pings

"No progress on any path for the timeout is a failure" was tried, once for each test. It evicted healthy ranks in `faults.full_link_first_contact` and `faults.queue_with_no_room_for_large_packets`.
With any packet from the peer's machine counted as progress, it still failed the first, and `faults.large_packets_cut` had no answer in 70 s. A full link must fail nobody, so the pings stay, and so do the late answers behind a full link.

## A relayed path

Each pair of hosts has two *relays*, or up to six in a small job: the launchers of other hosts, which both ends work out from the table of ranks. A rank calls a relay's status port, and proves the secret
with a hello that names the peer. The relay looks the peer up in its own table, connects to it, and from then on only passes bytes. The two ranks then shake hands with each other.

The result is a path like any other, with three differences:

- It is used only when the direct paths are suspect.
- The kernel knows only of the hop to the relay. So nothing but the peer's acknowledgements counts as progress, for loss recovery and for the failure detector.
- The ranks go on calling each other directly, and close it once a direct path carries frames again.

[Heartbeats](partial-partitions.md#the-rules-in-version-02) take the same relays. Every 10 s or so a rank sends itself a datagram through each relay that its data would need,
since a large network can take seconds to open an unused route.
