# Telling a slow machine from uneven work

## The problem

128 machines made about 100 steps a second, while the same machines in jobs of sixteen made 109 to 147. A spare can cure that, but only if the machine is to blame.
[`halyard top`](late-rank.md) names the rank that waits least. A host with twice the work looks exactly the same there.

## What counts as slow

Each launcher measures its host's load every 3 s. A host is a candidate for a move if all of these held in six of the last seven windows.

| | |
|---|---|
| It holds the job back | Its busiest rank is out of the library's waits 1.25 times as long as a typical host's, and for at least a tenth more of all the time. |
| Its ranks want the processor | They do not mostly sleep, or wait for files. |
| Its machine is slow | It delivers at most 75% of a typical host's speed. |

*Typical* is the median of the [keepers](../docs/launcher-rules.md#how-the-launchers-agree), which always report. In a job of over 32 hosts the others report only while their machines are
slow, and if dozens are, they watch for only part of the time.

So a host that merely has more work stays, and so do hosts that are all equally slow, and a slow machine that keeps up.

A machine's delivered speed is its processor's speed, from timing a fixed calculation, times the share of the processor time that the ranks wanted and got.
That notices other programs on the same cores, a CPU quota, too few cores, time stolen by a hypervisor, stop signals and a lower clock rate.
It does not notice slow memory, a slow disk or a slow network link, nor one slow core among many. For those, use `halyard drain`.

The slow machine becomes a spare of last resort. It takes over from a lost host if no other spare can, and never from a slow one. So moves leave as many spares for failures as there were.

The measuring is done by the launcher, from `/proc` and the ranks' status pages. The calculation takes about 0.1% of one core.

## Options

These were compared on paper. Only the last was built.

| Evidence that the machine is slow | Why not |
|---|---|
| The host waits least | So does a host with more work. |
| It has become slower than it was | A wave front arrives too. It also misses a machine that was always slow. |
| Move it, and see whether that helped | Every uneven job would spend a spare and a recovery to find out. |
| Its ranks use no more processor time than the others', yet are busy for longer | Waits spin for up to 2 ms, which inflates the others' time. Leaving that out would put a system call on the fast path. |
| Its threads wait for a core | With four ranks on two cores they always do, and more so on a host with more work. |
| **Processor time that was denied for reasons outside the job, and a timed calculation** | Chosen. Neither depends on how much work the ranks have. |

The kernel gives each thread's time spent runnable. That counts against the machine only up to what other programs used on the same cores, or beyond what the job's own threads
would cause on a typical host. The calculation is a chain of dependent multiplications, because one that fills the core would slow down whenever a rank ran on the core's other hardware thread.

## Wrong guesses

- That comparing each host's ratio of waiting to running with the median would do. Worked through for four ranks on two cores with short steps, a host with more work comes to 1.33 times the median, and a slow one to as little as 1.25.
- That the ranks' share of busy time could stand in for the host's. When the exchange itself uses the processor, each rank is out of its waits for half the time while the machine is saturated.

## Numbers

`halyard-seismic` on 15 virtual machines of two cores and one spare, with blocks of 64x64x64 cells. The rate is one rank's writes a second, from `halyard top`. Each row is a single run.

| | Before | While slow | Afterwards | |
|---|--:|--:|--:|---|
| 60 ranks; four busy loops start on one host | 310 | 213 | 300 | Its machine was rated at 34%. The job had recovered on the spare 17.8 s after the loops began, and repeated no step. |
| 60 ranks; one host's ranks are confined to one core | 330 | 305 | | Nothing was moved in 40 s. The job lost only 7%, so the host was probably not holding it back by enough. |
| 32 ranks, so that two hosts have three and the rest two | | | | Nothing was moved in 45 s. |

On a shared machine whose other work took about 40% of every core, one run with the busy loops moved nothing in 38 s. Every host was slow there, and the loaded one was probably not slow enough beside them.

## A rank that is stopped while it waits

`spares.SlowHosts` failed under ThreadSanitizer, twice in two runs. A rank that is stopped inside a wait counts that time as waiting, so its host looked no busier than the rest, although all were waiting for it. A host
now counts as busy for at least as long as its ranks are stopped. The test then passed three times in three.

## Moving only when it pays

On 216 machines, whose speeds differed twofold and changed from minute to minute, two hosts were moved for no gain. By reading, the rule had three holes. It compared a host only with others under 75% of the
typical speed, so one at 74% went while one at 76% stayed. It knew nothing of what a restart costs. And while the other hosts' watch was skipped, a slow keeper seemed to be the only slow host.

Now the expected gain is the distance to the slowest machine that would remain, and one that has not reported is taken to be at 75%. The move is made once the job has lost three times a restart for want of it,
which is the ski renter's rule with a margin. The job's own pace then judges it. Every keeper keeps that account, since the coordinator may be moved itself.

This is a model, and no real machines. Speeds are drawn from 0.5 to 1, most near the middle. There are ten spares, a move costs 2.5 s, and a job lasts an hour. Each cell has the hosts moved, and the steps against a job that moves nothing, as the mean of 20 seeds.

| Hosts | A speed lasts | Before | Now | Now, if 10% of gain were enough |
|--:|---|---|---|---|
| 216 | 1 min | 9.2; 0.995 | 0; 1.000 | 0.4; 1.000 |
| 216 | 5 min | 9.7; 0.999 | 0; 1.000 | 6.8; 1.005 |
| 216 | 1 h | 9.8; 1.037 | 0; 1.000 | 4.5; 1.020 |
| 64 | 1 h | 4.8; 1.072 | 0; 1.000 | 0.6; 1.013 |
| 16 | 1 min | 10.0; 1.003 | 2.4; 1.002 | 3.8; 1.003 |
| 216, and one falls to 0.3 after 10 min | 5 min | 9.9; 1.21 | 1.0; 1.54 | 7.4; 1.55 |
| 64, likewise | 1 min | 10.0; 1.11 | 1.0; 1.58 | 1.9; 1.59 |

So the old rule had often spent its spares when one was really needed. **The new one gives up 4 to 7% where speeds differ and last.** A bar of 10% won back a fifth to a half of that, but so small a gain cannot be told from chance afterwards.

With real processes, two of 40 hosts were stopped for nine tenths of the time, the coordinator among them. Both moved in one restart after 23 s, and the next coordinator reported a gain of 510%. Where the stops followed the rank
to its spare, one move was made, it was reported as vain, and no other came in 90 s. Each is a single run.

**A host behind a relay** is moved by the same account. Its expected gain is the pace before the cut over the pace now, so a job that has been relayed from its start is never moved. With no spare it is not either, since guests would probably cost more than the relay.

## A move that threw the work away

On 294 real machines, `halyard-seismic --no-checkpoints` had a host at 44% of the typical speed. The launchers asked for a save, which never came, and after a minute they moved the host anyway. That cost 10,812 steps, and gained nothing:
the job made 98 steps a second before, and 91 after. The minute was meant for a host that must leave. A slow host's move now waits for the save without a deadline (`record.unsaved`). We first took it from guests too, but then a group that makes no steps keeps them on crowded hosts for good, which `moves.SlowGroups` refuses.
