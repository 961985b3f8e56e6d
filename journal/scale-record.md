# Large jobs, run by run

This is the full record, with the commits and the runs that went wrong. [docs/scale.md](../docs/scale.md) has the summary.

Everything here was measured, unless it is called a projection. [performance.md](performance-record.md) has the small jobs, and says what the floor is.

**4,096 ranks have run on 1,000 machines.** They start in about 4 s, and make 61 steps a second with every byte checked. 4,000 make 1.02x of the floor's rate, with no loss and at 0.1%.
A kill, a pause, a cut of a tenth and the loss of host 0 were [each answered](#faults-under-full-load) within 2.5 s, with no false verdict. But 200 steps a second is far off on such machines,
and [a cut that is slow to spread](#a-cut-that-spread-slowly), or [only partial](#what-went-wrong-at-1000), costs healthy ranks.
The latest figures are from `64f3c86`. The library has had [one fix](membership-heartbeat-vector.md#a-host-whose-watchers-go-deaf) since, which acts only while a failure is suspected.

## One machine

4,096 processes on 28 cores, at commit `64f3c86`, each swapping 64 KiB strips with six neighbours and checking every byte. Each row is three
short runs. None had a wrong byte or a verdict.

    make install PREFIX=/tmp/halyard
    sudo bench/scale --halyard /tmp/halyard
    sudo bench/scale --halyard /tmp/halyard --drop 0.001 4096

| 4,096 ranks | Start, s | End, s | Steps/s | A rank's private MiB | A rank's descriptors |
|---|---|---|---|---|---|
| Target | under 15 | under 5 | | under 8 | under 100 |
| Shared memory | 2.3 to 3.5 | 1.4 to 2.4 | 21.3 to 29.8 | 0.77 | 32 |
| Shared memory, `drop=0.001` | 2.3 to 2.7 | 1.2 to 1.4 | 11.2 to 11.9 | 0.79 | 42 |
| TCP | 2.5 to 3.8 | 1.3 to 1.9 | 7.0 to 10.8 | 0.83 | 47 |
| TCP, `drop=0.001` | 2.5 to 2.7 | 1.3 to 1.5 | 9.5 to 11.1 | 0.84 | 51 |

Memory and descriptors are the most that any rank holds at the end of the run, not the peak. Smaller jobs ended with up to
51 descriptors. Impaired shared memory is slower because it carries frames, where clean shared memory stores directly.
Clean TCP's two slowest runs came first, and were slower than any with loss; we do not know why. On 32 cores, `9df24b6` made 11.0 to 12.4 there.

![Memory, descriptors, idle CPU and start-up from 64 to 4,096 ranks](../docs/scale-one-machine.png)

A rank's descriptors and idle CPU do not grow with the job. Its memory grows by about 50 bytes for each other rank. Start-up grows in step with the
number of processes that the machine must start. "Idle" is a job that swaps 8 bytes once a second; at this size it keeps 4 to 6 cores busy on shared
memory, and 6 to 10 on TCP.

**Against the floor.** On shared memory, `bench/halo.c --stamp --blocking --steps 50` made 48.2 to 52.8 steps a second in three runs, and
`floor --grid 16x16x16 --steps 50` made 36.6 to 42.1. The medians give 1.25x, against a target of 0.8x.

**One rank to all.** In [bench/fanout.c](../bench/fanout.c), rank 0 sends to the 4,095 others and each answers, under a limit of 1,024 descriptors.
A round takes 0.9 s on TCP and 0.4 s on shared memory, with every word right.

## Many machines

These are small virtual machines, whose traffic passes through a tunnel that uses their own cores. Speeds vary between runs, and processors by up to a
factor of two between machines, so compare only within a row. Halyard and the floor had the same grid and the same share of strips between machines. The
commands are in [performance.md](performance-record.md#sixteen-machines), and the runs in `bench/results/machines.jsonl`.

| Machines | Ranks | Commit | Loss | Halyard, steps/s | Floor | Of the floor (target 0.85x) | Halyard's p99; p99.9, ms | Start-up, s |
|---|---|---|---|---|---|---|---|---|
| 16, 2-core | 64 | `64f3c86` | none | 176, 198, 195 | 197, 207, 180; with BBR, 165 to 184 | 0.99x | 21 to 27; 48 to 110 | 0.1 |
| | | | 0.1% | 205, 196, 170 | 208, 198, 167 | 0.99x | 20 to 26; 40 to 78 | 0.1 to 0.2 |
| 300, 1-core | 1,200 | `64f3c86` | none | 87.6, 91.2, 93.3 | 82.2, 81.4, 86.4; with BBR, 75.6 | 1.11x | 52 to 54; 95 to 122 | 0.5 to 0.8 |
| | | | 0.1% | 83.5, 90.7, 88.5 | 84.2, 85.6, 79.9 | 1.05x | 55 to 71; 111 to 131 | 0.9 to 1.9 |
| | 1,296 | | none; 0.1% | 80.2; 71.9 | | | 52; 82, and 74; 114 | 0.8; 2.0 |
| **1,000, 1-core** | 4,000 | `64f3c86` | none | 78.0, 79.4, 82.5 | 77.7, 78.2, 78.9 | **1.02x** | 56 to 69; 111 to 169 | 3.2 to 3.6 |
| | | | 0.1% | 67.2, 73.0, 76.3 | 66.4, 71.7, 78.4 | **1.02x** | 72 to 79; 107 to 123 | 4.2 to 4.4 |
| | 4,096 | | none | 61.2, for 100 steps | | | 72; 118 | 4.0 |
| | | `9df24b6` | none | 43.2 | | | 68; 935 | 4.7 |
| | | | 0.1% | 39.0; and 40.2 for 87 s | | | 94 to 106; 617 to 717 | 5.2, 6.1 |

Halyard and the floor took turns, for 400 to 700 steps. The ratios are of the medians, and the floor's rate is that of its slowest machine. It used CUBIC, and under loss the short retransmit timeout too;
on 1,000 it was not tried with BBR this time. The 4,000 lay as `--grid 20x20x10 --block 2x2x1`. The 4,096 lay unevenly, as 16x16x16, which the floor cannot do; they wrote and checked every byte, as did the 1,296.

These are earlier commits, from before [the salvo](batched-sends.md). They ran on other machines, where the floor was slower too, so much of the rise in steps a second is not ours.
The last six rows have [halved strips](halved-strips.md).

| Machines | Ranks | Commit | Loss | Halyard, steps/s | Floor | Of the floor |
|---|---|---|---|---|---|---|
| 128, 2-core | 512 | `0610f04` | none | 63.2, 69.6 | 72.4, 67.8 | 0.95x |
| | 4,096 | | none | 19.6, 17.4 | 21.1, 22.5 | **0.847x** |
| | | | 0.1% | 18.5, 21.7 | 24.0, 22.1 | 0.87x |
| 300, 1-core | 1,200 | `7e66b56` | none | 51.6, 44.3, 65.9 | 59.2, 57.6 | 0.88x |
| | | `1bd25ce` | 0.1% | 67.2, 47.8, 50.9 | 56.4, 67.5, 76.8 | **0.75x** |
| | | `804e88f` | none | 52.9, 48.8, 51.3 | 60.5 | **0.847x** |
| 360, 1-core | 1,440 | `0252993` | none | 48.8 to 59.6, **and one failed** | 54.2 to 67.8 | 0.86x |
| | | `3c817a0` | 0.1% | 50.0, 57.6, **and one never began** | 44.8, 57.8, 60.6 | 0.93x |
| 1,000, 1-core | 4,000 | `337f265` | none | 55.5, 46.4, 43.3 | 48.9; with BBR, 41.0 and 52.1 | 0.95x |
| 16, 2-core | 64 | `9df24b6` | none | 211, 179, 168, 173 | 156 to 185; with BBR, 167 | 1.05x |
| | | | 0.1% | 163, 153, 165 | 157, 148, 180 | 1.04x |
| 300, 1-core | 1,200 | `8adeeb0` | none | 61.9, 64.4, 57.3 | 66.5, 65.6, 69.6; with BBR, 60.0 | 0.93x |
| | | | 0.1% | 63.4, 62.8, 59.6 | 69.3, 68.3, 68.4 | 0.92x |
| 1,000, 1-core | 4,000 | `9df24b6` | none | 49.2, 48.9, 48.9 | 59.8, 50.1; with BBR, 58.7 | **0.83x** |
| | | | 0.1% | 44.7, 43.5, 53.2 | 49.8, 56.0; with BBR, 47.8 | **0.846x** |

No run had a wrong byte. No rank ended with more than 1.1 MiB of private memory or 56 descriptors, or 1.9 MiB and 63 after faults.

![Halyard beside the floor on 16 to 1,000 machines](../docs/scale-machines.png)

### Start-up

This is from the last launcher's start until every rank has made a step. The target is under 30 s on 1,000 machines.

| Machines | Jobs | Under 5 s | The rest |
|---|---|---|---|
| 300 | 11 | 7 | 11.4, 13.1, 14.5 and 28.6 s |
| 360 | 30 | 27 | 11.9 s; **no step in 48 s**, when we ended it; and **an eviction**, 10 s in, which ended the job |
| 300, at `804e88f` | 4 | 4 | |
| **1,000**, at `337f265` | 5 | 5 | Six more started and ended well, but their times were lost. |
| 300, at `8adeeb0` and `9df24b6` | 9 | 9 | |
| **1,000**, at `9df24b6` | 11 | 5 | 5.1 to 6.1 s |
| 300, at `64f3c86` | 13 | 13 | |
| **1,000**, at `64f3c86` | 9 | 9 | Those that [our own mistake](#what-went-wrong-at-1000) kept from forming are not counted. |

On the first two, the floor was slow to start in the same way, four times, by 7 to 36 s, so the waits are probably the network's. The eviction was a false verdict.
[Its likely cause](cold-start.md) is mended in the simulator, but the later machines never held a way up for so long, so the cure has not been seen to work on real ones.
Fifteen of the 30 jobs ran [variants](counting-packets.md) that were not kept, and one of those also ended in an eviction, after it had started.

### 200 steps a second

It does not hold, though with one rank each, 300 machines came close. Each figure is one run. Other sets of sixteen have held it, with two ranks each and with compute too.

| Steps/s | Commit | One rank a machine | Two |
|---|---|---|---|
| 16 machines, no compute | `64f3c86` | 196, with 80% of steps late | 194 |
| 16 machines, 3 ms of compute | `64f3c86` | 195 | |
| 300 machines | `64f3c86` | 198, with 84% late | 134 |
| 1,000 machines | `9df24b6` | 123; the floor 54 | 74; the floor 79 |

### Faults under full load

The load is `halyard bench halo --restarts 100`, flat out, with every byte checked. Each cell gives the slowest rank's answer after the fault began (the target is under 3 s), and then the
time from the first answer until the job was stepping again. That includes waiting for the fault to end: a pause lasted 4 s, a cut 6 to 10 s or else about 22, and host 0 was started again after 3 to 4 s.

| Seconds | Commit | Killed process | Paused machine | Silent cut of a tenth | Loss of host 0 |
|---|---|---|---|---|---|
| 72 ranks, 16 machines | `612dd23` | 0.06; 0.7 | 2.2; 2.9 | 2.4; 4.8 | 2.5; 2.3 |
| 4,096 ranks, 128 machines | `0610f04` | 0.07; 1.8 | 2.4; 4.8 | 2.8; **never**, until [mended](#the-cut-that-ended-the-job) | 2.4; 3.6 |
| 1,296 ranks, 300 machines | `7e66b56` | 0.03; 1.7 | 2.3; 3.3 | 2.4; **100** | 2.5; 2.8 |
| The same, [mended](large-networks.md#knocking-at-every-door) | `1bd25ce` | | | 2.4; 8.0 | |
| The same, with a third cut off | `1bd25ce` | | | 2.6; 25 | |
| 1,296 ranks, 300 other machines | `804e88f` | 0.08; 1.5 | 2.3; 3.6 | 2.3; 8.1 | 2.4; 4.9 |
| 4,096 ranks, 360 machines | `3c817a0` | 0.13; 1.8 | 2.4; 3.5 | 2.6; 9.9 | 2.5; 3.3 |
| **4,096 ranks, 1,000 machines** | `337f265` | 0.2; 2.1 | 2.3; 3.9 | **[84 healthy ranks lost](#a-cut-that-spread-slowly)**; 24 | 2.4; 5.2 |
| The same at 0.1% loss, with the cut made in 0.34 s | `337f265` | | | 2.5; under 11.1 | |
| 72 ranks, 16 machines, 0.1% loss | `9df24b6` | 0.01; 0.8 | 2.3; 2.4 | 2.2; 20.9 | 2.2; 3.3 |
| 1,296 ranks, 300 machines, 0.1% loss | `9df24b6` | 0.1; 2.0 | 2.2; 3.8 | 2.4; 22.0 | 2.4; 4.7 |
| 72 ranks, 16 machines, 0.1% loss | `64f3c86` | 0.02; 0.9 | 2.3; 2.8 | 2.2; 21.0 | 2.3; 3.2 |
| 1,296 ranks, 300 machines | `64f3c86` | 0.05; 1.5 | 2.2; 3.3 | 2.2; 21.7 | 2.4; 3.5 |
| **4,096 ranks, 1,000 machines** | `64f3c86` | 0.2; 1.8 | 2.4; 3.8 | 2.4; 22.0 | 2.5; 5.4 |

But for the cells that say "never" and "84", exactly the faulted ranks were replaced, so no verdict was false. No byte was wrong. The row for 128 machines and the one for the cut made in 0.34 s have the slowest *machine's* first answer.
In the last five rows, each machine dropped packets by a rule of its own. All made the cut within 0.2 s, and it is timed from the first. It lasted 22 s, and the job was stepping 1.1 to 2.2 s after the heal. On sixteen it took one machine.
On 1,000, a loss of 0.1% was switched on between the cut and the loss of host 0, and the clocks agreed to about 0.1 s.

The earlier cuts of hundreds of machines took about 2 s to apply. So they are timed from when a separate beat across it stopped, which all such beats did within 0.4 s. Timed from
the order, the five cuts on 300 and 360 machines had their slowest answers after 3.0 to 3.2 s. An earlier cut on 300, at `fbfca16`, had it 3.3 s after the order.
So did one at `64f3c86`, which took 1 s to apply, was answered 2.3 s after the first beat stopped, and cost exactly its 120 ranks. On 1,000, such a cut has not been made again since the one below.

### A cut that spread slowly

On 1,000 machines the order to cut off 100 took 29 s to carry out. The separate beats across it stopped over 2.5 s, and the first evictions imply that it spread over at least 4.3 s. So some machines had
lost their neighbours among the 100 for longer than the timeout, while the rest still heard both. That is [a dispute](membership-heartbeat-vector.md#how-a-verdict-comes-about), and it costs one of its ends.
Besides the 400 ranks, 84 were replaced, on 24 machines:

- 78 were evicted, each in a dispute with one of the 100. From inside, such a cut cannot be told from one that will spread no further.
- **Six were falsely called silent.** The simulator has since shown [two defects](spreading-cut.md) that would do that, and both are mended. The cure has not met such a cut on real machines.

The job recovered, and no byte was wrong.

We then cut off the same 100 more sharply, with rules that dropped incoming packets, and that all the machines switched on within 0.34 s. That is a milder test: it lasted 8 s against about 22, in a job with no earlier
fault, which ended a second after it had recovered. Outside host 0, whose log was lost, exactly the 400 were replaced, and every machine had its first answer within 2.54 s of the first rule. The launchers had all
ended well 5.9 s after the heal.

### What went wrong at 1,000

Twice our own schedule for the faults failed. At `9df24b6` it had fixed times, which had passed when the command arrived, so the job ran for 87 s with no fault. That put host 0 out of step, and the next five jobs never formed.
Only host 0's logs were copied, so the floor's rates at that commit are host 0's, which in other large runs were 0 to 4% above the slowest machine's.

At `64f3c86` each machine took its times from the first failure in the job's log. But the first 300 still had the log of a rehearsal under the same name, so they played their whole part before the job began.
Host 0 was again out of step, and the jobs that followed never formed, until we began afresh. There was then no time to run 4,096 ranks at 0.1% loss, or any paced job.

That job met a fault that we had not planned: for 22 s, 700 machines dropped what came from a tenth, while the other 200 still heard it. Each such pair is [a dispute](membership-heartbeat-vector.md#how-a-verdict-comes-about).
394 of the tenth's 400 ranks were evicted, and **34 others**, on nine machines, each in a dispute with one of the tenth. Nobody was called silent, every rank had its answer within 2.3 s, no byte was wrong, and the job recovered.

### The cut that ended the job

With 4,096 ranks, 13 machines were cut off for 6 s. Their 416 ranks had their verdicts in time. When the cut healed and their replacements all joined at once,
every machine's cores filled with membership traffic, healthy ranks were taken for silent, and their replacements added to it. About 1,600 ranks were replaced on
machines that had not been cut, before a launcher ran out of restarts and ended the job with status 1. This happened in both of two runs.

Commit `c7b83fa` paces that traffic, and the same cut was then made twice more, on 128 other machines. Both times exactly the 416 ranks were replaced, no byte was
wrong, and the job was stepping again 8.1 and 7.8 s after the first answer. The slowest rank had its answer 2.64 and 2.74 s after a separate beat across the cut
first stopped. That is 3.03 and 3.10 s after the cut was ordered, which took 0.8 s to apply.

There were 16 ranks to a core. The pace does not apply to machines of four ranks or fewer, so we also cut a third of 300 such machines, and their 400 replacements raised no storm.
[journal/large-networks.md](large-networks.md) has the evidence.

## The network that Tidewater needs

This section is arithmetic, not measurement. Tidewater's job is 4,096 ranks at 200 steps a second, on up to 1,000 machines. Each strip of a step that leaves
a machine costs 64 KiB x 200 = 13.1 MB/s, out and in.

| Ranks on a machine | Machines | Strips that leave it | MB/s each way | Gbit/s |
|---|---|---|---|---|
| 1 | 4,096 | 6 | 79 | 0.6 |
| 2, side by side | 2,048 | 10 | 131 | 1.0 |
| **4, as 2x2x1** | 1,024 | 16 | **210** | **1.7** |
| 4, in a row | 1,024 | 18 | 236 | 1.9 |
| 4, at random | 1,024 | 24 | 315 | 2.5 |
| 5, as 2x2x1 and one more | 96 of the 1,000 | 20 | 262 | 2.1 |
| 8, as 2x2x2 | 512 | 24 | 315 | 2.5 |
| 32, as 4x4x2 | 128 | 64 | 839 | 6.7 |

In a large job, machines like ours move about 130 MB/s each way at most, and four ranks need 210, so bare sockets cannot reach 200 steps a second on them either. The floor's runs
above come to 170 to 210 MB/s a machine on 16 machines of two cores, 74 to 91 on 128, 61 to 91 on 300 and 360, and 43 to 83 on 1,000.

The job runs in lock-step, so on 1,000 machines those with five ranks set the pace. With the placement that `halyard_grid_propose` gives, each needs 2.1 Gbit/s
sustained, or 2.5 if Halyard makes 0.85x of the floor, and the network must carry 215 GB/s in all. That assumes that strips travel during the whole 5 ms. If they
must travel in the 2 ms that 3 ms of compute leaves, it is 5.2 Gbit/s, or 6.2. Each rank also needs most of a core. So our projection is a 10 Gbit/s port and a
core for each rank, with one to spare. We have not run on such a network.

## Advice that the manual once drew from these runs

On 125 machines, version 0.1 evicted a healthy machine every few minutes, because that network sometimes held the packets between two machines for 2 to 3.4 s. The cure was a longer `HALYARD_FAILURE_TIMEOUT`.
[Relays](relays.md) now carry such a pair.
