# Sending only what has changed in the table of endpoints

Every start sent every host the whole table, so a host's traffic in a restart grew with the job. [By calculation](ten-thousand-hosts.md#what-still-grows-with-the-job) that was 1.2 MB on 10,000 hosts,
and four times as much from a host with children in the tree. No entry was ever the same twice: each had a new pid, a new random socket name, two new ports, and the job's age.

## Making the entries repeat

This applies to a job with `--restarts` on several hosts. Tasks are small, and other jobs have only one incarnation.

- **The pid and the socket name** are used only on their own host, which now keeps them to itself. So a rank's error names the host and address of a rank elsewhere, but not its pid. The message of that rank's own launcher still has it.
- **The age** goes up and down the tree as one number, the greatest.
- **The ports:**

| Option | |
|---|---|
| A rank asks for its earlier ports, and nobody holds them meanwhile | On paper only. A killed rank leaves connections in TIME_WAIT, so the next needs `SO_REUSEADDR`. With that it could take a port that another process had reserved in between, as our tests do for each rendezvous. |
| The launcher listens, and ranks inherit the sockets | On paper only. Calls to a dead rank would wait and not be refused, and wrappers would have to pass on two more descriptors. |
| **The launcher binds a TCP port for each rank, and never listens** | Chosen. The rank binds the same number for TCP and UDP. If either is taken, it takes any other, and its host's part is sent again. It costs the launcher one descriptor for each rank, so it is left out where those are short. |

Nothing from a dead incarnation is accepted at a kept port, since handshakes and datagrams are proven with the incarnation's id. A narrow `HALYARD_PORTS` already relied on that.
We had not foreseen that old datagrams can arrive before a new rank knows its id, and so before it has a filter. On 16 hosts one rank got up to 30, and counted them as `rejected`. They are now dropped uncounted, as the filter does.
A late TCP call from an old rank is still counted when it is refused. We saw none in three runs.
A route that drops a few flows by their ports now meets the same flows of datagrams in the next incarnation.

## Leaving them out

Each host remembers the latest table that it had, its *baseline*. A message names the baseline's digest, and has only the parts that differ from it. A parent with another baseline says so, and the two then send everything.
Every host still gives its part in every incarnation, so a part is left out only by a host that has just seen it to be equal. Parts are remembered by the launcher's token, so the tree may change.

`table_traffic HOSTS` runs the production gather with no sockets, four ranks on each host, and checks every host's table. These are bytes of messages, without headers, and with few of the small questions that a waiting host repeats four times a second.
A restart used to cost what the first start does, with entries that were larger.

| Hosts | 100 | 1,000 | 10,000 |
|---|--:|--:|--:|
| **The median host receives:** at the first start | 8,268 | 82,599 | 828,550 |
| After a killed rank | 60 | 30 | 30 |
| After a spare has taken a middle host's place | 141 | 113 | 113 |
| After a lost host's ranks have become guests | 197 | 167 | 167 |
| After spares have taken 2% of the places | 223 | 1,687 | 16,607 |
| **The busiest host sends:** at the first start | 34,694 | 351,172 | 3,521,922 |
| After a killed rank | 150 | 168 | 614 |
| With guests | 835 | 853 | 853 |
| With a spare for a middle host | 8,268 | 82,956 | 829,020 |
| With a spare for host 0, the tree's root | 32,816 | 330,584 | 3,314,388 |

Each column is one run, and the last takes a quarter of an hour.

With real launchers on loopback, and four ranks each, we killed one rank, and read from the kernel what the median launcher received over TCP until all were stepping again. That includes the record's traffic.
The two versions ran in turn, on two cores that other work shared, so the times show only that there is no large change.

| Hosts | 4 | 16 | 64 |
|---|--:|--:|--:|
| Restarts of each version | 3 | 12 | 9 |
| kB before | 1.9 to 2.0 | 3.4 to 3.7 | 10.5 to 11.0 |
| kB after | 1.4 to 1.6 | 1.4 to 2.4 | 1.6 to 2.1 |
| Seconds before | 0.17 to 0.29 | 0.41 to 0.77 | 2.5 to 4.1 |
| Seconds after | 0.17 to 0.20 | 0.37 to 0.73 | 3.0 to 4.5 |

Neither half gains much by itself: with new ports every part differs, and with no baseline every part is sent. On [432 crowded machines](full-size.md#faults) an earlier form of it made six restarts, in which new processes and the table took 0.1 to 0.3 s, and once 0.7.

## What still grows with the job

- **A spare has no baseline.** Its parent sends it the whole table, and it sends that to its children, which are four at most. So do two neighbours of which only one had the table of a start that failed.
  On 10,000 hosts one copy is 6.6 Mbit, so a keeper that is beside a spare in the tree can pass the goal of 10 Mbit in that second.
  A spare could pass on changes that it cannot read, and fetch one copy for itself. That would spare only its children, and was not built.
- **MPI's own exchange** at each start uses the same tree, and is sent whole.
- **The work** of building the table is still proportional to the job on each host. So is the baseline's memory, about 2 MB on 10,000 hosts by calculation.
- **The first roster** went from one hub to every founder. [It now has heads](ten-thousand-hosts.md#heads-for-the-roster), which grew from the patch below.

## A tree for the roster, which was not merged

[A patch](trials/roster-tree.patch) of about 20 lines has each founder of a job of over 128 hosts pass the roster on to four others. The hub goes on sending at its own pace, to those that have not hung up, so a lost founder needs no timeout.
We ran the production rendezvous and mesh of every host in one thread, on loopback, and counted the packets' bytes. Each version ran three times, in turn. One thread favours the tree, since a hop takes only a few of the hub's bursts.

| Hosts | 250 | 500 | 1,000 |
|---|--:|--:|--:|
| MB from the hub: today | 3.9 | 15.0 | 59.0 |
| With the tree | 3.9 | 7.9 | 11.9 |
| MB from all hosts: today | 4.2 | 15.7 | 60.4 |
| With the tree | 8.0 | 23.5 | 72.2 |

On 1,000 hosts it could save half a second, once in a job. But a founder must then take calls before it has a record, and each level of the tree needs a new route, which takes seconds on some networks.
It passes the mesh's own tests. It has not run with whole launchers, or with a founder lost during the start, and it needs both before a job of several thousand hosts relies on it.
