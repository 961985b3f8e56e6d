# A full link, on starved cores

Older words here: a *watcher* is now an observer, the *watch* the failure detector, a *beat* a heartbeat, an *alarm* an alert, the *roll* the heartbeat vector,
a *dispute* a partial partition, a *claimant* a joiner, its *knock* a join request and its *sponsor* an introducer. To *press* or *nudge* is to probe, and *wary* is congested.

## The problem

[One run in six](full-link.md#options) had lost three healthy ranks, with 64 ranks on 8 hosts behind a link of 30 Mbit/s. To trace it, the load of
`tests/audit/saturated.py` ran on two cores, alone or beside 2 or 8 busy loops on each, and every verdict printed its grounds. The link was capped
3 s after the start, and a run ended at its first verdict, or after 75 s.

## What the traces showed

| Cause | Cure |
|---|---|
| The link had only just filled, so the rule of 160 pings did not yet apply. A process that ran three times a second gave a verdict on 8 lost pings. The rule for one-way cuts gave others on 25. | 80 in a row, or 480 among all peers. |
| After 30 s pings are large, and a series goes on although they connect. The 160 were counted from its start. | Count from the last that connected. |
| A starved process sends all its pings in one burst, in order of rank, and the queue takes the head. The last host's ranks stalled 2.5 times as often as the first's. | The longest run goes first. |
| No large ping had got through by the start-up timeout, but only about 55 had been sent. | 160 must have connected. |
| To apply a verdict the watch needs the loop's lock, which a waiting program took back after each turn. The watch sent no beats for up to 2.3 s, so one verdict brought others. | After a turn of over 5 ms, the waiter gives way. |

With more cores the first seconds are worse. TCP then offers the link 10 to 60 times what it carries, and over 90% of the host's small packets
are lost. That cost a rank once after 161 lost pings, and once after 1.1 s of pressing. So pressing is now twice as fast, and a link that
has lost 40 pings in a row must lose 320.

| Runs that lost a healthy rank | Before | After |
|---|---|---|
| On two cores | 9 of 20, in 1,163 s | 0 of 30, in 2,294 s |
| The first 9 s, on 4 or 8 cores | 1 of 28, before pressing was faster | 0 of 40 |
| On two cores, with one rank killed after 9 s | 3 of 17, before the lock was cured | 0 of 28 |
| Gaps of over 0.6 s in a watch's work, in those | 137, up to 2.0 s | 12, up to 0.8 s |

The first two rows were measured before the lock was cured. The second proves little by itself, but there the longest silences fell too:
29 of about 2.1 s or more in 28 runs, and then 7 in 40. The margin is thin, since 2.4 s is a verdict. Real cuts behind a full link are answered
as before: in 2.51 s at worst in 25 cuts of everything, and 2.70 s in 25 of data alone.

A first contact across a full link lost nobody in 16 runs of `first-contact`, with 32 or 64 ranks.

## Lost ARP

`tests/audit/full_link.py` with two teams on 8 hosts lost healthy ranks in both of two runs, one of them on the code from before all this. Hosts of different teams
exchange only beats, so no TCP tells the kernel that its neighbour is still there. It asks by ARP, the full link loses three questions, and nothing is sent
until one is answered. In the run that was watched, ranks were evicted 2 s after their host's entry had failed. A datagram to an address that has been heard since the
last now carries `MSG_CONFIRM`. In one run with that, no entry failed and the judge found nothing. `lost-arp` tests it.

In the first of those runs, four ranks also had the answer to a kill only after 4.0 to 4.2 s, as the false verdicts came. The two whose records
were read had spent most of that time in slow puts to living ranks behind the link. It was not traced further.

## A machine that pauses

Its processes were stopped, and all its packets dropped, for 1.49 s at a time. It was the host with the full link, or one other. These
runs had only the first four cures.

| Ranks on each of 8 hosts | Lost on the way in | Pauses | Of which cost ranks |
|--:|--:|--:|--:|
| 1 | 27% | 107 | 1 |
| 3 | 24 to 37% | 19 | 14 |
| 8 | 40 to 60% | 6 | 6 |

Most verdicts were for stalls. A fragment had waited for a second and a few pings had been lost, as is usual there, and the pause lost the rest.
In others, nobody had heard a rank for 0.8 s before the pause.

It was left uncured at first. Take a real cut, and a pause of the same machine from 1.2 s to 2.7 s after it. The answer is due at 3 s, so it must rest on
what was asked in the first 1.2 s. That case was [given up later](machine-pause.md), for a cure.

## Wrong guesses

- That two cores were the hardest case. Starved ranks also offer the link less.
- That the pings had filled the link. They were 4% of the bytes that the host offered, or less.
