# Seeing small gains

## The problem

Real machines' rates [moved twofold in a quarter of an hour](step-at-size.md#a-quieter-216). Programs that took turns every ten seconds gave a wavefield 0.98 to 1.96 of the floor, so no gain of under a third could be seen. What is left to gain comes in pieces of 5% to 20%.

## The design

`halyard bench halo --variant` plays rounds, in which each variant has one turn of 25 timed steps, in an order that is drawn afresh.

- **A turn has untimed steps at both ends.** The first warm the caches and TCP's window, and let the slowest rank's pace cross the grid. The last keep a rank that has finished from leaving its core to one that is still timed.
- **The ratio is that of the summed times,** since stalls count in a job. A median of the rounds' ratios would hide them, and their geometric mean had about the same error on real machines. The interval comes from each round's departure from the ratio.
- **The floor moved into the benchmark,** and the separate program went. It gets its neighbours, its shared memory and its addresses from the job, so it has the library's placement by construction, on unequal hosts too.

| For what a process cannot change, such as a setting or the build | |
|---|---|
| A switch in the library for each | Test code in the product, and no way to compare builds |
| Stop the idle jobs with a signal | Their failure detectors would have to be off, which changes what is measured |
| Children that join through `halyard_init`'s callback | No ports are needed. But they have no launchers, and imitated hosts become one. |
| **Whole jobs side by side, whose ranks sleep on a pipe** | Chosen. Idle jobs go on sending heartbeats, which every variant pays for. |

Another build brings its launcher and library, but its ranks run the present benchmark. So all do the same work, and a release that knows nothing of turns can take them.

## The question for real machines

On 27 machines of two cores: how wide is the interval after a minute or two? Do two copies of one variant agree within it? What do the idle jobs cost? One machine cannot say, since its noise is not theirs.

Each machine had four ranks, and the library's paths were sealed by ipsec-mb. No byte was wrong. Traffic passed through tunnels, and one machine had about half the others' speed.

| Turns of 50, for 75 s: 20 rounds | Steps a second | Over the floor | p99, ms | A rank's µs for a step |
|---|--:|--:|--:|--:|
| A wavefield, compressed | 178 | 1.48 ± 0.13 | 24 | 682 |
| The same again | 184 | 1.54 ± 0.16 | 23 | 676 |
| The same at 48d5a931, unsealed | 189 | 1.58 ± 0.12 | 22 | 613 |
| Not compressed | 114 | 0.95 ± 0.08 | 34 | 651 |
| The floor, with CUBIC | 120 | | 31 | 294 |
| With BBR | 113 | 0.95 ± 0.09 | 35 | 340 |
| With 20 KiB | 292 | 2.44 ± 0.22 | 18 | 114 |
| With 4 KiB | 378 | 3.17 ± 0.32 | 16 | 81 |
| **Turns of 20, for 40 s: 59 rounds** | | | | |
| A wavefield, compressed | 189 | 1.54 ± 0.07 | 20 | 685 |
| The same again | 188 | 1.53 ± 0.08 | 20 | 688 |
| The floor | 123 | | 32 | 299 |

- **The two copies agreed,** at 0.96 ± 0.07 and 1.007 ± 0.035. So a minute shows a gain of 5%. Processor time repeats to 1%.
- **We began with turns of 50, and shorter ones were better.** From about as many timed steps their interval was half as wide. A turn's rate strays by a tenth at either length, so the number of rounds counts. The default is now 25.
- **A sleeping job is not free.** It took 4% of a core and 700 packets a second on an ordinary machine, and 12% and 2,400 on the first. The first run had five jobs and the second three, and their ratios agree.
- **Still open:** the small floors lead by more than [in separate runs](step-at-size.md#where-a-machines-time-goes), where they made 1.5 and 2 times the floor. These were other machines. But hosts that ration processor time may treat short turns differently, and we made no run with long ones.

In separate runs there, `halyard-seismic` made 148 steps a second, and its twin on MPICH 64, with the same checksum.
On 24 of the machines, with two hosts lost a minute apart and a slow one moved, 86% of 94 s was useful.

## Where things stood on one machine

These are of edc8a093, on quiet virtual machines with 32 EPYC cores, with turns of 25 to 200. We looked at the processor of only the second, a Zen 3. They are the start for work on the step.

| Over TCP | Unsealed | Sealed |
|---|--:|--:|
| 27 ranks on eight cores, stamped, over the floor with CUBIC | 1.04 ± 0.05 | 0.56 ± 0.02 |
| The same over the floor with BBR; on the second machine | 0.84 ± 0.04; 0.92 ± 0.02 | 0.45 ± 0.01; 0.53 ± 0.01 |
| 27 ranks on 32 cores, over the floor with CUBIC; with BBR | 1.47 ± 0.27; 1.49 ± 0.26 | 0.74 ± 0.05; 0.75 ± 0.04 |
| 216 ranks, a wavefield: compression on over off | 0.44 ± 0.01 | 0.60 ± 0.02 |
| The grid object over the best of 14 ways of its peers, in four rounds | 1.18 (1.12 to 1.32) | 0.55 (0.54 to 0.57) |

**The lead over the floor depends on the floor's congestion control, and on idle cores.** On crowded cores BBR makes the floor 1.24 times as fast as CUBIC or Reno, with a fifth less processor time, since [the others were paced by mistake](calls-and-wake-ups.md#the-floor-was-too-slow). The library uses Reno there.
With a core for each rank the three are level, and the library leads a floor that sleeps, for the same processor time. With ranks bound to cores, it made 1.54 ± 0.10 of that floor, and 1.22 ± 0.08 of one that spins.

Sealing nearly halved the raw rate there. On a busy Zen 5, the grid object kept 0.86 of it in a single run. [The cost depends on the processor](sealed-paths.md#what-it-costs).

A host with four ranks on one core and 16 raw strips to send made 77 system calls in a step with encryption, and 58 with only a checksum. With 12 compressed strips it made 65 and 117, and the floor 33.
Nearly all the difference between those runs is in yields and polls, so one run says little.

The prototype of `peers.c` assumed that MPICH matches two edges to one neighbour in reverse order. Version 5.0.2 then gave wrong cells, so the program now asks which message comes where.
