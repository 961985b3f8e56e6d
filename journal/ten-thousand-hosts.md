# Membership on 10,000 hosts

**Everything here is simulated.** The simulator runs the production protocol with 1 to 5 ms of delay, 0.1% loss and up to 20 ms of scheduling lag. It charges nothing for bytes or for
processor time, so its times hold only where a real machine can carry the traffic below. It leaves out the launchers, the rendezvous and the data path.

    membership_sim losses hosts=10000 lost=1 costs=1

## What it costs

Each host has four ranks, which exchange data with six other hosts. The figures are means for one process, so a host pays four times as much, and receives as much as it sends.
Each cell is one seed. Bytes leave out 25 of authentication and 28 of UDP and IP for each datagram.

| Hosts | 1,000 | 3,000 | 10,000 |
|---|--:|--:|--:|
| **Idle:** datagrams a second | 38 | 39 | 37 |
| kB a second | 4.2 | 4.2 | 4.1 |
| KiB of memory, with the simulator's share | 45 | 113 | 360 |
| **One host lost,** in the second second: datagrams | 72 | 221 | 574 |
| kB | 81 | 246 | 781 |
| In the third, with the verdict and a spare's joining: datagrams | 197 | 393 | 992 |
| kB | 140 | 398 | 1,291 |
| KiB of memory | 54 | 137 | 438 |
| Everyone has been told after, s | 2.32 | 2.36 | 2.31 |
| The spare's ranks are in after, s | 2.56 | 2.58 | 2.58 |
| **2% cut off at once,** in the second second: datagrams | 76 | 223 | 601 |
| kB | 89 | 247 | 810 |
| In the third, with the verdicts and spares joining: datagrams | 315 | 1,105 | not run |
| kB | 243 | 1,186 | not run |
| KiB of memory | 87 | 222 | not run |
| Everyone has been told after, s | 2.34 | 2.36 | 2.39 |
| Every spare's ranks are in after, s | 2.66 | 3.18 | not run |

No healthy rank was lost in any of these. The run with 200 of 10,000 hosts cut off had no spares, since it took a quarter of an hour without them. The table of endpoints is not counted
in the memory, because the simulated processes share one.

## What breaks first

**The traffic while replacements join, and then that of the heartbeat vector.** The idle cost is flat, the memory is small, and the time to a verdict hardly grows.

- During an alert every heartbeat carries a byte for each host. On 10,000 hosts that is eight datagrams where there was one, and each machine sends 2,300 datagrams and 25 Mbit a second.
  The job's total grows as the square of its size. One suspicion anywhere starts it, and a cut between two idle hosts keeps it on for good.
- While a replacement joins, each heartbeat also carries a bit for each rank, and that bitmap is sent again whenever it gains one. With 2% of the hosts joining, tripling the job
  multiplied the bytes by 4.9. At that rate 10,000 hosts would send about 7 MB a second from each process, or 220 Mbit/s and 20,000 datagrams a second from each machine. That is an extrapolation.
  A one-core machine could hardly do it, and [starved detectors have given false verdicts before](scale-record.md#the-cut-that-ended-the-job).

Neither was changed. The obvious cure for both is to gossip between hosts from one rank of each, which divides the traffic between machines by the ranks on a host. The vector could also
carry only the suspected hosts and a count of the rest.

## Takeovers on a network that is slow to open routes

A takeover changes who observes whom: the rings close over the lost host, and then open for the spare, whose every route is new. `contact=` holds the first packets of each new route for a random time up to
that limit, and `lag=` stands for a core that four busy ranks share. After the spares have joined, their data takes new routes too, and the run goes on until the slowest has opened and 3 s more.

| Hosts | Lost | A route takes up to, s | Lag, ms | Seeds | Healthy ranks lost | Slowest answer, s | All spares in after, at most, s |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 128 | 3 | 3 | 60 | 30 | 0 | 2.41 | 5.0 |
| 128 | 3 | 10 | 100 | 30 | 0 | 2.49 | 8.4 |
| 128 | 3, over 5 s | 3 | 20 | 25 | 0 | 2.59 | 6.2 |
| 1,000 | 1 | 5 | 60 | 2 | 0 | 2.45 | 4.0 |
| 1,000 | 20 | 5 | 60 | 2 | 0 | 2.42 | 5.0 |

Nobody was evicted, and nothing had to be changed for that. A simulated route stays open once it has opened, which is true only of one that is used every half minute.
