# Launchers talk to each other directly

## The problem

Every message between launchers went through *hubs*: those of `--rendezvous`, and two backups. A hub gathered endpoints, forwarded votes and
checkpoint files, and judged which hosts were lost or done. That took 3,409 lines and over 40 kinds of message (commit d20d084), and had three faults.

- A launcher's status depended on its hubs. One whose first interface was dead exited with 1 though every rank had finished.
- The table of endpoints left one machine 1,000 times. A restart of every rank needs that table each time.
- Shards could not go from host to host.

`tools/launcher/mesh` has three parts in its place: the `Mesh`, a `Rendezvous` that is only a meeting place, and a `Gather`.

## Telling a cut from a pause or a full link

After a cut, TCP's back-off can outlast a lease, so a connection that is stuck must be replaced. But a pause of 1.5 s or a full link must lose
nothing. Only the last of these options was built; the others were rejected by reasoning.

| Option | |
|---|---|
| Acknowledgements of our own | Twice the messages at the leader, a copy of everything in flight, and a paused peer looks cut off |
| `TCP_USER_TIMEOUT` of 0.5 s | It discards what the socket holds, and fires on a closed window too |
| UDP | The record and the shards would need fragments and congestion control |
| **Ask the kernel, and never close** | `TCP_INFO` says that a retransmission is unanswered and that nothing has been acknowledged for 0.5 s. The launcher then calls every address each 250 ms. The old connection is only retired, so a wrong guess costs duplicates and loses nothing. |

The question costs a few system calls a second, [even while the peer is being heard](bugs/launcher-stuck-one-way.md). An idle peer has no timer.

While a way is stuck, copies go through a keeper. A relay that is paused, or cut off from the target too, looks healthy to the sender. So the target
sends a receipt back through the relay, and half a second without one means another relay.

Two ends that call each other at once each keep to the connection that was proven first there. Taking the newest would let a message overtake
another between healthy hosts. Retirement is an empty frame and not a half-close, which could not be told from a peer that has forgotten this one.

Measured with `mesh_test --gtest_filter='Cuts.*' --gtest_output=xml`, on loopback with nftables, in one run:

| Until a message arrives | |
|---|--:|
| Through a relay, after a cut | 503 ms |
| At the second address, after the first is cut | 505 ms |
| On a new connection whose first address is dead | 251 ms |
| After a cut of 3.5 s heals (at most 250 ms, by the design) | 31 ms |

## One set of hosts, one job

Two listed hubs may hold different launchers for one index. If each simply sent its roster, some hosts could take one and some the other. Letting
host 0 choose fails when it is index 0 that is doubled. So a hub proposes, each launcher pledges to one job at a time, and the roster follows only
when all have pledged. That costs one round trip, and replaces the one in which the launchers used to exchange their addresses.

The pledge has a second use. If the only hub fails while it sends the roster, a launcher that has waited 2 s takes calls for the job to which it
pledged, and joins its first caller as a latecomer. That closed [a bug](bugs/host-lost-as-the-job-begins.md) that had been thought incurable.

The first idea was that a meeting happens once. But when jobs follow each other on one port, the next job's launcher can call a hub that has yet to
hear that the last job ended. A latecomer therefore stays a candidate until the record has admitted it.

Only the keepers, and launchers that serve a hub, stay connected to the rendezvous.

| Kept | Why |
|---|---|
| The hold of 0.5 s, and the note in `/var/tmp` | Starting a job and rejoining it are still one command, so a job's id alone cannot keep its first hosts from founding another |
| Ending a job when most keepers of an earlier one call | The same, when the disks are empty too |
| A backup hub | New spares need some address. It is now opened only after 2 s without any listed hub. |

The hope was for well under half of the old size. With these, the strangers' queue and the new transport, it is about nine tenths.

## The gather

Parts go up a tree with a fan-out of 4, and the whole comes down it, so no host sends it more than four times unless one is lost. A host that waits
repeats only a small question, and the parent answers with what is lacking.

At first a parent answered every late question with the whole. On a busy machine most such questions have merely crossed it. Now it answers the second, and
every third after that. That alone took the gather below from 3.4 and 3.9 s to 2.1 and 2.2 s, run alternately.

## At 1,000 hosts

Host 0 was a process that served the hub, was the tree's root, and answered reports. The other 999 shared one thread, so the elapsed times
mostly show that thread. The program was a throwaway, on loopback on a busy machine; these are two runs.

| | Elapsed | Host 0's processor time |
|---|--:|--:|
| Meeting | 0.91 to 0.95 s | 0.35 to 0.39 s |
| Gathering 256 KB | 2.1 to 2.2 s | 0.02 s |
| The first report of each, with its handshake | 0.33 s | 0.06 s |
| A report and its answer | | 21 to 22 µs |

The roster still leaves each hub once for each host. That is 58 MB at 1,000 hosts, once in a job's life, and would be 5.8 GB at 10,000. A job of that
size needs it sent down a tree too.
