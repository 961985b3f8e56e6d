# The fault campaigns

What `tests/faults/campaign.py` found. [docs/testing.md](../tests/README.md) describes the scenarios.

## With the stencil load, spares and checkpoints

**The latest two campaigns** had the same 18 runs, each on a machine of two cores: at `0df7022` with seeds from 700, and at `4a1f6fd` with seeds from 800. In each, 17 runs passed, with 852 and 851 faults, or 765 and 764
without hand-overs and lost spares. In each, one run failed on Answer, where two hosts had been lost 46 or 35 ms apart and every rank was told within 2.3 s, but of the second.
[That was the judge's mistake](checking-checkpoints.md#wrong-guesses). The mended judge finds no violation in those two runs' events, and they were not run again. The second campaign's faults hit 296 saves, 47 takeovers, 75 restores
and 15 rebuilds, and 40 were power losses. Its slowest answer took 2.56 s.

The rest of this section is older.

`campaign.py --parts spares --cores 14 --seed 300`, on the code at `cba90d3`, beside other work that kept the machine's load near 80. All 18 runs passed, with no
violation and no false failure. Most jobs had 14 ranks on 7 hosts, and 3 spares, all namespaces of one machine. Two earlier campaigns had seeds from 100: the first
[found a fault in the launcher](checking-checkpoints.md#what-it-found), and the second passed, with 787 faults. A later one at `f058e7e`, with seeds from 500, passed too, with 917.

"Running again" includes any second fault, and for `host-lost` the 10 s for which a job with no spare waits for one. A `hand-over` is counted for each rank that moves,
and `spares-lost` hits no rank. Without those two, there were 823 faults.

| Fault | Count | Slowest answer, s | Running again by, s |
|---|--:|--:|--:|
| drain | 33 |  |  |
| hand-over | 63 |  |  |
| host-0-lost | 33 | 2.336 | 3.073 |
| host-lost | 222 | 2.413 | 14.611 |
| host-lost-for-long | 1 | 2.202 | 20.112 |
| host-paused-for-long | 1 | 2.121 | 20.81 |
| kill | 49 | 0.039 | 3.79 |
| kill-in-recovery | 7 | 0.0 | 2.574 |
| kill-in-restore | 7 |  | 0.203 |
| kill-in-save | 7 | 0.026 | 0.143 |
| long-cut-pair | 1 | 2.406 | 23.38 |
| long-unrelated-pair | 1 |  |  |
| lost-before-the-verdict | 33 | 2.316 | 3.125 |
| lost-in-drain | 33 | 2.39 | 2.962 |
| lost-in-rebuild | 45 | 2.429 | 9.519 |
| lost-in-restore | 45 | 2.251 | 9.428 |
| lost-in-save | 33 | 2.387 | 2.917 |
| lost-in-takeover | 33 |  | 2.951 |
| pause-1.5s | 7 |  |  |
| pause-2.2s | 7 | 2.217 | 2.365 |
| pause-in-recovery | 7 | 0.0 | 3.58 |
| pause-in-save | 7 | 2.254 | 2.813 |
| paused-and-replaced | 33 | 2.34 | 2.893 |
| power-loss | 40 |  |  |
| preemption | 66 |  |  |
| quick-restart | 6 | 0.016 | 3.341 |
| spare-on-each-side | 33 | 2.562 | 3.126 |
| spares-lost | 33 |  |  |
| two-hosts-lost | 33 | 2.341 | 3.101 |
| all | 919 | | |

| With checkpoints | Count |
|---|--:|
| faults in rebuild | 19 |
| faults in restore | 75 |
| faults in save | 551 |
| faults in steps | 170 |
| faults in takeover | 56 |
| steps | 852,724 |
| restores that had to succeed | 674 |
| clean drains | 124 |
| apart checks | 231 |

## With the load of puts

It ran at commit `646d0bd`, with seeds from 1600, on 28 cores. There was no violation and no false failure. "Running
again" includes the time for which the fault itself, or a rank that computes, held the recovery up.

| Fault | Count | Slowest answer, s | Running again by, s |
|---|--:|--:|--:|
| brief-cut | 39 |  |  |
| cut-between-two | 39 | 2.48 | 3.593 |
| cut-in-recovery | 39 | 2.501 | 4.301 |
| cut-pair-all | 25 | 2.592 |  |
| cut-pair-data | 25 | 2.913 |  |
| cut-pair-large | 25 | 2.685 |  |
| deaf-host | 39 | 2.534 | 4.43 |
| even-split | 26 | 2.515 |  |
| half-deaf-host | 39 | 2.407 | 3.87 |
| held-frames | 39 | 2.421 | 8.168 |
| host-0-gone | 39 | 2.396 | 4.609 |
| host-gone | 40 | 2.38 | 4.754 |
| host-pause-1.5s | 24 |  |  |
| host-pause-2.2s | 18 | 2.308 | 2.985 |
| host-pause-4s | 21 | 2.36 | 4.675 |
| kill | 158 | 0.165 | 3.82 |
| kill-in-recovery | 49 | 0.157 | 2.665 |
| kill-storm | 39 | 0.499 | 2.366 |
| mute-host | 39 | 2.333 | 4.583 |
| overlapping-cut | 39 | 2.516 | 4.339 |
| pause-1.5s | 74 |  |  |
| pause-10s | 49 | 2.452 | 3.074 |
| pause-2.2s | 48 | 2.235 | 2.69 |
| pause-full-window | 51 | 2.386 | 3.142 |
| pause-in-recovery | 49 | 2.437 | 3.609 |
| pause-mid-copy | 50 | 2.379 | 2.879 |
| quick-restart | 49 | 0.124 | 3.405 |
| replaced-and-woken | 39 | 2.407 | 3.98 |
| silent-cut | 117 | 2.538 | 7.491 |
| all | 1,327 | | |

Most of these jobs had 8 to 16 ranks on 1 to 8 hosts.

Below, the three runs with no faults but loss, the link simulator and all fuzzers but that of datagrams are from `64f3c86`, which differs only in membership.

| Also | Result |
|---|---|
| 216 hosts of one rank each; most cuts and losses took 21 hosts | 16 of the faults above |
| No false verdict, with 64 ranks on 8 hosts | 725 s: computing 125, loss 120; dead paths, a saturated link, a full queue and busy cores 90 each; pauses of ranks and of hosts 60 each |
| 64 ranks under `drop=0.001,dup=0.001,jitter=2ms,reset=0.0001` | 102,935,513 puts, 1,512,770 of them 64 KiB strips |
| The same at 10% drop, for 30 s | 5,190,413 puts |
| 64 ranks on 8 hosts, 1% real loss, for 30 s | 2,634,208 puts, through 20,822 reset connections |
| A black-holed path, three times | The slowest steps took 20 ms each. |
| The link simulator | 100,000 seeds; as many in which quiets fail; and as many in which puts are halved too |
| libFuzzer on frames, handshakes, datagrams and the rendezvous | 10 minutes each |
| The stranger, with 4,000 silent connections at each TCP port of host 0 | The job ran on, and replaced a host meanwhile. |
