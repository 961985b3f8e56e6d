# Control traffic on 10,000 hosts

The first sections are of version 0.1, when replacements joined a running job. [What was then changed](#with-incarnations) comes last.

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

## With incarnations

The goal was that an ordinary host's control traffic grows no faster than the logarithm of the job, at rest or in a failure, and that a keeper's stays under 10 Mbit/s. Joining had gone, and with it the largest item above.
Each cell below is one seed, with four ranks on each host.

### The ranks' detector: a sample of voters

The heartbeat vector served two ends. It showed that a majority is alive, and that nobody else hears the suspect. Only the first needs many hosts, and a sample will do for it.

| Option | |
|---|---|
| Gossip from one rank of each host | On paper only. It divides by four, and still grows with the job. |
| The suspects, and a count of the rest | On paper only. Counts cannot be merged by gossip without counting a host twice, so it needs a tree, which the failure may have cut. |
| Leave the majority to the launchers | The 3 s must hold under `mpirun` too. |
| **127 voters, evenly spread, and any other host only while somebody asks about it** | Chosen. Jobs of up to 127 hosts gave the same output as before on 1,000 seeds. |

A process asks about the host of each peer that it suspects. A new question is passed on at once, as a new alert is. A report shows that its reporter was alive, so nobody need ask about reporters. The bitmap that confirms a verdict has a bit for each voter.

| Hosts | 100 | 1,000 | 3,000 | 10,000 |
|---|--:|--:|--:|--:|
| kB that a process sends in the second second after one host is lost: before | 23 | 159 | 478 | not run |
| After | 23 | 26 | not run | 26 |
| kbit that a host sends to others, with headers: at rest | 142 | 148 | | 144 |
| In the second with the verdict | 910 | 1,058 | | 1,102 |
| The same, if programs exit within 0.1 s of their error (`exit=100`) | 1,265 | 2,358 | | 2,800 |
| The busiest host in that run | 2,063 | 4,661 | | 6,010 |
| Everyone has been told after, s | 2.35 | 2.34 | | 2.36 |

`membership_sim losses hosts=N costs=1` repeats it. For 10,000 hosts it needs about 16 GB and hours, so that column came from a copy in which the processes share their tables of hosts, and `one_side.h` does not judge.
`membership_sim sampled` plays 18 of the scenarios on 254 hosts. Its first 52 seeds passed.

What it costs, in jobs of over 127 hosts:

- The majority is that of the sample. Two fifths of the hosts, lost at random, hold it about once in a hundred times. Once every voter's ranks have exited, nobody has a majority, so a healthy group that is left can end at its first short pause. We had let such groups go on, until a second reader showed two sides going on that way, with five voters and `splits 121`.
- The same reader, with five voters and 6,000 seeds of `splits`, found two more ways to two sides: a rank that was no voter could name the rival that breaks a tie, and exits kept their votes when no voter was left. Both are cured. So is [a third](bugs/acts-after-it-is-written-off.md). `membership_sim few-voters` now plays `splits` with five voters, in the suite too.
- Two cures for the group with no voter were worked out on paper, and neither was built. Its observers could stand for the majority during an alert too. But nobody can give a verdict there, so a rank that waits for a stopped one would get its error only as
  the leases ran out, ring by ring. Or a second sample could take over once all the first one's ranks have stopped. That looks safe, but every vector and bitmap must then say which sample it is of, and it does nothing after a voter has gone silent, which is the usual reason for so many exits.
- The voters were first at a fixed stride. A second reader saw that on 381 hosts that were dealt to three zones in turn, one zone held them all. Each is now drawn from its own run of hosts.
- No silent process is written off, since that proof takes word of every host. So losses add up, and the alert stays on. Only a job without `--restarts` lives long enough to notice.
- The traffic grows with the number of hosts that are *lost*. With 2% lost, a host sent 1.3 Mbit in the second second on 1,000 hosts, and 3.9 on 10,000.
- Each exit is a verdict that is gossiped to all. A program that lingers after its error hears of many, at the rate that the gossip limiter allows, until its launcher ends it.

### The record: one report for many hosts

`record_sim traffic N` meters the busiest second of any host of each kind, in either direction, with a packet's headers for each message. The figures are kbit.

| Hosts | 100 | 1,000 | 10,000 | 10,000 before |
|---|--:|--:|--:|--:|
| An ordinary host, at rest; in a restart | 9; 24 | 9; 24 | 2; 24 | 2; 24 |
| A keeper, at rest | 56 | 346 | 778 | 1,480 |
| A keeper, in a save; in a restart | 124; 182 | 750; 1,002 | 2,105; 6,955 | 9,599; 14,206 |
| The leader, at rest | 197 | 571 | 1,206 | 1,240 |
| The leader, in a save | 604 | 1,841 | 6,269 | 65,211 |
| The leader, after a lost host; after a lost leader | 715; 1,557 | 1,601; 1,760 | 6,198; 8,073 | 88,847; 105,349 |

We had expected the couriers to be enough, since an unchanged call costs 13 bytes. But in a save or a restart every report changes several times, and the leader took 10 Mbit in a second on 1,000 hosts already.

| Change | Gain on 10,000 hosts |
|---|---|
| A courier sorts the new reports, and sends each different one once, as a patch to the one before. A new leader waits one report interval before it summons anyone. | The leader, from 105 to 8.6 Mbit |
| Hosts draw their two couriers at random. They had taken adjacent keepers and skipped the leader, so those after the leader had its share too. | The busiest keeper, from 12.6 to 6.6 Mbit |

A general compressor would have been one more dependency, and was not tried. The leader's load is still proportional to the job, so it would pass 10 Mbit/s at about 12,000 hosts.

### What still grows with the job

Both are by calculation, and have since been cured: [the first](table-of-endpoints.md), and the second in the next section.

- **The table of endpoints** goes down a tree at each start, at about 30 bytes a rank. With 40,000 ranks a host takes 1.2 MB once, and a quarter of the hosts pass on four copies. Not to send it again, ranks would have to take their earlier ports,
  hosts would keep the pids and socket names to themselves, and the gather would send only the parts that have changed, with a digest. Errors could then no longer name another host's pid. On 1,000 real machines the table and the new processes together took 0.08 to 0.22 s.
- **The roster** goes from the hub to every founder, once in a job, at 58 bytes a host. On 10,000 hosts that is 5.8 GB, and nearly a minute at the hub's pace. It needs a tree before a job of that size can start in the default time.

### Heads for the roster

[A tree of four children](table-of-endpoints.md#a-tree-for-the-roster-which-was-not-merged) has seven levels on 10,000 hosts, and each needs new routes, which can take 3 s. So there is one level: the hub serves 100 *heads* first, and each of those serves 99 others.
The hub goes on to whoever has not hung up, so a lost head needs no timeout. Jobs of up to 1,024 hosts have no heads, since the hub alone is quicker there than a slow route.

`FirstStarts` in `mesh_test` runs the real hub against a model of its pace, links of 1 Gbit/s, and routes that open within 3 s. It counts from the launch, so 3 s of each figure is the first call.

| Until all 10,000 hosts have the roster | s |
|---|--:|
| With no heads | 53 |
| With heads | 7.1 |
| With four of those lost | 8.5 |

A founder must now take calls before it has the roster. A call used to make it a latecomer after 2 s, which a keeper then sends the whole record. With heads it waits for as long as its hub is there.

The model charges no processor time, and ends at the roster: the table of endpoints follows, down a tree with new routes of its own. Real meetings with heads have run with 256 hosts in one process, and never with whole launchers.

### What was not deleted

We looked for parts of the detector that had only served recovery in place, and found none of any size. The proof that a lease has run out, the votes of ranks that have exited, and the rival that breaks a tie all keep a majority alive after a first failure.
Without `--restarts`, groups that have lost nobody must still finish, and the fault tests ask for that. Witnesses and settled pairs choose which end of a cut is evicted, and the planner moves the host that they name.
