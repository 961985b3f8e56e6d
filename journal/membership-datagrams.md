# Membership speaks UDP, on a thread of its own

Older words here: a *watcher* is now an observer, the *watch* the failure detector, a *beat* a heartbeat, an *alarm* an alert, the *roll* the heartbeat vector,
a *dispute* a partial partition, a *claimant* a joiner, its *knock* a join request and its *sponsor* an introducer. To *press* or *nudge* is to probe, and *wary* is congested.

## The problem

The first plan sent heartbeats and verdicts over the TCP paths. Three things count against that. A heartbeat must never queue
behind bulk data, so it would need a connection of its own for each watcher. TCP backs off: after a few losses in a row, one
late heartbeat holds up all the later ones, and that is just the silence that we are trying to measure. And the agent's
loop is run by whichever thread holds its lock, so a heartbeat could wait for a copy. This was reasoned, not measured: no TCP
version was built.

With datagrams, a lost beat costs only itself, and one socket serves every peer. The price is that facts need their own
acknowledgements (`log_sync.h`, 40 lines), that each datagram needs a proof, that UDP must pass between hosts, and that beats
no longer show that data can pass. So the agent reports stalls, and those count by themselves.

## What watching costs

Measured with 1,024 idle ranks on one 32-core virtual machine that was busy with other work, by `getrusage` over 5 s. The
figures are for the whole process, whose agent wakes about once a second.

| | CPU, each process | Wake-ups |
|---|---|---|
| Wake for every datagram | 2,850 µs/s | 35 /s |
| Routine beats wait for the receiver's own beat | 965 µs/s | 6.3 /s |

The guess had been 10 µs for a wake-up, and so about one core for 4,096 ranks. It was nearer 65 µs, with cold caches, which
would have been eleven cores. What is left is still about four at that size; a third of it is `sendto`.

There were three ways not to wake.

| | |
|---|---|
| A second port for routine beats | Doubles the ports that a firewall must open, and changes the card. |
| Beat in step and nap afterwards | Delays verdicts, and falls apart under load, when it is most needed. |
| A second socket on the same port, with the kernel steering by one byte | Chosen. If the kernel refuses, everything comes to the first socket, and only the saving is lost. |

A beat that is read late must not count as fresh, so it is dated by its stamp.

## Strangers

A proof keeps a stranger from saying anything, but not from filling the receive buffer, which loses real beats. So each
datagram starts with eight bytes derived from the secret, and a socket filter drops the rest in the kernel. Someone who
can read the traffic can copy the mark, and then costs us a hash for each datagram.

## Updates

There are three kinds: verdicts, standings (that a failed process has stopped) and epoch broadcasts. They only accumulate, and give the same view in any order. Each
process lists them in a log, and sends that log to each observer with acknowledgements, so a new observer simply starts from the first entry.
An update is passed on within 20 ms. The first after a quiet second goes at once and in three copies, since the program may exit on hearing it.
When updates keep coming, a host of more than four ranks sends them less often, in larger batches (`gossip_limiter.h`).

The first process past the final barrier sends a `LEFT` verdict, which ends the job for membership: no verdict follows
it. Each process that leaves waits up to a second for its observers to show that they know.

## Datagrams

A datagram is under 1,400 bytes, and goes to every address of the peer's host. `src/wire/datagram.h` describes each field.

| Bytes | Part |
|---|---|
| 8 | The job's tag, derived from its secret. A socket filter drops anything without it, so an outsider cannot fill the buffer. |
| 1 | Whether it can wait. If so, the kernel puts it in a second socket, which is read without waking for it. |
| 16 | A keyed BLAKE2b MAC of the job's id and all that follows. |
| 80 | The header: kind, both identities, the time stamp and its echo, the ends of the alert and of congestion, a digest of the view, and positions in the two logs. |
| 14 | The lengths of seven lists. |
| rest | Verdicts, epoch broadcasts, the heartbeat vector, indirect probes, partition reports, standings, and the bitmap that confirms verdicts. |

The stamp is on the job's own clock, which each process advances to the latest stamp that it has seen. A datagram is a sign of life
only if its stamp is later than the last from that peer, so a replay says nothing new. Datagrams are not encrypted.

`HALYARD_IMPAIR` delays datagrams too. A process tells its program of a verdict only when the datagrams that it is holding have gone, so the answer comes one delay later than on such a network.
