# Performance, run by run

This is the full record, with the commits and the runs that went wrong. [docs/performance.md](../docs/performance.md) has the summary.

The number that matters is sustained, verified steps a second in a halo exchange. The *floor* is that exchange on bare `memcpy` and bare
sockets, with no promises. The *peers* are Open MPI 4.1.4, over UCX and over its own transports, and its OpenSHMEM, all tuned. Halyard runs
with its defaults, failure detection and authentication on. [scale.md](scale-record.md) has the large jobs.

## One machine

[The latest runs](#after-the-work-on-many-hosts) are further down. These are of commit `ddb06d7`, on 27 cores of a 32-core AMD EPYC virtual machine that ran nothing else. *First exchange* is `f3d302a`, the first
commit that ran the exchange. The systems took turns. Each cell is the median of six runs, with the range. No run failed or read a wrong word.

    git worktree add /tmp/first f3d302a && make -C /tmp/first install PREFIX=/tmp/earlier
    make install PREFIX=/tmp/halyard
    sudo bench/compare --halyard /tmp/halyard --earlier /tmp/earlier --runs 6 --save runs.jsonl

| Scenario | Unit | Halyard | First exchange | Floor | Best peer |
|---|---|---|---|---|---|
| shm | steps/s | 30,855 (29,400 to 31,120) | 29,345 (27,770 to 30,680) | 32,545 (31,190 to 33,660) | 29,560 (28,370 to 30,840) |
| shm-crowded | steps/s | 649 (538 to 693) | 416 (387 to 442) | 364 (360 to 376) | 528 (459 to 594) |
| tcp | steps/s | 3,487 (2,357 to 3,615) | 2,139 (2,031 to 2,210) | 2,332 (2,080 to 2,402) | 2,050 (1,926 to 2,064) |
| tcp-crowded | steps/s | 195 (192 to 208) | 126 (118 to 135) | 192 (185 to 197) | 155 (143 to 167) |
| tcp-cpu | CPU µs a step | 336 (326 to 348) | 708 (698 to 1,079) | 331 (328 to 331) | 499 (479 to 555) |
| strip-loss | steps/s | 2,190 (2,006 to 2,291) | 1,666 (1,529 to 1,743) | 725 (548 to 774) | 639 (608 to 684) |
| packet-loss | steps/s | 487 (467 to 516) | 526 (508 to 552) | 339 (319 to 356) | 316 (292 to 338) |
| shm-latency | µs | 0.29 (0.12 to 0.32) | 0.29 (0.12 to 0.31) |  | 0.35 (0.14 to 0.36) |
| shm-rate | M/s | 36.6 (35.6 to 43.7) | 20.8 (20.2 to 26.2) |  | 8.68 (8.41 to 9.86) |
| tcp-latency | µs | 8.22 (6.40 to 9.33) | 9.10 (7.12 to 9.73) |  | 7.70 (5.84 to 8.20) |
| tcp-rate | M/s | 3.12 (2.56 to 3.38) | 2.80 (2.64 to 2.86) |  | 0.14 (0.14 to 0.18) |
| start | s | 0.38 (0.35 to 0.40) | 0.39 (0.35 to 0.42) |  | 3.57 (3.50 to 4.07) |

There are 27 ranks; 216 in *crowded* and *start*; and two, with 8-byte puts, in *latency* and *rate*. tcp-cpu is paced at 200 steps a
second. The loss scenarios drop 1% of packets, at an MTU of 65,536 (strip) or 1,500 (packet). The strips are *stamped*: one word in each 4 KiB is
written and checked. [Dense strips](#dense-strips) are below.

Eleven of the twelve scenarios meet their targets, which are in brackets. More is better throughout.

| Scenario | Of the floor | Of the best peer | Of the first exchange |
|---|---|---|---|
| shm | 0.95x (0.9x) | 1.04x (1x) | 1.05x |
| shm-crowded | 1.79x (0.9x) | 1.23x (1x) | 1.56x |
| tcp | 1.50x (0.85x) | 1.70x (1x) | 1.63x |
| tcp-crowded | 1.02x (0.8x) | **1.26x (1.5x), missed by 16%** | 1.55x |
| tcp-cpu | 0.98x (0.8x) | 1.48x (1x) | 2.11x |
| strip-loss | 3.02x (2x) | 3.43x (2x) | 1.31x |
| packet-loss | 1.44x (1.2x) | 1.54x (1.2x) | 0.93x |
| shm-latency |  | 1.20x (1x) | 1.00x |
| shm-rate |  | 4.22x (2x) | 1.76x |
| tcp-latency |  | 0.94x (0.9x) | 1.11x |
| tcp-rate |  | 21.56x (10x) | 1.11x |
| start |  | 9.31x (5x) | 1.02x |

shm and both latencies meet a target by less than their runs vary, so another day may miss it. Two-rank figures fall into a fast and a slow group,
for most systems, probably by where the host puts their cores. Over TCP Halyard passes the floor because it
[stages large puts](fresh-strips.md#over-tcp-stage-every-large-put), which the floor does not. One tcp run of the six made only 2,357, and the
others 3,352 or more; we do not know why.

### Dense strips

A real program writes and reads every byte. These are the shm and tcp scenarios' commands with `--steps 3000` and without `--stamp`, at the same commits.
Each cell is the median of three runs, with the range. The best peer was MPI over UCX in both.

| Steps/s | Halyard | First exchange | Best peer | Of the best peer | Of the first exchange |
|---|---|---|---|---|---|
| shm | 5,183 (5,181 to 5,244) | 2,771 (2,721 to 2,794) | 2,387 (2,179 to 2,552) | 2.17x | 1.87x |
| tcp | 2,454 (2,419 to 2,513) | 1,630 (1,158 to 1,705) | 1,729 (1,596 to 1,732) | 1.42x | 1.50x |

[fresh-strips.md](fresh-strips.md) has the designs, and what they cost. They were fitted to this one kind of processor.

### Under load

Each is `halyard bench NAME -n 27` with `HALYARD_PATHS=tcp`, three times, at the same commits and on 27 cores. No byte was wrong.
[benchmarks.md](../docs/benchmarks.md) says what each does.

| Benchmark | Target | The runs | | First exchange |
|---|---|---|---|---|
| `halo --rate 200 --compute 3ms --seconds 10`, with `HALYARD_IMPAIR=drop=0.001` | Holds the rate | 200.0 steps/s in each | met | 199.9 or more |
| The same | Under 0.1% of steps late | 10, 61 and 75 of 2,003 | **missed in all three** | 58, 1,262, 42 |
| The same, four later runs on a quiet host | Under 0.1% of steps late | 0, 3, 0 and 0 of 2,003 | **missed in one** | |
| The same, on the first host, with all 32 cores | Under 0.1% of steps late | 0, 8 and 0 of 2,003 | **missed in one** | 58, 31, 14 |
| `progress` | A quiet does not wait for a target that computes | Medians of 63, 59, 65 µs; 65, 63, 91 when it waits | met | 104, 92, 107 µs |
| `overtake` | A small put behind 64 MiB takes under 0.1 of its time | Medians of 0.030, 0.035, 0.028; worst round 0.081 | met | Timed differently |
| `incast` | The hottest rank takes in 0.7x what one sender gives it | 0.96x, 0.99x, 1.41x | met | 0.65x, 0.64x, 0.68x |
| The same | Every sender moves each second | At least 3,714, 3,856, 3,828 strips | met | 2,320, 2,116, 2,225 |

This series and the dense one ran on a noisier machine. Its host kept the cores waiting for 13, 13 and 78 core-seconds in Halyard's three passes of
about 75 s, against 0.5 to 9 in each 215 s pass of the comparison. The 1.41x comes of a slow single sender in the third.

### The misses

- **tcp-crowded, by 16%.** The floor itself is only 1.24x the best peer here, so the target needs more than bare sockets give. The time appears to go in memory
  traffic: a strip crosses the bus five times. Seven ways to save calls, wake-ups and misses gained nothing. Streaming into the inbox saves one crossing and gave 17% with
  stamped strips, but nothing to a program that reads them, so it was not kept. [crowded-tcp.md](crowded-tcp.md) has those runs. Earlier attempts are in
  [retained-copy.md](retained-copy.md#the-depot), [who-runs-the-loop.md](who-runs-the-loop.md#when-the-lease-collapsed),
  [cold-caches.md](cold-caches.md) and [binding.md](binding.md).
- **Late steps, on a noisy host: 2.4% on 27 cores and 0.13% on 32, against 0.1%.** With 27 ranks computing on 27 cores, a repair must take a core from one of them, and a step has
  about 1 ms to spare. [The journal](late-fragments.md#a-loss-while-everyone-computes) has the designs. To see whether a late change was to blame, we then ran it
  in turn with `f8b0571` on 27 cores, on a quiet host (waits of 0.1 core-seconds a run at most). It had 0, 3, 0 and 0 late steps, or 0.04%, and the older commit 2, 8, 0
  and 0. So the host's noise is the likely cause, and even on a quiet one a run can miss.
- **packet-loss** meets its targets, but is 7% slower than the first exchange, which was ahead in all six turns. We have not found why. Mending
  [four kinds of stall](late-fragments.md#the-stalls-that-were-left) closed the like gap in strip-loss, and changed nothing at this MTU.

### Checked again

After the changes to [a step's sends](batched-sends.md) and to [full links](overload.md), we ran `64f3c86` in turn with `111ce04`, from before them, on another machine of the same kind.
Halyard's cells are medians of nine runs, made in three turns, and the others of three, with the ranges. The units are as above, and the targets are in brackets.
No run failed or read a wrong word.

| Scenario | `64f3c86` | `111ce04` | Floor | Best peer | Of the floor | Of the best peer |
|---|---|---|---|---|---|---|
| shm | 29,842 (28,803 to 31,838) | 29,380 (26,257 to 30,476) | 32,059 (31,367 to 34,000) | 29,445 (28,061 to 30,322) | 0.93x (0.9x) | 1.01x (1x) |
| shm-crowded | 623 (537 to 756) | 653 (589 to 719) | 352 (331 to 372) | 531 (486 to 596) | 1.77x (0.9x) | 1.17x (1x) |
| tcp | 3,348 (3,061 to 3,572) | 3,162 (3,037 to 3,494) | 2,563 (2,195 to 2,662) | 2,052 (2,030 to 2,067) | 1.31x (0.85x) | 1.63x (1x) |
| tcp-crowded | 193 (186 to 220) | 213 (190 to 218) | 191 (189 to 203) | 159 (143 to 159) | 1.01x (0.8x) | **1.22x (1.5x)** |
| tcp-cpu | 351 (339 to 401) | 360 (334 to 389) | 346 (340 to 353) | 500 (499 to 539) | 0.99x (0.8x) | 1.42x (1x) |
| strip-loss | 2,118 (1,906 to 2,167) | 2,164 (1,882 to 2,307) | 669 (619 to 727) | 581 (569 to 603) | 3.17x (2x) | 3.64x (2x) |
| packet-loss | 485 (433 to 534) | 458 (420 to 495) | 335 (314 to 366) | 327 (323 to 330) | 1.45x (1.2x) | 1.48x (1.2x) |
| shm-latency | 0.30 (0.14 to 0.32) | 0.32 (0.14 to 0.33) |  | 0.16 (0.15 to 0.32) |  | **0.55x (1x)** |
| shm-rate | 37.7 (34.5 to 44.8) | 39.5 (34.9 to 44.3) |  | 8.40 (8.39 to 8.73) |  | 4.49x (2x) |
| tcp-latency | 8.60 (6.46 to 8.91) | 6.58 (6.43 to 8.72) |  | 8.16 (6.01 to 8.46) |  | 0.95x (0.9x) |
| tcp-rate | 3.10 (2.93 to 3.50) | 2.93 (2.67 to 3.28) |  | 0.14 (0.14 to 0.17) |  | 21.97x (10x) |
| start | 0.40 (0.36 to 0.44) | 0.39 (0.33 to 0.44) |  | 3.73 (3.61 to 3.78) |  | 9.33x (5x) |

Ten of the twelve met their targets. **tcp-crowded missed by 19%, and shm-latency by 45%.** Each median lies within the other commit's range. The latencies go by which
group the runs fall in. In shm-latency, three of Halyard's nine were in the fast one, at 0.14, and two of the three of Open MPI's OpenSHMEM; the older commit missed too.
In tcp-latency three were, against the older commit's seven.

- **tcp-crowded may be slower.** It was behind the older commit in all three turns, by 9% over all, and so was shm-crowded, by 5%. In four more turns, on another machine, with eight runs each,
  tcp-crowded made 200 (192 to 208) against 206 (188 to 208), and shm-crowded 612 (566 to 629) against 593 (555 to 622). We did not look for a cause.
- **Late steps missed the target of 0.1% in one run of six:** 8, 0, 2, 1, 0 and 0 of 2,003, or 0.09%. The older commit had 0, 0, 0, 6, 0 and 0.
  Both held the rate. Dense strips and the other benchmarks under load were not run again.

Two earlier checks missed tcp-crowded too, at 1.29x and 1.31x the best peer. That of `9df24b6` also missed in shm (0.96x the best peer) and late steps (0.20%). That of `337f265`, on a slower machine, gave up to 28%
fewer steps a second than the first table, and missed in shm (0.896x the floor), late steps (0.19%) and one further run of tcp-latency (0.88x). In each, tcp was 1% to 7% slower than the commit that it was set against, and we found no cause.

### After the work on many hosts

Commit `d249335`, after [five causes of slowness](one-machine-losses.md) were removed. Later commits changed how verdicts take the lock, and were not timed. The systems took turns in three passes, with the commands of `bench/compare`.
Halyard and `c4cb0f9` ran twice in each pass, and the others once. The cells are medians and ranges, in the units above. No run failed or read a wrong word. Every run is in [bench/results/compare.jsonl](../bench/results/compare.jsonl).

| Scenario | Halyard | `c4cb0f9` | First exchange | Floor | Best peer |
|---|---|---|---|---|---|
| shm | 30,700 (30,000 to 32,900) | 30,200 (28,800 to 32,500) | 29,000 (27,700 to 29,700) | 33,000 (31,300 to 33,200) | 28,100 (28,000 to 29,400) |
| shm-crowded | 565 (531 to 625) | 588 (556 to 605) | 378 (372 to 405) | 354 (353 to 356) | 504 (502 to 506) |
| tcp | 3,300 (3,160 to 3,380) | 3,250 (3,200 to 3,420) | 2,050 (2,000 to 2,080) | 2,160 (1,920 to 2,170) | 1,920 (1,800 to 1,920) |
| tcp-crowded | 194 (187 to 214) | 199 (190 to 212) | 135 (132 to 136) | 192 (186 to 202) | 151 (145 to 161) |
| tcp-cpu | 393 (381 to 432) | 374 (371 to 424) | 760 (749 to 786) | 360 (345 to 379) | 535 (510 to 546) |
| strip-loss | 2,010 (1,870 to 2,140) | 2,030 (1,430 to 2,120) | 1,600 (1,380 to 1,600) | 753 (712 to 756) | 599 (539 to 620) |
| packet-loss | 454 (410 to 472) | 459 (443 to 463) | 488 (482 to 545) | 337 (271 to 351) | 316 (309 to 329) |
| shm-latency | 0.14 (0.14 to 0.33) | 0.22 (0.14 to 0.32) | 0.30 (0.29 to 0.31) |  | 0.31 (0.14 to 0.34) |
| shm-rate | 41.8 (34.2 to 42.8) | 39.9 (31.4 to 45.5) | 26.9 (26.8 to 27.8) |  | 8.0 (7.8 to 9.6) |
| tcp-latency | 7.5 (6.5 to 9.1) | 6.6 (6.4 to 8.9) | 9.4 (9.4 to 9.9) |  | 7.8 (5.9 to 7.9) |
| tcp-rate | 2.97 (2.62 to 3.14) | 3.12 (2.55 to 3.29) | 2.84 (2.27 to 2.84) |  | 0.14 (0.14 to 0.17) |
| start | 0.46 (0.44 to 0.48) | 0.41 (0.39 to 0.46) | 0.43 (0.42 to 0.44) |  | 3.92 (3.90 to 4.36) |

![Each scenario's runs](../docs/performance.png)

More is better in these ratios, and the targets are in brackets. The latencies still go by which group the runs fall in, so their ratios say little.

| Scenario | Of `c4cb0f9` | Of the first exchange | Of the floor | Of the best peer |
|---|---|---|---|---|
| shm | 1.02x | 1.06x | 0.93x (0.9x) | 1.10x (1x) |
| shm-crowded | 0.96x | 1.50x | 1.60x (0.9x) | 1.12x (1x) |
| tcp | 1.02x | 1.61x | 1.53x (0.85x) | 1.72x (1x) |
| tcp-crowded | 0.98x | 1.43x | 1.01x (0.8x) | **1.28x (1.5x)** |
| tcp-cpu | 0.95x | 1.93x | 0.92x (0.8x) | 1.36x (1x) |
| strip-loss | 0.99x | 1.26x | 2.67x (2x) | 3.36x (2x) |
| packet-loss | 0.99x | 0.93x | 1.35x (1.2x) | 1.44x (1.2x) |
| shm-latency | 1.55x | 2.16x |  | 2.23x (1x) |
| shm-rate | 1.05x | 1.55x |  | 5.20x (2x) |
| tcp-latency | 0.89x | 1.26x |  | 1.05x (0.9x) |
| tcp-rate | 0.95x | 1.04x |  | 20.84x (10x) |
| start | 0.90x | 0.94x |  | 8.51x (5x) |

The next runs write and check every byte. With 27 ranks they are `halyard bench halo -n 27 --steps 4000`, six times each. With 4,096 they are `--warmup 2 --steps 20` on all 32 cores, three times each, as are the dense scenarios.

| Steps/s | Halyard | `c4cb0f9` | First exchange | Best peer | Of `c4cb0f9` |
|---|---|---|---|---|---|
| `bench halo`, shared memory | 4,730 (4,160 to 5,920) | 4,700 (3,580 to 6,190) | 2,560 (2,350 to 2,920) |  | 1.01x |
| `bench halo`, TCP | 2,550 (2,520 to 2,710) | 2,670 (2,500 to 2,780) | 1,960 (1,900 to 2,160) |  | 0.96x |
| The shm scenario, [dense](#dense-strips) | 4,990 (4,050 to 5,880) | 4,820 (4,640 to 5,750) |  | 2,420 (2,230 to 2,660) | 1.04x |
| The tcp scenario, dense | 2,440 (2,420 to 2,480) | 2,540 (2,520 to 2,540) |  | 1,740 (1,630 to 1,780) | 0.96x |
| `bench halo`, 4,096 ranks, shared memory | 11.7 (11.6 to 12.2) | 14.4 (13.8 to 14.8) |  |  | 0.81x |
| The same, TCP | 5.5 (5.4 to 5.6) | 6.3 (6.0 to 6.5) |  |  | 0.87x |

- **tcp-crowded misses its target by 15%,** at the speed of bare sockets, for [the same reason](crowded-tcp.md) as before. No new design was tried.
- **4,096 ranks on one machine are 19% slower on shared memory, and 13% over TCP,** in their first twenty steps. The ranges do not overlap, and the cause is not traced. With 512 ranks on four busy cores over TCP, the two profiles have the same shape.
- **Starting 216 ranks takes about 0.05 s longer.** That is not traced either.
- tcp-cpu and tcp-rate are 5% behind, and dense strips over TCP and shm-crowded 4%. Only the dense tcp scenario is outside the older commit's range.

## Sixteen machines

Commit `64f3c86`, with 64 ranks on sixteen 2-core virtual machines. Their traffic passes through a tunnel that uses their own cores, with a round trip of
1 to 2 ms and an MTU of 60,000. Speeds vary between runs, and processors by up to a factor of two between machines. The systems took turns, in shuffled order, but for MPICH. Each cell is the
median of three runs, with the range, or else one run. Loss is of real packets. No run had a wrong byte or a verdict.

On each machine, with `JOB="-n 64 --hosts 16 --host-index $I --rendezvous host0:7000"`:

    floor --grid 4x4x4 --block 2x2x1 --hosts 'host%d' --host $I --steps 700
    halyard bench halo $JOB --grid 4x4x4 --warmup 50 --steps 700 --stamp
    halyard run $JOB -- ./halo-shmem --warmup 50 --steps 700 --stamp --blocking
    UCX_RNDV_THRESH=inf UCX_TCP_TX_SEG_SIZE=128k UCX_TCP_RX_SEG_SIZE=128k \
      timeout 11 halyard run $JOB -- ./halo-mpich --warmup 50 --steps 350 --stamp --yield

The last two are builds of [bench/halo.c](../bench/halo.c). MPICH prints its result and then does not exit. In all four, two strips in three leave their machine.

| Steps/s | No loss | 0.1% loss | 1% loss, at `9df24b6` and on other machines |
|---|---|---|---|
| **Halyard**, `bench halo --stamp` | 195 (176 to 198) | 196 (170 to 205) | 136 (111 to 141) |
| `bench halo`, writing and checking every byte | 167 | | |
| Halyard's OpenSHMEM, blocking puts | 193 (176 to 197) | | |
| **Floor**, kernel defaults (BBR) | 176 (165 to 184) | | |
| Floor, `--congestion cubic` | 197 (180 to 207) | | |
| The same, with `--rto-min-us 5000` | | 198 (167 to 208) | 148 (142 to 159) |
| **MPICH 4.0.2**, tuned | 80 | | |

| | Target | Measured | |
|---|---|---|---|
| No loss, of the floor at its best | 0.9x | 0.99x | met |
| The same, through OpenSHMEM's blocking puts | 0.9x | 0.98x | met |
| No loss, of MPICH | 1.8x | 2.44x | met |
| The same, through OpenSHMEM's blocking puts | 1.8x | 2.41x | met |
| No loss, bytes that Halyard sent twice | under 2% | under 0.01% | met |
| 1% loss, of the floor with a 5 ms retransmit timeout | 0.9x | 0.92x | met |
| 1% loss, neither with that timeout; at `4a67505`, and not run again | 1.5x | 1.92x | met |

The sixth is met by less than the runs vary. The bytes sent twice do not count TCP's own retransmissions.

Halyard's p99 was 20 to 27 ms with little or no loss. **At 1% it was 54 to 68 ms,** against about 32 for the floor with the short timeout. It had been 25 to 40 ms at `4a67505`; [later probing](cpu-limited-machines.md)
and [halved strips](halved-strips.md) each bought their speed with some of that. Before those two, Halyard made 0.80x to 0.96x of the floor on such machines, and the blocking puts 0.80x to 0.86x.

**Where the time goes.** The machines are half idle, but their processor time seems to be rationed, and the ranks share it with the tunnel, which charges by the packet. Halyard sends 13% fewer than the
floor, because halved strips draw few acknowledgements from TCP. That needs packets nearly as large as a strip, and bare sockets could do it too. At `9df24b6` a rank spent 248 µs on a step against the floor's 184, or 289 with
blocking puts, which must be copied. The halo object's [salvo](batched-sends.md) gained 12% on one set of sixteen, but on this one it was no faster than the blocking puts, which have none. [scale.md](scale-record.md) has these machines' paced runs and faults.

## Earlier versions on small machines

These are medians for versions that did not encrypt. Each machine had two cores and four ranks, and the runs took turns, so compare only within a column. The runs are in the pages [on 490](full-size.md) and [on fewer](step-at-size.md).

| Steps a second, unencrypted | 16 machines, 1% of packets lost | 216 | 490 | 490, 0.1% lost | 490, with 4,096 ranks |
|---|--:|--:|--:|--:|--:|
| **Halyard, a wavefield** | **148** | **155** | **78** | **81** | **64** |
| Bare sockets | 103 | 113 | 57 | 59 | 43 |
| Bare sockets with strips of 4 KiB | | 266 | 120 | | 104 |

In the last column a machine has eight or nine ranks, and one step in a hundred took over 93 ms.
