# What many machines showed

The figures are in [docs/scale.md](../docs/scale.md). This is how we came by them, and what went wrong.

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

## Wrong guesses

- **That the number of machines was the risk.** Start-up never took over 1.7 s. What broke was the number of ranks that join at once.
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

- After ten quick flushes, a process [slows down](../src/membership/pace.h) to one in 5 ms for each rank on its host. Hosts of up to four ranks are as they were.
- An edge gets at most four datagrams of facts at a time. Each join makes new edges, and each of those starts from the first fact.
- Asking after one rank's standing no longer searches the list of failures. A recovering thread did that for every failure, at every piece of news, under a lock
  that the watch needs.

In the simulator, 64 joins on hosts of 32 ranks drew 1,084 datagrams a second from each process with no pace, and 283 with it (the second on five hosts, the first on
eight). On one machine, with 768 ranks on six cores and 200 of them killed at once, one run each: 1.6 million datagrams and 8.0 s until the next step before, and 0.5 million
and 4.6 s after.

On 128 machines the cut that had failed twice then passed twice, with no false verdict; [scale.md](../docs/scale.md#the-cut-that-ended-the-job) has the times. Neither
of the first two ideas was built. The simulator had missed the storm because it charges nothing for a datagram, so its test now counts them.
