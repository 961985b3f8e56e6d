# The launchers on 1,000 hosts

## The problem

[Spares](spares.md) had run on 256 hosts, and on 1,000 only in a simulator that charges nothing for a message. On the real thing each hub shares one core with four ranks, every packet
is paid for in that core, and a first packet to a peer can take seconds when many start at once. So we counted what each launcher does. `bench/many_hosts.py` gives every host a network
namespace, and reads each launcher's processor time and TCP counters.

An ordinary launcher costs the same at any size: three connections, three or four packets a second, and 3 ms of each second. The three that serve hubs did not.

| With *H* hosts, at each hub | Before, `c814b24` | After, `919a7fa` |
|---|---|---|
| A takeover | Prepare, Promise, Accept, Accepted and Commit: 5 *H* messages. The coordinator got every answer three times. A round of over 0.4 s was sent again, and at 0.6 s the second coordinator joined in. | About 250 messages with 32 voters and 40 spares. The Commit to everyone is paced, and the spare gets a copy first. |
| Looking for slow hosts, while a spare is free | 2 *H* messages every 3 s, in one burst | 64 every 3 s; a paced broadcast every 30 s; and the reports of slow hosts |
| Spares standing by | 8 messages a second for each | The same divided by *H*/100 |
| A new backup hub | *H* first contacts at once: during start-up, and during a coordinator's takeover | 100 a second, unless no other hub works |
| The table of endpoints | 72 bytes for each rank and host: 295 MB at full size | About 28 bytes, by a delta code |
| A rank that has exited, and is not replaced within a second | *H* reminders a second, all to one launcher | About a quarter of that at 1,000 hosts |

Measured on one machine of 32 cores, with 960 hosts of one rank and 40 spares. One run each. Packets count both ways, acknowledgements included.

| The first coordinator, which also serves a hub | Before | After |
|---|--:|--:|
| Packets in 12.5 s at rest | 42,000 | 20,000 |
| Packets in the 13 s that hold one takeover | 65,800 | 22,500 |
| The same for the third fault of the run | | 8,500 |
| Processor time in those three periods | 561 and 730 ms | 345, 394 and 229 ms |
| Start-up, until the last rank has joined | 2.36 s | 1.63 s |

The first two periods of the new code held many reports from hosts that only seemed slow, since all shared one machine and their ranks mostly slept. We infer that from the
fall in the later periods. Such hosts no longer report, and that was not measured again at this size.

## Options for the vote

| | For | Against |
|---|---|---|
| Every holder votes | The launchers' majority is exactly the ranks' | 15 *H* messages through three cores, on the path of every takeover |
| The same, combined along a tree | The same, and no launcher has more than a few peers | A tree that works while hosts fail needs spare branches, all kept warm. Not built. |
| A committee of five | Cheapest | One rack can hold three |
| **32 voters, spread over the indices, and chosen afresh for each version** | Constant cost. Jobs of up to 32 hosts are unchanged. | A random third of the hosts holds half of the voters once in 27 times. Nothing is then taken over, but nothing is wrong either. |

Every holder now votes [when half of the voters are lost](bugs/half-of-the-voters.md).

The voters are a function of the version that they vote to change, so Paxos needs nothing new. In the simulator, 40 of 1,000 hosts lost at once now take 1,787 messages, where they took 12,578.

## Slow hosts, when hundreds are slow

With speeds spread evenly between a half and one, the policy would have moved a host every 10 s until no fresh spare was left, and gained 4%. Failures would not have lacked spares, since a
moved machine becomes one, but each move costs a recovery. A host is now moved only if it is a tenth slower than the slowest that would remain once every spare was used. And the coordinator used to count spares
of last resort as free, so it would have asked for a move, and been refused, every 3 s for ever.

## The two warnings

Recovery at 4,096 ranks on one machine had given no result, and 1,000 launchers on sixteen machines had lost their majority with no fault. Both had 32 cores.

**That is too few.** 800 ranks that step five times a second keep 5.7 cores busy, most of it with heartbeats and wake-ups, so 4,096 need about 29. With 4,096 ranks on 960 namespaces, every rank had joined after 3.2 s. Then the job
evicted itself with no fault: the failure detectors had half of all the processor time, and the launchers 7%. With a failure timeout of 16 s it ran, and recovered from a cut.
800 ranks on 8 cores are at the same edge, and some of those runs fell over it too, each at the first checkpoint, which opens ten more peers for each rank at about 35 ms a rank. Heartbeats come late, and the alert then doubles them.
That was two runs in two of one build with steps of 0.4 s, and none of the five with steps of 0.2 s; an earlier build survived one run with 0.4 s. A host with a core of its own has 25 to 30 times the share.

## A bug that only a long run would have met

After one such collapse, launchers ended themselves because "no replacement joined within 60s", although it had. A rank told its launcher of verdicts and joins without blocking, and dropped what did not fit, on the argument that every
rank hears every verdict. But a replacement reports the job's whole history at once, the socket holds 277 reports, and a spare has only replacements. So after about 140 failed ranks, which is two cuts of 2%, a spare could miss the end of that history. Reports
are now queued.

## Recoveries

Seconds from the fault, or from the last launcher's start, until the last rank had done it. Every figure is one run, with the default timeouts unless stated, and the ring of `tests/checkpoint/workload.cc`, whose one step of 0.2 s is included.
No healthy host was evicted in these. The cuts take 2% of the hosts.

| | Start-up: joined | Fault | Answered | Spares have their indices | Stepping |
|---|--:|---|--:|--:|--:|
| 960 hosts of one rank, 40 spares, 32 cores; `919a7fa` | 1.63 | A host | 2.35 | 2.52 | 3.10 |
| | | A cut | 2.27 | 2.44 | 3.37 |
| | | Host 0 | 2.33 | 2.40 | 2.92 |
| 200 hosts of four ranks, 12 spares, 8 cores; `919a7fa` | 1.38 | A host | 2.61 | 2.81 | 4.51 |
| | | Host 0 | 2.61 | 2.78 | 4.24 |
| | | Then the first coordinator | 2.50 | 2.67 | 4.27 |
| | | A cut | 2.70 | 2.79 | **5.05** |
| | | A cut that spreads over 5 s | **3.07** | 6.91 | 8.70 |
| The same, with 0.1% of packets lost | 1.74 | A host | 2.62 | 2.68 | 4.15 |
| | | A cut | 2.62 | 2.71 | **5.28** |
| | | A cut that spreads over 5 s | **3.53** | 8.17 | 10.30 |
| 200 hosts again, with no loss; `af7b992` less a few commits | 1.00 | A host | 2.69 | 2.71 | 4.80 |
| | | Host 0 | 2.74 | 2.75 | 4.85 |
| | | Then the first coordinator | 2.73 | 2.73 | 4.69 |
| | | A cut | 2.56 | 2.75 | **5.53** |
| | | A cut that spreads over 5 s | **4.30** | 7.71 | 9.63 |
| 4,096 ranks on 960 hosts, 40 spares, 32 cores; `af7b992`, **with a failure timeout of 16 s** and steps of 1 s | 3.62 | A cut | 19.41 | 19.61 | 32.39 |
| `halyard-seismic` with small blocks, flat out: 256 ranks on 60 hosts, 8 cores | 0.32 | A host | 2.22 | 2.39 | 2.71 |
| | | Two hosts | 2.35 | 2.69 | 3.03 |
| | | Host 0 | 2.25 | 2.41 | 2.72 |

The runs on 8 cores are in [`many_hosts.jsonl`](../bench/results/many_hosts.jsonl). The spreading cut is timed from when the first machine applied it, which is before it broke any pair that mattered. With 200 hosts the 8 cores were 70% busy at rest.
In the run with 4.30 s, the late ranks' launchers had the first verdict by 2.4 s. Those ranks may have had no processor, but that was not shown.
With 4,096 ranks the last of the 82 verdicts came at 26.4 s, and the replacements waited for it.

30 of 100 hosts were also paused for 4 s, three times over, with four spares. All ranks were stepping 6.3 to 7.2 s after each pause began. So many random hosts lose the checkpoint, and the program started again.

## 4,096 ranks on 960 hosts

The first 256 hosts get five ranks. The grid stays 16 x 16 x 16, and a host of five has up to 20 faces to other hosts and 10 peers, where a host of four has 16 and 6. So such a job should step at four fifths of the rate of 3,840 ranks on the same machines. Shards are placed by
host, so uneven hosts change nothing there, and runs of 427 ranks on 100 hosts and 256 on 60 recovered as the even ones did.

## A rank's memory and descriptors

`halyard bench halo -n 4096` on a quiet machine; the largest rank.

| | `c4cb0f9` | `af7b992` |
|---|--:|--:|
| Private memory over TCP, in KiB | 852, 852 | 872 |
| With shared memory | 780 | 860 |
| Descriptors over TCP | 56, 55 | 49 |
| With shared memory | 44 | 34 |

At 27 ranks the new code had 80 KiB more. 52 of those are there before `main`, and about half of that is the erasure code's library. The tables of routes and connections now take memory only where they are
written, which wins most of it back unless every rank shares one host. The count of descriptors varies from run to run; with two ranks there is one more than before, the stall monitor's `epoll`.

**These runs showed a regression.** Over TCP, in ten steps after two of warming up, the new code made 0.29 steps a second against 5.2 and 5.6, and gave no result within 40 s in another run. Nor did `--data wave` with compression on and 0.1% loss. With 1,000 ranks
on 8 cores it was 2.2 against 7.1, with compression off too, and the largest item in the profile was the clearing of huge pages in `MADV_COLLAPSE`. It seems to be paid once: after twelve steps of warming up, the same job made 8.1 and 6.6 against 7.7 and 6.3.

## What is left

- **A spare's ranks meet their peers for the first time during the takeover:** observers, then neighbours, then the holders of their shards. Avoiding that needs a warm route from every spare to every host, which is 38,400 more. We could not
  try that on a network that delays first packets, and [thousands of routes to one machine](large-networks.md#knocking-at-every-door) have done harm before.
- Each hub still has a connection to every launcher, and a ping on each every 12 s.

## Wrong guesses

- **That the launchers were what had failed at 1,000.** With one rank a host, the old code recovered in 3.15 s and the new in 3.10. The gain is in the hubs' packets, which cost little here and much on small virtual machines.
- **That any stride near 0.38 of the job spreads the voters.** With 200 hosts it was 77, and 13 steps of that come back to within one host. The stride is now checked.
- **That a host could time its own windows from the coordinator's request.** Its reports would then come just as the coordinator reviewed them. That was mended, but it was not why a slow host among 100 stayed.
- **That the typical speed holds for 30 s.** It had been measured in a window with much stolen time, so the slow host thought itself fast. A watch is now renewed when that speed rises by a quarter, and the host was then moved in 21 s, in one run.
