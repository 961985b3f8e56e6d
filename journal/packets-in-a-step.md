# Where the gap to bare sockets goes: acknowledgements and probes

## The problem

After [one estimator](one-estimator.md), 64 ranks on sixteen 2-core machines made 0.8x of bare sockets at an MTU of 9,000 with no loss, and 0.9x at 60,000 with 1% loss. Neither had been traced.
On these machines a tunnel carries every packet on the ranks' own cores, and processor time is rationed. So a packet costs time, however small it is.

Figures are steps a second, with compression off, as medians of three to five runs in shuffled order. The machines slowed by a fifth during the hour, so compare only within a table.
The machine that held these runs' records was taken back, so only the summaries here remain. Packets are that machine's. [The final results](lossy-networks.md) are apart.

## MTU 9,000: each read sends an acknowledgement

A machine sends 128 packets of data in a step. We counted the others by the call stack of each (`perf record -g -e net:net_dev_queue`), on one machine at 0.1% loss:

| Small packets for a step, sent by | Bare sockets | Halyard |
|---|---|---|
| A read (`tcp_recvmsg`) | 17.8 | 22.5 |
| An arrival (`tcp_v4_rcv`) | 3.2 | 6.4 |
| Heartbeats | | 1.5 |

TCP acknowledges whenever a read finds more than one packet unacknowledged. Halyard woke for a strip's first packets, peeked at the header and read what had come, and then did so again.
In a profile, the kernel's work for the ranks was the same for both (1,172 samples and 1,149), and the library's own code was 265 samples of 5,600 that were not idle.

We first tried the cures on the bare sockets, where each takes minutes. The rate followed the packets:

| Bare sockets, no loss | Steps a second | Packets |
|---|---|---|
| As they are | 135 | 148 |
| Only peek, and discard the bytes in the middle of the next send | 112 | 169 |
| Only peek, and discard every third step | 124 | 148 |
| Read nothing until the whole strip is there | **140** | 142 |

Peeking fails because **a peek sends the acknowledgement too**. That also explains [an older failure](halved-strips.md#options).

| Halyard, 0.1% loss; bare sockets made 112, with 150 packets | Steps a second | Packets |
|---|---|---|
| As it was | 95 | 162 |
| Spin for 150 µs while the socket holds only full packets | 97 | 156 |
| The same, yielding, for 300 µs | 98 | 153 |
| **The same, asleep, for at most 1 ms** | **101** | 150 |
| That, and leave the next step's strip unread until our own has gone | 99 | 149 |

In an earlier series, where Halyard made 120 with 160 packets, these gained little: one large read with no peek, 123 with 156; receive buffers of 256 KiB, 123 with 157; peeking at the header to learn the length and then waiting, 122 with 154.

**The choice** is [`ReadDelay`](../src/agent/read_delay.h). It needs no header, since only the last packet of a write is short. Its price is up to 1 ms, or one round trip if that is less, for a message that exactly fills its
last packet. At an MTU of 1,500 it saved 120 packets of 900 and gained nothing (55 against 57, with a p99 of 52 ms against 45), so it is off for packets under 4 KiB.

## 1% loss at MTU 60,000: the probes cost more than the losses

A machine sent 55 to 58 packets in a step, against 39 with no loss and 43 for bare sockets. Three strips in ten drew a probe, where one in fifty was lost. A strip goes as [two lone packets](halved-strips.md), whose
acknowledgements TCP holds back, so the kernel cannot say whether they have arrived.

**The other design: the receiver reports the loss.** The two halves leave together, so a receiver that has one and not the other after 1 ms tells the sender. It needs no timeout of a round trip.

| Bare sockets made 129 and 125 | First series | Second |
|---|---|---|
| As it was | 123 (101 to 126) | |
| Reports, answered by a probe; by a copy on the other path; by both | 116; 115; 109 | |
| Reports, both answers, and twice the timeout | 119 | |
| No early probes at all | 112, p99 48 ms | |
| Reports in place of early probes | | 115 |
| The same, without BBR and the short retransmit timeout | | 103, p99 68 ms |

It lost. More than half of the reports were false, and waiting 2.5 ms cut them by two fifths and gained nothing. It also cannot help a strip of one packet, which is what compression leaves.

Runs vary by 6%, and each change is worth less. So we then ran 32 runs in which each change was on in half, in an orthogonal design. That gives each effect to about 2%, where one at a time would have taken 150 runs.

| The effect of | 1% loss, 64 KiB; mean 105.5 ± 2.3 | Packets | 0.1% loss, 24 KiB; mean 240 ± 4.8 | |
|---|---|---|---|---|
| Twice the probe timeout | **+4.3** | −6.1 | **+9.8** | Kept, as four minimum round trips more |
| The long [hand-off delay](who-runs-the-loop.md) under loss too | **+4.9** | 0 | +0.4 | Kept, unless the timeout is under 4 ms |
| A first probe that draws no answer | +2.9 | −2.7 | −4.6 | Not kept |
| The receiver's reports | +0.9 | +0.6 | | Not kept |
| No halving | −4.1 | −2.1 | | |
| One large read, with no peek | −1.8 | −1.5 | +0.2 | Not kept |
| No yield before a sleep | +2.5 | 0 | −0.9 | Not kept |
| Writing and checking one word in 4 KiB, as the bare sockets do | +3.4 | | | |

The ± is the standard error of an effect. Both changes that we kept follow the round trip, so they should change little on loopback, where a probe is cheap and a paced job needs it early.
Fragments of three packets or more do not wait longer: TCP acknowledges them at once, and at an MTU of 9,000 the wait cost 4 ± 4 of 76.
The reports and the unanswered probe are in commit `6fa2577`, moved there from the older code on which they were measured.

## A stall was taken for loss

Some clean runs sent 1,700 probes and not 10. A machine that has stalled answers all its probes at once, and the answer on one path comes first. The other path then looked dead, which raised the loss estimate of that
process and of those up to three hops away, for 3 s. We first made that warning local: a frame said that its sender suspected a path, which shortened the timeout of that one link.
But strips now take two paths in turn, so the two ends meet a dead path one after the other, and on a busy machine `black-hole` failed three times in seven, with steps of 140 ms.
Now a frame asks the peer to use the path that it came on, and the second end needs no timeout at all. Its slowest steps were then 70 to 98 ms in five runs, and those of the code before this work 72 to 100.

## The first loss after a clean spell

Its probe waits 40 ms. But in an exchange the sender does not wait for it: it has the neighbour's strip, so it sends its next, and that shows TCP the loss. In the simulator the lost strip arrives after two round trips, with no probe.
The 40 ms are paid if both directions lose a strip in one step, or if the strips are taking the two paths in turn, which they do only until loss has been seen.
At a steady 0.1% loss is always seen, since each process hears of its neighbours' losses too.

## Closing a socket could cost a healthy rank

About 7 s after heavy loss, each end closed the sockets that it had tuned for it, and opened new ones. No answer could be wrong, since a closed path's fragments are sent again and applied once.
But the socket that it closed could be the only one that worked. With a firewall that passed only the busy connections, a healthy rank was evicted in all three runs, with one path and with two.
Now the new path opens first. The test is `no-new-connections-after-loss`.

## Wrong guesses

- That a peek is free. It is the first thing that acknowledges.
- That equal packets would give an equal rate. With as few packets as bare sockets, Halyard still made 0.9x.
- That the receiver knows better. It does know sooner, but time saved on one link is lost again on rationed processors.
- That one machine's processor time stands for all. The bare sockets' figure was 110 µs on one, and 260 as the mean of sixteen.
