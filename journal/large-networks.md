# What many machines showed

The figures are in [scale-record.md](scale-record.md). This is how we came by them, and what went wrong.

## Which sizes

The aim was 4,096 ranks on 1,000 machines. Machine time was limited, and a cluster costs while it starts.

| Machines asked for | What happened |
|---|---|
| 300, 1-core | Up after 11 minutes. |
| The same, grown to 1,000 | Still starting after 23 minutes. No result. |
| 512, 1-core | Failed to start, after 15 minutes. No result. |
| 128, 2-core | Up after 5 minutes. |

For the last try we could have asked for 256. That would have shown no more machines than the 300 had, and might not have started in the time left. So we
kept the count of ranks and gave up the count of machines. The price is 32 ranks on two cores, eight times Tidewater's crowding. Past 256 machines a first packet
can be held up for seconds, and only the 300 tested that.

A second attempt went the same way. 300 were up after 11 minutes. 1,000, asked for at once, were refused after 20: no machines could be started then, and we
were to try later, with fewer. Machines had come up at about 29 a minute, and the two refusals came after 15 and 20 minutes, so we guessed that no more than about
380 could start in time, and asked for 360. They were up after 13 minutes.

The third attempt started 300 and added 240, 230 and 230, in 10 to 14 minutes each. That worked, but it cost twice as much machine time as the measuring did, and left 16 minutes for that.
Four of those went on a command that had not been rehearsed: it gave each host its own `--seconds`, and the launchers rightly refused to meet. Then we gave the machines up in the same
breath as we copied their logs, and host 0's were too large to come. That lost Halyard's rates under loss. Print the results first.

The second time, we lost the faults instead: they were set for fixed times, and [the command came after those had passed](scale-record.md#what-went-wrong-at-1000). Time each fault from the job's
own report of the first, which reaches every machine within 0.2 s. We did that on sixteen afterwards.

## Wrong guesses

- **That the number of machines was the risk.** The first runs never took over 1.7 s to start, and what broke was the number of ranks that join at once.
- **That start-up is therefore quick.** On later machines it [often was not](cold-start.md).
- **That a cut is an event.** On 1,000 machines it [spread over seconds](scale-record.md#a-cut-that-spread-slowly), and the rule for disputes blamed those that it reached first.
- **That a machine moves 130 MB/s.** The floor moved 170 on sixteen machines and under 100 on 128 of the same kind. With one rank a machine, Halyard fell from 273 steps
  a second to 105. A lock-step job waits for the slowest of more machines, and they may share a network; we did not separate the two. So no rate is projected from these.
- **That the kernel's short retransmit timeout would help Halyard** as it helps the floor, which it doubles at 1% loss. Halyard made 125 steps a second with it and 132
  without. See [late-fragments.md](late-fragments.md).

## The storm after a cut

At `0610f04`, 4,096 ranks on 128 machines never stepped again after 13 machines were cut off for 6 s. We ran it a second time, to sample each machine every
second, and it failed in the same way: 1,583 replacements on uncut machines the first time, and 1,635 the second. The samples are of the uncut machines:

| | UDP datagrams sent a second, median | Idle, median | Datagrams a second lost to full sockets, worst machine | Healthy ranks replaced so far |
|---|---|---|---|---|
| Stepping | 1,900 | 27% | 0 | 0 |
| During the cut | 4,000 | 70% | 0 | 0 |
| About 2 s after it healed | 21,000 | 20% | 700 | 35 |
| 8 s after | 25,000 | 1% | 14,000 | 160 |
| 20 s after | 23,000 | 1% | 14,000 | 935 |
| 29 s after | 22,000 | 0% | 19,000 | 1,594 |

So the 416 verdicts were spread calmly, and the 416 joins were not. A separate beat between pairs of machines, 20 times a second, was never silent for half a second
outside the faults themselves, so the network was there. Nearly all the false verdicts say "went silent". Each brings a verdict and a join that every rank must
hear of, which would explain why the storm does not die down. The ranks that waited in `halyard_recover` also used much of the processor.

Our guess is that heartbeats are lost among the news of the joins, and that a rank which is dropping datagrams still judges. It was not tested. The first cures that came to mind
were to pace a launcher's replacements, and to pass no verdict while one's own socket is overflowing.

### The cure that was tried

23,000 datagrams a second from 32 ranks is 720 each: every rank was sending news and acknowledgements along every edge at its fastest rate, once in 20 ms. So
commit `c7b83fa` makes three changes, which we did not separate:

- After ten quick flushes, a process [slows down](../src/membership/gossip_limiter.h) to one in 5 ms for each rank on its host. Hosts of up to four ranks are as they were.
- An edge gets at most four datagrams of facts at a time. Each join makes new edges, and each of those starts from the first fact.
- Asking after one rank's standing no longer searches the list of failures. A recovering thread did that for every failure, at every piece of news, under a lock
  that the watch needs.

In the simulator, 64 joins on hosts of 32 ranks drew 1,084 datagrams a second from each process with no pace, and 283 with it (the second on five hosts, the first on
eight). On one machine, with 768 ranks on six cores and 200 of them killed at once, one run each: 1.6 million datagrams and 8.0 s until the next step before, and 0.5 million
and 4.6 s after.

On 128 machines the cut that had failed twice then passed twice, with no false verdict; [scale-record.md](scale-record.md#the-cut-that-ended-the-job) has the times. Neither
of the first two ideas was built. The simulator had missed the storm because it charges nothing for a datagram, so its test now counts them.

## Knocking at every door

On 300 machines at `7e66b56`, 30 were cut off for 8 s. Every rank had its answer in time and no verdict was false, but the job did not step again until 93 s after the
cut had healed. The processors were idle. Two of the 30 machines stayed unreachable, one for most of that time, and nearly every other machine was trying to answer it.

A replacement knocked once at its watchers, and then at eight more ranks every 0.1 s, in order. So during the cut each of the 30 machines called on 20 strangers a
second, and never again on the six that it already had a way to. On this network each new pair of machines needs a tunnel. That those thousands of tunnels jammed the
two machines is our inference; we cannot see inside the network.

| Option | For | Against |
|---|---|---|
| Sweep every rank, as before | Finds a lone survivor of 4,096 in 51 s | 63 of 63 other hosts called on, in the simulator's test |
| Knock only at the watchers | No new pairs | Never joins if they have all gone |
| **The watchers, and one random host a second** | At most 12 hosts in that test | If only one of *n* hosts is left, it takes about *n* seconds to find |

Commit `1bd25ce` does the last, in jobs of over 32 hosts. The same cut was then made once more on the same machines, and the job was stepping 0.8 s after it had
healed. One run before and one after is thin evidence, and an earlier cut of 30, at `fbfca16`, had recovered in 6.9 s with the sweep. With 4,096 ranks on 360 machines, the job was stepping 1.7 s after the heal.

To try 400 joins at once on machines that the pace does not slow, we then cut off a third. There was no storm: the median machine sent at most 1,300 datagrams a
second and stayed over 90% idle, none was dropped, and no verdict was false. Stepping again took 17 s after the heal, of which some pairs of machines were still silent
for 12. A rank that is cut off still tries eight random hosts before it gives up, which may be why.

A rehearsal must leave nothing behind. [Our schedule of faults](scale-record.md#what-went-wrong-at-1000) had passed on 300 machines, and failed when they became the first of 1,000, because it read the rehearsal's log.

Slow starts, and an eviction during one, have [a file of their own](cold-start.md).
