# The slowest steps

One step in a hundred takes over 90 ms at full size. We looked for our part in that on [64 crowded two-core machines](slowest-repair.md), with 256 ranks and a sealed, compressed wavefield. **We found none that we could measure, and changed nothing.**

| In turns, 12 rounds | Steps a second | Of the usual | p99, ms | A machine's packets in a step |
|---|--:|--:|--:|--:|
| As usual | 54 | | 76 | 86 |
| No heartbeats sent | 52 | 0.96 ± 0.13 | 79 | 77 |
| All ranks beat at the same moment | 54 | 1.00 ± 0.14 | 78 | 84 |
| Each heartbeat sent four times | 49 | 0.91 ± 0.10 | 84 | 99 |
| Bare sockets with 20 KiB, beside the same heartbeats | 65 | 1.19 ± 0.29 | 74 | 84 |

The floor's pointers made every wait of this run's job wake each 0.5 ms, which added 450 µs to a rank's step. The two runs without the floor had a p99 of 59 and 74 ms.

Bare sockets have the same p99, and so has the job with no heartbeats. In one run the median machine lost 9% of its time to other tenants, and the worst four 54% to 60%.
Three more copies of the heartbeats cost about 9%, so we put the heartbeats at 3% or less. A machine sends 150 a second, and its tunnel about twice as many packets for them.

| From 8 s of samples on four machines | Of one core | Longest unbroken run, ms |
|---|--:|--:|
| The four ranks | 15% to 36% | 2.5 to 8.5 |
| The tunnel, with the kernel's workers | 15% to 30% | 2.5 to 8 |
| The four failure detectors | 0.5% to 0.9% | 1 to 5 |
| The background threads | 0.5% at most | 1 |
| An ordinary launcher | 0.5% | |
| The leading launcher | 3.3% | under 3 |
| The kernel's own scan of memory | 0.7% to 1.2% | 4.5 to 8 |

A rank took at most about one page fault in 100 steps. Compression was forced on, so this says nothing of `auto`'s trials. Those are of 20 steps, and settle at one in 65,536 steps, or one in 1,024 while the pace keeps changing.

**The leading launcher is the one part that grows.** It works as much as a rank, though in small pieces, so it slows the job only if its host is the slowest already. On one busy machine it took 6% of a core with 64 idle hosts and 10% with 216, in 300 to 350 wake-ups a second.
At 216 about a third of that was the planner, which looks at every host each 25 ms for the sake of its deadlines. A planner that said when it was next due would save that, and was not built.
