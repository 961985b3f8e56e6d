# A full link is not a cut

Older words here: a *watcher* is now an observer, the *watch* the failure detector, a *beat* a heartbeat, an *alarm* an alert, the *roll* the heartbeat vector,
a *dispute* a partial partition, a *claimant* a joiner, its *knock* a join request and its *sponsor* an introducer. To *press* or *nudge* is to probe, and *wary* is congested.

## The problem

[The audit](outside-audit.md) capped one host's link at 30 Mbit/s, behind a queue of 100 packets, and healthy ranks were evicted.
On one machine, with 24 ranks on 8 hosts, that queue dropped a third of all packets each way, and 55% of the host's outgoing
datagrams. A trace of 7 evictions in 40 s showed two causes, both in the rule for disputes.

- **Stalls.** Every path was in TCP's backoff and all four dials were unanswered, so the peer's machine seemed silent for 2.5 s.
  Spells of trouble, once they were allowed to run their course, lasted up to 15 s.
- **Silence.** Fifteen requests in a row went unanswered between two ranks that others heard. Such silences lasted up to 4.8 s.

## The first cure, and its price

Each edge numbered its datagrams, a host that lost over 22% called itself crowded, and its disputes then waited for 10 s, or for 60 s if
beats passed. That evicted nobody in 40 s. But it broke the 3 s for a real cut, and in a run of 130 s it evicted a healthy rank, since a fragment
can wait longer than the start-up timeout behind such a link.

## Options

| | Why not |
|---|---|
| Wait longer, always or while the loss is heavy | Breaks the 3 s for real cuts. |
| Hold back bulk data while a dispute is examined | The queue may be full of other programs' packets, as it is in `calm`. Not built. |
| Count any answer from the peer's host | Hides a cut of one rank's port, and does nothing for a host with one rank. Not built. |
| Ask many times, and stop at the first answer | Chosen. A doubt that is unfounded costs a few small packets. The measure of crowding, and its 8 bytes, are gone. |

Membership presses a rank that others hear, over UDP. The agent pings the peer's machine over TCP, with fresh connections, because
a path that has backed off sends nothing. [membership.md](#stalls) has the rules.

| Slowest answer | Before | After |
|---|---|---|
| Two hosts cut apart, one behind a full queue | 10.1 s | 2.50 s in 25 cuts |
| The same, for data alone | 60.1 s | 2.75 s in 25 |
| Only large packets cut | 60.7 s | 2.71 s in 25 |
| Data cut in the middle of a first handshake | 12.2 s | under 3 s, which is all that the test notes |
| 23 of a host's 24 ranks stop | 11.5 s | 2.4 s |

| Healthy ranks replaced, with the audit's load on 8 hosts | Before | After |
|---|---|---|
| 24 ranks, 30 Mbit/s, a queue of 100 packets, 130 s | 1 | 0 |
| The same at 10 Mbit/s, 100 s | | 0 |
| 64 ranks, where the queue drops 70 to 80% of what the host sends | 5 in 45 s | 0 in 100 s, and in four runs of 60 s; **3 in a fifth** |
| 64 ranks, a queue of 20 ms that is counted in bytes, 100 s | | 0 |

With 24 ranks, the longest silence on an edge was 1.6 s, where it had been 4.8 s. At 10 Mbit/s it was 2.05 s, against a limit of 2.4 s. With 64 ranks,
stalls lasted up to 4.3 s, and only the rule of 160 pings kept them from being verdicts; so there a real cut of data may be answered as late.
The run that lost three shared its cores with the simulator and three other jobs. Such runs were [traced later](full-link-starved.md).
The overload itself was [eased later](overload.md).

## What is not answered in 3 s

No design can answer these in time:

- **A caller that does not run.** A call cannot return without a core.
- **A caller that is cut off before the news reaches it.** Suppose instead that the rank pauses for 1.5 s, and that as it wakes, all the caller's
  watchers pause for 1.5 s. Nobody may fail, and the caller sees the same for the whole 3 s.
- **A rank lost with its watchers during start-up, and data cut before a set-up call has reached the peer.** Nobody living has heard from it yet, so
  it looks like a slow start or a cold network, which the start-up deadline is there to allow. A shorter `HALYARD_STARTUP_TIMEOUT` is the only trade.
- **A cut of data that no fragment has met.** To notice it sooner, every idle pair would have to keep sending over TCP.
- **A starved library.** The contract says that a busy peer has not failed.
- **Large packets cut while a link is full.** A full queue that is counted in bytes does just the same, for seconds on end: see below.
- **A quiet that owes a slow rank gigabytes.** It must give the buffers back, and a recovery promises that the writes land. So it must copy
  them or wait, and no copy is quick for every size. Starting at the first suspicion would only move the limit. [More](failed-quiet.md).

These are trades, in which a late answer is preferred to a false verdict, or to a worse result:

- **Too few pings.** A full link loses nine in ten, so a few lost pings show nothing, however long they took.
- **A one-way cut of data behind a full link.** A host that offers far too much looks just the same: it loses over 90% of what it sends, and its peers'
  data still comes. Pings alone could decide, but in 40 runs of 9 s healthy ways lost from 160 to over 240 in a row, 64 times, and there is time for little more.
- **A cut just after a first contact that was held up,** in a large job. [A cold network](large-networks.md) does the same.
- **Recovering and finalizing** wait for replacements, [on purpose](finalize.md). A set-up call holds its news back only if [asked to](failure-in-set-up.md).

## A quiet that fails

It used to complete its writes to the living first, which took 10 s behind that link. It must give its buffers back, and a recovery
promises that those writes land, so they cannot be cancelled. It now copies what is unfinished, and returns. So a
failed quiet no longer shows that anything has landed. The waits that this left were [removed later](failed-quiet.md).

## Wrong guesses

- That the silences came from the order of a beat: a full queue takes the head of a burst, and the same edges always came last.
  Rotating the order gave 9 and 7 silences of over 2.4 s in two runs, against 16 and 9, and more long spells. It was taken out again.
- That losses come in runs of seconds, so that more probes could not help. It was this that led to the first cure. The runs were of beats, which are few, and go in bursts.
- That the runs came from lost ARP replies. Every neighbour was reachable in all of 3,360 samples. Between hosts that exchange no data, [they do](full-link-starved.md#lost-arp).
- That 100 pings a second are enough. With 64 ranks, about one round trip in twelve got through, and starved processes sent as few as 18 pings in a stall
  of 2.5 s. Three or four ranks were lost in each of three runs. Hence the higher rate, and the count.
- That a link which loses no small packet is not full. Behind a queue counted in bytes, large pings were lost for up to 3.9 s, added to the load, and cost a rank.
  Losing some large pings and not others now shows a full link too. A process whose only stalled peer lies behind such a queue can still be misled, if a hundred are lost in a row.
- That `halyard check` could time a cut of data. The two hosts may owe each other nothing when it begins, and a get from a living rank behind the full link may take any time.
  It failed at 3.0 to 4.9 s. Bringing the verdict forward by 0.2 s did not help, and was undone. `cut-pair` keeps a strip in play between each pair instead.

Two simulator tests had staged a full link as a true cut of 5 s, and as data that never passes, which no design can tell from the real thing. They now lose every beat
for those 5 s, and stop the data but pass pings as they do any packet. Their times, losses and seeds are as they were.

## Stalls

Heartbeats do not show that data can pass. So when a fragment has waited for 0.5 s with nothing heard from the peer's machine, the detector *pings* that machine
(`src/detector/stall_detector.cc`): it opens TCP connections and closes them, slowly at first, and up to 100 a second. The peer's kernel accepts them
even for a process that gets no processor time. If a path is timing out, each ping also sends one full-size packet, and only the
acknowledgement of that counts. If none of 25 such pings connects, data from the peer does not count either, since a cut may
be one-way. The peer adds each full-size packet to its `rejected` counter.

It is a stall if no ping is answered, or if one fragment has waited for the start-up timeout. Time alone is not enough, since a starved process sends few pings:
80 must be lost in a row, or 480 among all its peers. Once 25 in a row are lost to one machine, the peers there share one rate of pings and one count of losses.
A healthy job sends no pings.

A peer that has owed an acknowledgement for 2 s is also reminded by datagram. If one of its threads has been asleep for that long with the agent's lock, as in a page fault, or has run for that long in one hold of it, it excludes
itself as `PAUSED` (`src/detector/lock_monitor.h`). Its detector never waits for such a lock. While it waits for a holder that only lacks processor time, it goes on with the protocol.

## A full link

A full queue drops heartbeats along with data, and TCP then backs off for many seconds. But a cut loses every packet, and a queue only
some. So the detector asks many times, at random moments, and stops at the first reply. That is what fast probes and pings are for.
The data path also [offers such a link less](overload.md).

A process takes the network to be *congested* for 10 s after its pings have been slow, or several were lost before one got through. Then:

- It pings up to 400 times a second, and a stall needs 160 lost in a row. It needs 320 if a ping has lately got through after 40 were lost.
  A machine that nobody hears is pinged only 40 times a second, since it may have paused.
- A stall evicts after 2.1 s, and not 2.5, which leaves its verdict time to spread.
- Small packets are enough as an answer, since a queue that is limited in bytes drops only large ones.
- A fragment may wait for any time, so long as a full-size ping gets through once in each start-up timeout, or in each 160 that connect.
- To one such peer at a time, a full-size packet is sent twice a second with as many bytes in smaller ones straight after it (`size_comparison.h`). A full queue that refuses the first cannot take
  all the rest. So if that happens 16 times before any large one arrives, the network drops packets for their size, and it is a stall. This begins as soon as TCP is 0.5 s overdue, with or without a sign of congestion.

Every datagram passes the news of congestion on, so the whole job knows. Packets lost on a full link and packets lost in [a short pause](machine-pause.md) must not add up to a verdict, so meanwhile:

- An observer that has had no datagram from a remote peer for 0.3 s probes it about 30 times a second, until 0.9 s.
- An eviction needs some process to have heard the peer, with no gap of over 0.6 s, all through the run of lost pings, or through 0.9 s of fast probes.
- A process that was itself paused for over 0.6 s does not count that time as other hosts' silence.

A link that is about to lose every ping shows that it is full just before. So a stall that begins over 1.5 s after the last such sign is conclusive at 2.5 s, as on a quiet network.
