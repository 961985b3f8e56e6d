# When to compress

## The problem

`HALYARD_COMPRESS=auto` must compress only where that makes steps faster. On sixteen small machines compression gains 1.6x. Over loopback it halves the rate. The library
cannot tell the two apart by their addresses.

## Options

| | Why not |
|---|---|
| Each edge decides from its round trip or bandwidth | On the test machines the network is itself a process that shares the cores, so no figure for the link says what fewer bytes would gain. |
| Each rank compresses if it waits for longer than the codec takes | In lock-step every rank but the slowest waits, whether for the network or for a neighbour's arithmetic. |
| Each rank times both ways by itself | One rank's change has no effect on its own pace, which the slowest link sets. And one rank that wrongly stops slows all. |
| An allreduce of the timings | A dozen round trips in the middle of a 5 ms schedule, at 1,000 hosts. |
| **All ranks time both ways at the same step numbers, and gossip the results in their strips' headers** | |

Only the last was built; the others fail on the reasoning given. Ranks merge what they hear by taking maxima, so they converge in any order, and a job whose diameter is longer than an epoch still agrees in the end.

## Details that mattered

- **The cost of a step is its period plus its time in the exchange.** A program that paces itself at 200 Hz has the same period both ways.
- **No periodic trials.** Where raw strips cannot hold 200 Hz, each trial would make about 90 steps late, by our estimate. So the gap between trials grows eightfold, and a change in the cost of the
  way in use, which is free to measure, brings one forward.
- **One stall must not decide.** Single steps on those machines take up to four times the mean. The two longest are dropped, a narrow win must be repeated, and every change is checked again 256 steps later.
  In `tests/halo/policy_test.cc`, with each step's time varying by 50%, 40 runs spend over 94% of their steps on the better way.
- **Noise is the sender's own affair.** A section that shrinks by under a tenth is sent raw for 64 strips, then 256, up to 4,096. At first one such strip was enough, and a single
  jump in the data cost 64 raw strips. We saw it on 125 machines, where `auto` had a ratio of 2.5 over 700 steps against 2.9 for `on`: the benchmark's wave starts afresh after its warm-up. A section that has shrunk now has sixteen strips to recover.

## What it costs

27 ranks on one quiet 32-core machine. "Hosts" are nine launchers that talk over loopback, where the processors are the limit. Steps a second, as medians with the range.

| Random data, 4,000 steps or more, six runs in turn | c4cb0f9 | d506740 | |
|---|---|---|--:|
| Shared memory | 5,850 (5,430 to 5,980) | 5,800 (4,930 to 6,640) | -1% |
| TCP on one host | 2,750 (2,530 to 2,800) | 2,610 (2,550 to 2,770) | -5% |
| The same, on edges with no type | 2,720 (2,570 to 2,800) | 2,730 (2,600 to 2,780) | 0% |
| Hosts | 2,520 (2,240 to 2,790) | 2,380 (2,270 to 2,570) | -6% |
| The same, on edges with no type | 2,420 (2,260 to 2,560) | 2,500 (2,370 to 2,840) | +4% |

| Hosts, e3a9633, three runs | `off` | `auto` | `on` |
|---|---|---|---|
| `--data wave`, 4,000 steps | 2,370 (2,300 to 2,420) | 2,290 (2,110 to 2,390) | 631 (624 to 673) |
| `halyard-seismic`, 2,000 steps | 549 (492 to 598) | 507 (364 to 546) | 234 (226 to 243) |

The aim was 3%. The medians miss it by up to 5 points, and most ranges overlap. `auto` chooses rightly, but where a compressed step costs three raw ones, its first two trials cost about a hundred steps' time. That is fixed, so
it fades in a real run. We kept the second trial because a wrong `off` costs a third of the speed on the main job. Nothing is compressed on one host, so the 5% there is either noise or the strips' 64-byte header. We did not find out which.

## Starting with compression off

Commit df4d99a starts raw, so a job that is limited by its processors pays for one trial and not two. On sixteen machines at 1% loss it made 146 (127 to 151) steps a second, against 150 (148 to 151).
On one machine, in three runs each, random data made 2,380 (2,280 to 2,450) against 2,370 (2,230 to 2,630), and the solver 439 (399 to 484) against 478 (422 to 570). The solver with `off` ranged from 338 to 616 in the
same series, and an earlier series was spoilt by other tenants. So neither start showed a gain, and we kept the one that suits the main job.

## Ending a lost trial early

The aim became 0.98 of `off` on a fast link. A job that is sending raw strips now ends a trial after six measured steps if compression is losing decisively. Such a trial costs 14 slow steps and not 28.

| The trial ends if, of six steps | |
|---|---|
| The shortest has lost | It never fired where ranks share a core, probably since their steps are short and long in turn. |
| **The mean without the two longest has lost** | In the noisy simulation, a job whose network has just become slow compresses 92% of its steps, against 95% with whole trials. |

A run of 4,000 steps after its warm-up now compresses 36 and not 64. Each costs about 2.5 raw ones, which by calculation leaves 0.987 in place of 0.977. Our machines are too noisy to confirm a hundredth:

| `--data wave`, steps a second | `off` | `auto` | |
|---|---|---|--:|
| Nine hosts on 27 cores, nine runs: 64 KiB, 4,000 steps | 2,040 (1,340 to 2,340) | 2,060 (1,110 to 2,330) | 1.01 |
| 4 KiB, 12,000 steps | 8,760 (5,740 to 10,270) | 10,070 (8,930 to 10,650) | 1.15 |
| 4 KiB, 4,000 steps, six runs with the first rule | 10,150 (8,970 to 10,490) | 9,040 (8,280 to 10,950) | 0.89 |
| Four hosts on four cores, twelve runs: 64 KiB, 4,000 steps | 2,060 (1,610 to 2,210) | 1,970 (1,690 to 2,200) | 0.96 |
| 4 KiB, 12,000 steps | 8,060 (5,460 to 8,770) | 8,480 (5,930 to 8,920) | 1.05 |

With 4 KiB strips a trial lasts only 2 ms, and some runs chose wrongly until the next, 256 steps later.
